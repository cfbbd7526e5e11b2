#pragma once

#include "common/result.h"
#include "runtime/synchronization.h"

namespace dodeca {

// Background reads wait here, where they can expire, instead of in the queue of the disk. The
// running reads are limited to what the disk is measured to serve within kTargetDuration.
class ReadQueue {
 public:
  static constexpr Duration kTargetDuration = 250ms;

  struct Admission {
    Semaphore::Permit permit;
    TimePoint start_time;
    std::size_t units_per_row = 0;
  };

  explicit ReadQueue(Runtime& runtime) : runtime_(runtime) {}

  // Returns kOverloaded if the read has to wait, and could then not finish by `deadline`.
  Task<Result<Admission>> admit_read(std::size_t row_count, TimePoint deadline);
  // Ignores a default-constructed `admission`.
  void finish_read(Admission admission);

 private:
  // Also the most rows that are read at once. A hard disk needs 2 s for them.
  static constexpr std::size_t kUnitCount = 256;

  std::size_t count_units(std::size_t row_count) const {
    return std::min(row_count * units_per_row_, kUnitCount);
  }

  Runtime& runtime_;
  Semaphore turn_{1};
  Semaphore units_{kUnitCount};
  std::size_t units_per_row_ = kUnitCount / 16;
  Duration last_read_duration_{};
};

}  // namespace dodeca
