#include "cluster/client_traffic.h"

#include "cluster/write_flow_control.h"
#include "common/version.h"

namespace dodeca {

void RequestStatistics::add_statistics(const RequestStatistics& other) {
  latency.add_histogram(other.latency);
  client_error_count += other.client_error_count;
  server_error_count += other.server_error_count;
  body_bytes += other.body_bytes;
}

void ClientTraffic::add_traffic(const ClientTraffic& other) {
  for (std::size_t index = 0; index < by_class.size(); ++index) {
    by_class[index].add_statistics(other.by_class[index]);
  }
}

ClientTraffic TrafficMeter::get_total_traffic() const {
  ClientTraffic traffic = reported_traffic_;
  traffic.add_traffic(unreported_traffic_);
  return traffic;
}

Task<> TrafficMeter::send_reports(ClusterConnection& connection, std::string gateway_name) {
  Runtime& runtime = connection.get_runtime();
  while (true) {
    reported_traffic_.add_traffic(unreported_traffic_);
    const auto response = co_await connection.call_leader(
        ReportTrafficRequest{std::exchange(unreported_traffic_, {}), gateway_name,
                             get_release_version(),
                             connection.get_write_flow_control().list_slow_nodes(),
                             connection.get_secret_fingerprint()},
        runtime.get_time() + kTrafficReportInterval / 2);
    if (response) connection.get_write_flow_control().confirm_slow_nodes(response->slow_nodes);
    // A fixed period puts the same number of reports in each of the leader's windows.
    const TimePoint now = runtime.get_time();
    co_await runtime.sleep_until(now + kTrafficReportInterval -
                                 now.time_since_epoch() % kTrafficReportInterval);
  }
}

}  // namespace dodeca
