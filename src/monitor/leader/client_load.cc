#include "monitor/leader/client_load.h"

#include "common/log.h"
#include "common/units.h"
#include "monitor/leader/gateway_registry.h"

namespace dodeca {
namespace {

constexpr std::size_t kMaxHistorySize = 10min / kClientLoadWindow;
// With fewer requests, the 99th percentile is the latency of a single one.
constexpr std::uint64_t kMinSampleCount = 100;
constexpr std::uint32_t kIncreasePercent = 10;
// A move reads, sends, writes and verifies each byte, so 1/32 of the clients' bytes adds about a
// tenth to the traffic of the disks.
constexpr std::uint64_t kNegligibleRateDivisor = 32;

RequestLoad summarize_requests(const RequestStatistics& statistics) {
  return {.request_count = statistics.latency.count_samples(),
          .server_error_count = statistics.server_error_count,
          .body_bytes = statistics.body_bytes,
          .median_latency = statistics.latency.estimate_quantile(0.5),
          .p99_latency = statistics.latency.estimate_quantile(0.99)};
}

ClientLoad summarize_traffic(const std::map<std::string, ClientTraffic>& traffic_by_gateway) {
  ClientTraffic traffic;
  for (const auto& [name, gateway_traffic] : traffic_by_gateway)
    traffic.add_traffic(gateway_traffic);
  RequestStatistics reads = traffic.get_statistics(RequestClass::kRead);
  reads.add_statistics(traffic.get_statistics(RequestClass::kLargeRead));
  RequestStatistics writes = traffic.get_statistics(RequestClass::kWrite);
  writes.add_statistics(traffic.get_statistics(RequestClass::kLargeWrite));
  return {summarize_requests(reads), summarize_requests(writes),
          summarize_requests(traffic.get_statistics(RequestClass::kOther))};
}

}  // namespace

std::uint64_t scale_rate(std::uint64_t rate, std::uint32_t percent) {
  return static_cast<unsigned __int128>(rate) * percent / 100;
}

void ClientLoadTracker::add_report(const ClientTraffic& traffic, const std::string& gateway_name) {
  const bool has_own_entry = traffic_by_gateway_.contains(gateway_name) ||
                             (traffic_by_gateway_.size() < GatewayRegistry::kMaxGatewayCount &&
                              gateway_name.size() <= GatewayRegistry::kMaxFieldSize);
  traffic_by_gateway_[has_own_entry ? gateway_name : ""].add_traffic(traffic);
}

void ClientLoadTracker::advance_time(TimePoint now, Duration latency_target,
                                     bool has_background_work) {
  if (!has_background_work) {
    rate_percent_ = 100;
    was_above_target_ = false;
  }
  if (now < window_end_time_) return;
  // After a pause of this process, the reports of several windows arrive together.
  if (now >= window_end_time_ + kClientLoadWindow) {
    window_end_time_ = now;
  } else {
    if (history_.size() == kMaxHistorySize) history_.pop_front();
    history_.push_back(summarize_traffic(traffic_by_gateway_));
    if (has_background_work) adjust_rate(latency_target);
  }
  window_end_time_ += kClientLoadWindow;
  traffic_by_gateway_.clear();
}

// The rates are those of the whole cluster, because no request needs a particular node or rack.
std::uint64_t ClientLoadTracker::limit_rebalance_rate(std::uint64_t bytes_per_second) const {
  const ClientLoad load = get_load();
  const std::uint64_t negligible_rate =
      (load.reads.get_byte_rate() + load.writes.get_byte_rate()) / kNegligibleRateDivisor;
  return std::clamp(negligible_rate, scale_rate(bytes_per_second, rate_percent_), bytes_per_second);
}

// Every gateway uses every node, so background work delays all of them, and latency that only some
// have has another cause. Returns the p99 of the fastest gateways that together served a third of
// the requests, or 0 if there are too few requests.
Duration ClientLoadTracker::estimate_common_latency(RequestClass id) const {
  std::multimap<Duration, const LatencyHistogram*> histograms_by_p99;
  std::uint64_t total_count = 0;
  for (const auto& [name, traffic] : traffic_by_gateway_) {
    const LatencyHistogram& histogram = traffic.get_statistics(id).latency;
    if (const auto p99 = histogram.estimate_quantile(0.99))
      histograms_by_p99.emplace(*p99, &histogram);
    total_count += histogram.count_samples();
  }
  const std::uint64_t required_count = std::max(total_count / 3, kMinSampleCount);
  LatencyHistogram fastest;
  for (const auto& [p99, histogram] : histograms_by_p99) {
    fastest.add_histogram(*histogram);
    if (fastest.count_samples() >= required_count) return *fastest.estimate_quantile(0.99);
  }
  return 0s;
}

// The latency of a large request follows its size, so only the small ones are compared.
void ClientLoadTracker::adjust_rate(Duration latency_target) {
  const Duration latency = std::max(estimate_common_latency(RequestClass::kRead),
                                    estimate_common_latency(RequestClass::kWrite));
  const std::uint32_t previous_percent = rate_percent_;
  const bool is_above_target = latency > latency_target;
  // One slow window is usually a stalled node, which less background work does not cure.
  if (std::exchange(was_above_target_, is_above_target) && is_above_target) {
    rate_percent_ = std::max(rate_percent_ / 2, kMinRebalancePercent);
  } else if (!is_above_target) {
    rate_percent_ = std::min(rate_percent_ + kIncreasePercent, 100U);
  }
  if (previous_percent == 100 && rate_percent_ < 100) {
    log_info("slowing rebalance and rebuild: p99_latency={} exceeds client_latency_target={}",
             format_duration(std::chrono::ceil<std::chrono::milliseconds>(latency)),
             format_duration(latency_target));
  } else if (previous_percent < 100 && rate_percent_ == 100) {
    log_info("rebalance and rebuild have their configured rates again");
  }
}

}  // namespace dodeca
