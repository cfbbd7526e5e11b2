#include "cluster/health_reporter.h"

namespace dodeca {

Task<> send_health_reports(Runtime& runtime, std::string process,
                           CertificateSource get_certificates, HealthSender send_report) {
  std::optional<Duration> clock_offset;
  while (true) {
    ReportHealthRequest request{process, clock_offset};
    if (get_certificates) request.certificates = get_certificates();
    const WallTime send_time = runtime.get_wall_time();
    const TimePoint start_time = runtime.get_time();
    const auto response = co_await send_report(std::move(request));
    const std::optional<Duration> reported_offset = std::exchange(clock_offset, std::nullopt);
    if (response && response->time >= WallTime()) {
      // The leader read its clock during the call, so no delay can appear as an offset.
      const Duration min_offset = send_time - response->time;
      clock_offset = std::clamp(0ns, min_offset, min_offset + (runtime.get_time() - start_time));
    }
    // The leader learns of a changed offset soon, and a starting process retries soon.
    const bool is_settled = clock_offset && reported_offset &&
                            *clock_offset < *reported_offset + kMaxClockSkew / 2 &&
                            *reported_offset < *clock_offset + kMaxClockSkew / 2;
    co_await runtime.sleep_for(is_settled ? kHealthReportInterval : kHealthReportInterval / 5);
  }
}

Task<Result<ReportHealthRequest::Response>> send_health_report(ClusterConnection& connection,
                                                               ReportHealthRequest request) {
  co_return co_await connection.call_leader(
      std::move(request), connection.get_runtime().get_time() + kHealthReportInterval);
}

}  // namespace dodeca
