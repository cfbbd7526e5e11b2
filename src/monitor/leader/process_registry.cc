#include "monitor/leader/process_registry.h"

#include <algorithm>

namespace dodeca {
namespace {

constexpr std::size_t kMaxNameSize = 160;
constexpr std::size_t kMaxCertificateCount = 2;
// Keeps the difference of two offsets from overflowing.
constexpr Duration kMaxClockOffset = 24h * 365 * 100;

}  // namespace

void ProcessRegistry::record_report(ReportHealthRequest report, TimePoint now) {
  if (now >= next_cleanup_time_) {
    next_cleanup_time_ = now + kRetention;
    std::erase_if(entries_, [now](const auto& entry) { return entry.second.expiry_time <= now; });
  }
  const auto is_invalid = [](const CertificateValidity& certificate) {
    return std::min(certificate.start_time, certificate.expiry_time) < WallTime();
  };
  if (report.process.size() > kMaxNameSize || report.certificates.size() > kMaxCertificateCount ||
      std::ranges::any_of(report.certificates, is_invalid) ||
      (entries_.size() >= kMaxProcessCount && !entries_.contains(report.process))) {
    return;
  }
  if (report.forgotten_shards.size() > kMaxReportedShardCount)
    report.forgotten_shards = {report.forgotten_shards.begin(),
                               report.forgotten_shards.begin() + kMaxReportedShardCount};
  if (report.clock_offset) {
    report.clock_offset = std::clamp(*report.clock_offset, -kMaxClockOffset, kMaxClockOffset);
  }
  Entry& entry = entries_[report.process];
  entry = {std::move(report), now + kRetention};
}

const ReportHealthRequest* ProcessRegistry::find_report(const std::string& process,
                                                        TimePoint now) const {
  const auto entry = entries_.find(process);
  return entry != entries_.end() && now < entry->second.expiry_time ? &entry->second.report
                                                                    : nullptr;
}

std::vector<const ReportHealthRequest*> ProcessRegistry::list_reports(TimePoint now) const {
  std::vector<const ReportHealthRequest*> reports;
  for (const auto& [process, entry] : entries_) {
    if (now < entry.expiry_time) reports.push_back(&entry.report);
  }
  return reports;
}

}  // namespace dodeca
