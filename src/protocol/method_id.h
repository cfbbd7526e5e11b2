#pragma once

#include <cstdint>

#include "common/address.h"
#include "common/ids.h"
#include "common/serialization.h"

namespace dodeca {

// The values are part of the wire protocol. Keep them in ascending order, and never reuse one.
enum class MethodId : std::uint16_t {
  // Raft.
  kDeliverMessage = 1,

  // Monitor.
  kGetMap = 20,
  kProbe = 21,
  kGetEpoch = 22,
  kRegisterNode = 23,
  kHeartbeat = 24,
  kCreateBucket = 25,
  kDeleteBucket = 30,
  kReportTraffic = 34,
  kSetBucketCors = 37,
  kForwardToLeader = 39,

  // Administration.
  kGetStatus = 40,
  kInitializePlacement = 41,
  kCheckMaintenance = 42,
  kRequestMaintenance = 43,
  kExtendMaintenance = 44,
  kReleaseMaintenance = 45,
  kListMaintenance = 46,
  kPlanRebalance = 47,
  kControlRebalance = 48,
  kThrottleRebalance = 49,
  kGetRebalanceStatus = 50,
  kChangeNode = 51,
  kAddMonitor = 52,
  kRemoveMonitor = 53,
  kGetSettings = 54,
  kSetSetting = 55,
  kCreateKey = 56,
  kListKeys = 57,
  kRevokeKey = 58,
  kListEvents = 66,
  kGetOverview = 67,
  kGetBackup = 70,
  kGetNodeProgress = 78,
  kRenewMaintenance = 79,

  // Storage node.
  kPutBlocks = 80,
  kPutWrite = 81,
  kGetTag = 82,
  kRead = 83,
  kGetBlocks = 84,
  kLocate = 85,
  kAudit = 86,
  kList = 90,
  kListParts = 95,
  kGetSummary = 100,
  kListChildren = 101,
  kListWrites = 102,
  kGetWrites = 103,
  kGetPieces = 104,
  kExchangeDigests = 105,
  kGetSuccessors = 106,
  kListUnlinkedBlobs = 107,
  kListSupersededBlobs = 108,
  kDecodePieces = 109,  // From kFeatureVersion4.
  kCheckAnchor = 110,   // From kFeatureVersion4.
  kSurveyNode = 115,
  kInstallMap = 116,
  kPing = 119,

  // Upgrades and credentials.
  kRaiseFeatureVersion = 120,
  kGetFeatureSupport = 121,
  kGetStateHash = 122,
  kImportKey = 123,

  // Monitor.
  kReportHealth = 130,
  kRenameRack = 131,

  // Validation of cached reads.
  kPollFeed = 190,
  kCheckSeal = 191,

  // Read copies, from kFeatureVersion4.
  kGetCopy = 192,
  kPutCopy = 193,
  kEncodeCopies = 194,  // From kFeatureVersion5.

  // Lost groups.
  kAcceptLoss = 200,

  // Bucket settings, from kFeatureVersion4.
  kChangeBucket = 205,
  kGetLeaderTime = 206,

  // Reachability of the nodes, from kFeatureVersion4.
  kReportReachability = 210,

  // Versioning and object lock, from kFeatureVersion4.
  kGetWallTime = 231,
  kListStagedExpiries = 232,  // From kFeatureVersion5.
  kRecordRestore = 239,       // From kFeatureVersion5.

  // Users and usage, from kFeatureVersion4.
  kChangeIdentity = 240,
  kCountBucketUsage = 241,
  kGetBucketUsage = 242,
};

// Lets fmt print the number.
inline std::uint16_t format_as(MethodId method) { return static_cast<std::uint16_t>(method); }

struct EmptyResponse {};

}  // namespace dodeca
