#pragma once

// How a gateway finds the nodes that it cannot reach, and tells the leader.

#include <map>

#include "protocol/method_id.h"

namespace dodeca {

inline constexpr Duration kReachabilityReportInterval = 500ms;
// A gateway regards a node as unreachable after this time without a reply.
inline constexpr Duration kNodeSilenceTimeout = 2500ms;

// A PingRequest that takes the connection of the clients' requests. A path with a wrong MTU loses
// only large packets, so the node returns the padding. Release 0.3 returns none.
struct GatewayPingRequest {
  static constexpr MethodId kMethod = MethodId::kPing;
  static constexpr bool kIsRelayed = true;
  struct Response {
    std::string padding;
  };

  std::string padding;
  std::uint64_t process_id = 0;  // Of the gateway. 0 if it does not ping regularly.
  std::string gateway_name;
  Duration ping_interval{};  // The longest time until its next ping of this node.
};

// The placement groups in which a gateway reaches too few owners. Lower is better.
struct BlockedGroupCounts {
  auto operator<=>(const BlockedGroupCounts&) const = default;

  std::uint32_t unreadable_count = 0;
  std::uint32_t unwritable_count = 0;
};

// For the leader, from kFeatureVersion4. Each gateway process sends it once per interval.
struct ReportReachabilityRequest {
  static constexpr MethodId kMethod = MethodId::kReportReachability;
  struct Response {
    // If not 0, the gateway pings every node now, and then reports again.
    std::uint64_t probe_id = 0;
    // Other gateways reach more placement groups, so this one must not be ready.
    bool is_excluded = false;
  };

  std::uint64_t process_id = 0;  // Random, because names need not be unique.
  std::string gateway_name;
  std::uint64_t probe_id = 0;  // Of the last probe whose result the report includes.
  // The nodes that have not answered that probe, or a ping within kNodeSilenceTimeout.
  std::vector<NodeId> unconfirmed_nodes;
  std::map<NodeId, Duration> silence_by_unreachable_node;
  BlockedGroupCounts blocked_groups;
  bool is_excluded = false;  // As in the last response, which may be from an earlier leader.
};

}  // namespace dodeca
