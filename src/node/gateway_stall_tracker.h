#pragma once

#include <map>

#include "protocol/reachability_protocol.h"
#include "rpc/responder.h"
#include "runtime/runtime.h"

namespace dodeca {

// Measures, by their pings, how long a connected gateway has been suspended or cut off. Such a
// gateway may have downloads whose blobs it cannot renew.
class GatewayStallTracker {
 public:
  // A longer silence counts as the loss of the gateway's machine, which closes no connection.
  static constexpr Duration kMaxStallDuration = 10min;

  explicit GatewayStallTracker(Runtime& runtime) : runtime_(runtime) {}

  void record_ping(const GatewayPingRequest& request, std::weak_ptr<const ServerSession> session);
  // Returns the longest present stall, or one whose gateway has had no time for its renewals yet.
  Duration measure_stall();

 private:
  struct Gateway {
    std::string name;
    TimePoint ping_time;
    Duration ping_interval{};
    std::weak_ptr<const ServerSession> session;
  };

  bool is_overdue(const Gateway& gateway) const;
  void include_stall(const Gateway& gateway);

  Runtime& runtime_;
  std::map<std::uint64_t, Gateway> gateways_;  // By process id.
  Duration stall_duration_{};
  TimePoint stall_expiry_time_;
};

}  // namespace dodeca
