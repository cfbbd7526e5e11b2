#pragma once

#include <map>

#include "protocol/health_protocol.h"

namespace dodeca {

// The last health report of each running process.
class ProcessRegistry {
 public:
  static constexpr Duration kRetention = 6 * kHealthReportInterval;
  static constexpr std::size_t kMaxProcessCount = 20'000;

  // Ignores a report that exceeds a limit.
  void record_report(ReportHealthRequest report, TimePoint now);
  const ReportHealthRequest* find_report(const std::string& process, TimePoint now) const;
  // By process. The pointers are valid until the next record_report.
  std::vector<const ReportHealthRequest*> list_reports(TimePoint now) const;

 private:
  struct Entry {
    ReportHealthRequest report;
    TimePoint expiry_time;
  };

  std::map<std::string, Entry> entries_;
  TimePoint next_cleanup_time_;
};

}  // namespace dodeca
