#include "simulation/cluster/checkers/date_checker.h"

#include <algorithm>
#include <utility>

#include "record/version_time.h"

namespace dodeca {

void check_version_dates(std::span<const KeyAccess> history,
                         const std::map<std::uint64_t, WallTime>& dates, RunReport& report) {
  std::vector<KeyAccess> writes;  // By ascending start time.
  std::ranges::copy_if(history, std::back_inserter(writes), &KeyAccess::is_write);
  std::uint64_t last_end_time = 0;
  const KeyAccess* previous = nullptr;
  for (std::size_t index = 0; index < writes.size(); ++index) {
    const KeyAccess& write = writes[index];
    const bool is_isolated =
        last_end_time < write.start_time &&
        (index + 1 == writes.size() || write.end_time < writes[index + 1].start_time);
    last_end_time = std::max(last_end_time, write.end_time);
    const KeyAccess* replaced =
        std::exchange(previous, is_isolated && dates.contains(write.value) ? &write : nullptr);
    if (replaced == nullptr || previous == nullptr) continue;
    report.count_event("check: date of an overwrite");
    const auto old_date = std::chrono::floor<std::chrono::seconds>(dates.at(replaced->value));
    if (is_modified_since(dates.at(write.value), old_date)) continue;
    report.add_violation(
        "P2: value={} is not modified since the date of value={}, which it replaced", write.value,
        replaced->value);
  }
}

}  // namespace dodeca
