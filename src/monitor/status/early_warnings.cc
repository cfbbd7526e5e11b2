#include "monitor/status/early_warnings.h"

#include <limits>

#include "common/name_list.h"
#include "common/units.h"
#include "map/id_ranges.h"
#include "monitor/leader/slow_members.h"
#include "monitor/status/node_status.h"

namespace dodeca {
namespace {

using Reports = std::vector<const ReportHealthRequest*>;

// A quarter of the disk that docs/sizing.md gives a monitor.
constexpr std::uint64_t kMinMonitorFreeBytes = 256 << 20;
constexpr Duration kReadErrorRetention = 24h;
// Or a sixth of its lifetime, since a short-lived certificate is renewed with a third left.
constexpr Duration kCertificateNotice = 14 * 24h;

// Ascending. Includes the leader's own offset.
std::vector<Duration> list_clock_offsets(const Reports& reports) {
  std::vector<Duration> offsets = {0s};
  for (const ReportHealthRequest* report : reports) {
    if (report->clock_offset) offsets.push_back(*report->clock_offset);
  }
  std::ranges::sort(offsets);
  return offsets;
}

std::string format_magnitude(Duration duration) {
  return format_duration(std::chrono::round<std::chrono::seconds>(std::chrono::abs(duration)));
}

// The median names the wrong clocks even if the leader's is one of them.
void check_clocks(const Reports& reports, Duration median_offset, HealthChecks& checks) {
  std::vector<std::string> descriptions;
  for (const ReportHealthRequest* report : reports) {
    const Duration offset = report->clock_offset.value_or(median_offset) - median_offset;
    if (std::chrono::abs(offset) <= kMaxClockSkew / 2) continue;
    descriptions.push_back(fmt::format("{} ({} {})", report->process, format_magnitude(offset),
                                       offset > 0s ? "ahead" : "behind"));
  }
  checks.add_check(HealthCode::kClockSkew, format_names(descriptions));
}

void check_certificates(const Reports& reports, WallTime now, HealthChecks& checks) {
  std::map<HealthCode, std::vector<std::string>> descriptions;
  for (const ReportHealthRequest* report : reports) {
    for (const auto& [start_time, expiry_time, serves_clients, reload_error] :
         report->certificates) {
      if (!reload_error.empty()) {
        descriptions[HealthCode::kCertificateExpiring].push_back(
            fmt::format("{} (not reloaded: {})", report->process, reload_error));
      }
      const bool is_valid = now >= start_time && now < expiry_time;
      const Duration notice = std::min(kCertificateNotice, (expiry_time - start_time) / 6);
      if (is_valid && expiry_time - notice > now) continue;
      std::string state = "expires in " + format_magnitude(expiry_time - now);
      if (now >= expiry_time)
        state = fmt::format("expired {} ago", format_magnitude(expiry_time - now));
      if (now < start_time) state = "becomes valid in " + format_magnitude(start_time - now);
      const HealthCode code = serves_clients && !is_valid ? HealthCode::kCertificateInvalid
                                                          : HealthCode::kCertificateExpiring;
      descriptions[code].push_back(
          fmt::format("{} ({} {})", report->process,
                      serves_clients ? "tls_certificate" : "monitoring_certificate", state));
    }
  }
  for (const auto& [code, names] : descriptions) checks.add_list_check(code, names);
}

void check_disks(const Reports& reports, HealthChecks& checks) {
  std::vector<std::string> full_monitors;
  std::vector<std::string> failing_nodes;
  for (const ReportHealthRequest* report : reports) {
    if (report->monitor_free_bytes.value_or(kMinMonitorFreeBytes) < kMinMonitorFreeBytes) {
      full_monitors.push_back(
          fmt::format("{} ({} free)", report->process, format_size(*report->monitor_free_bytes)));
    }
    if (report->read_error_count > 0 && report->read_error_age < kReadErrorRetention) {
      failing_nodes.push_back(fmt::format("{} ({})", report->process, report->read_error_count));
    }
  }
  checks.add_list_check(HealthCode::kMonitorDiskLow, full_monitors);
  checks.add_list_check(HealthCode::kDiskErrors, failing_nodes);
}

void check_forgotten_shards(const ClusterMap& map, const Reports& reports, HealthChecks& checks) {
  std::vector<std::string> descriptions;
  for (const ReportHealthRequest* report : reports) {
    NodeSet owners;
    for (const ShardId shard : report->forgotten_shards) {
      if (map.contains_shard(shard)) owners.insert(map.get_slot(shard).owner);
    }
    if (owners.empty()) continue;
    descriptions.push_back(fmt::format("{} (slots of {})", report->process,
                                       format_names(get_node_names(map, owners))));
  }
  checks.add_list_check(HealthCode::kShardsForgotten, descriptions);
}

NodeSet find_flapping_nodes(const LeaderContext& context) {
  NodeSet nodes;
  for (const NodeId id : get_node_ids(context.map)) {
    if (contains_node(context.map, id) && context.timers.is_flapping(id, context.get_time())) {
      nodes.insert(id);
    }
  }
  return nodes;
}

}  // namespace

void check_early_warnings(const LeaderContext& context, HealthChecks& checks) {
  const Reports reports = context.processes.list_reports(context.get_time());
  const std::vector<Duration> offsets = list_clock_offsets(reports);
  const Duration median_offset = offsets[offsets.size() / 2];
  if (offsets.back() - offsets.front() > kMaxClockSkew)
    check_clocks(reports, median_offset, checks);
  check_certificates(reports, context.runtime.get_wall_time() + median_offset, checks);
  check_disks(reports, checks);
  check_forgotten_shards(context.map, reports, checks);
  checks.add_list_check(HealthCode::kMonitorSlow, format_symptoms(find_slow_monitors(context)));
  add_node_check(context, HealthCode::kNodeFlapping, find_flapping_nodes(context), checks);
}

void write_early_warning_metrics(const LeaderContext& context, MetricsWriter& writer) {
  const Reports reports = context.processes.list_reports(context.get_time());
  const std::vector<Duration> offsets = list_clock_offsets(reports);
  writer.add_gauge("dodeca_cluster_clock_skew_seconds",
                   "The largest difference between the clocks of two processes.",
                   convert_to_float_seconds(offsets.back() - offsets.front()));
  double remaining_seconds = std::numeric_limits<double>::infinity();
  for (const ReportHealthRequest* report : reports) {
    for (const CertificateValidity& certificate : report->certificates) {
      remaining_seconds = std::min(
          remaining_seconds,
          convert_to_float_seconds(certificate.expiry_time - context.runtime.get_wall_time()));
    }
  }
  writer.add_gauge("dodeca_cluster_certificate_remaining_seconds",
                   "Of the certificate that expires first. Infinite without one.",
                   remaining_seconds);
  writer.add_gauge("dodeca_cluster_flapping_nodes", "Nodes that keep failing and returning.",
                   find_flapping_nodes(context).size());
}

}  // namespace dodeca
