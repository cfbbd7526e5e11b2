#pragma once

#include <map>

#include "object/cache/cache_policy.h"
#include "record/version.h"
#include "simulation/cluster/checkers/linearizability_checker.h"
#include "simulation/cluster/harness/run_report.h"

namespace dodeca {

// A version that a read has returned. The times are those of the key's history.
struct DatedRead {
  std::uint64_t value = 0;
  Version version;
  std::uint64_t start_time = 0;
  std::uint64_t end_time = 0;
  CachePolicy policy = CachePolicy::kValidate;
  Epoch horizon = 0;  // Of the group's last checkpoint at `end_time`.
};

// Checks the promises of docs/dates.md for one key.
class DateChecker {
 public:
  // `min_date` is the earliest date that the write of `value` may get.
  void add_write(std::uint64_t value, WallTime min_date) { min_dates_.emplace(value, min_date); }
  // Requires: the reads are added by ascending end_time.
  void add_read(DatedRead read) { reads_.push_back(std::move(read)); }

  // Reports a violation if a version
  // - has two dates, or fails If-Unmodified-Since with its own;
  // - is dated before its min_date, or before its predecessor without a concurrent write;
  // - passes a condition with the date of a version that was read earlier. Only an equal date
  //   passes If-Unmodified-Since.
  void check_dates(std::span<const KeyAccess> history, RunReport& report) const;

 private:
  std::map<std::uint64_t, WallTime> min_dates_;
  std::vector<DatedRead> reads_;
};

}  // namespace dodeca
