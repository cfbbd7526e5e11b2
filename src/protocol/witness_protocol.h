#pragma once

// The requests by which a gateway validates its cached versions without asking their owners.
// docs/protocol/ has the rules.

#include "protocol/monitor_protocol.h"
#include "protocol/node_protocol.h"

namespace dodeca {

struct PollFeedResponse {
  MonitorId monitor{};
  bool is_recovered = false;
  // The monitor has the placement_id of the request, and no entry of its log, applied or not,
  // exceeds the request's witness_epoch or ownership_epoch.
  bool confirms_map = false;
  // Of the first of `key_hashes`. It differs from the request's if announcements are missing.
  FeedCursor cursor;
  std::vector<KeyHash> key_hashes;  // Up to the latest announcement.
};

// Served by every monitor from memory.
struct PollFeedRequest {
  static constexpr MethodId kMethod = MethodId::kPollFeed;
  using Response = PollFeedResponse;

  FeedCursor cursor;
  PlacementId placement_id = kNoPlacement;
  Epoch witness_epoch = 0;
  GroupId group{};            // Of the seal check.
  Epoch ownership_epoch = 0;  // The highest one in `group`.
  // If `cursor` is of another process, the response starts up to this far before the end.
  std::uint32_t initial_backlog_count = 0;
};

struct CheckSealResponse {
  bool is_synced = false;
  bool is_sealed = false;  // A recovery has replaced the monitors of the node's map.
};

// Served by an owner.
struct CheckSealRequest {
  static constexpr MethodId kMethod = MethodId::kCheckSeal;
  using Response = CheckSealResponse;

  ShardHeader header;
};

}  // namespace dodeca
