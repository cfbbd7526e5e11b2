#pragma once

#include <deque>
#include <map>

#include "cluster/client_traffic.h"
#include "protocol/admin_protocol.h"

namespace dodeca {

// The leader's sum of the gateways' reports, and the slowdown of background work that follows from
// it (journal/latency-feedback.md).
class ClientLoadTracker {
 public:
  static constexpr std::uint32_t kMinRebalancePercent = 10;
  static constexpr std::uint32_t kMinRebuildPercent = 25;

  explicit ClientLoadTracker(TimePoint now) : window_end_time_(now + kClientLoadWindow) {}

  // The gateways without a name, and those beyond the limits of GatewayRegistry, count as one.
  void add_report(const ClientTraffic& traffic, const std::string& gateway_name = "");
  // Call much more often than once per kClientLoadWindow. Latency that arises without background
  // work has another cause, so new work starts at the full rate.
  void advance_time(TimePoint now, Duration latency_target, bool has_background_work);

  // The parts of the configured rates that the latency allows now.
  std::uint32_t get_rebalance_percent() const { return rate_percent_; }
  std::uint32_t get_rebuild_percent() const { return std::max(rate_percent_, kMinRebuildPercent); }
  // Scales `bytes_per_second` by get_rebalance_percent, but not below the rate that is negligible
  // beside the clients' own, and therefore no cause of their latency.
  std::uint64_t limit_rebalance_rate(std::uint64_t bytes_per_second) const;

  // Of the last complete window.
  ClientLoad get_load() const { return history_.empty() ? ClientLoad{} : history_.back(); }
  // One entry per window of the last 10 minutes, oldest first.
  const std::deque<ClientLoad>& get_history() const { return history_; }

 private:
  Duration estimate_common_latency(RequestClass id) const;
  void adjust_rate(Duration latency_target);

  std::map<std::string, ClientTraffic> traffic_by_gateway_;  // Of the present window.
  TimePoint window_end_time_;
  std::deque<ClientLoad> history_;
  bool was_above_target_ = false;
  std::uint32_t rate_percent_ = 100;
};

// Returns `percent` of `rate`.
std::uint64_t scale_rate(std::uint64_t rate, std::uint32_t percent);

}  // namespace dodeca
