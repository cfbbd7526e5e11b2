#include "node/services/read_queue.h"

#include <algorithm>

#include "common/rare_path.h"

namespace dodeca {

Task<Result<ReadQueue::Admission>> ReadQueue::admit_read(std::size_t row_count,
                                                         TimePoint deadline) {
  // Only the first waiting read computes its units, so a new measurement applies at once.
  std::optional<Semaphore::Permit> turn = turn_.try_acquire();
  std::optional<Semaphore::Permit> permit =
      turn ? units_.try_acquire(count_units(row_count)) : std::nullopt;
  if (!permit) {
    if (!turn) turn = co_await turn_.acquire();
    permit = co_await units_.acquire(count_units(row_count));
    deadline -= 2 * last_read_duration_;
  }
  if (runtime_.get_time() < deadline) {
    co_return Admission{std::move(*permit), runtime_.get_time(), units_per_row_};
  }
  count_rare_path("source refuses an expiring read");
  co_return make_error(ErrorCode::kOverloaded, "the read of row_count={} rows has waited too long",
                       row_count);
}

void ReadQueue::finish_read(Admission admission) {
  if (admission.units_per_row == 0) return;
  last_read_duration_ = runtime_.get_time() - admission.start_time;
  if (last_read_duration_ > kTargetDuration) {
    units_per_row_ = std::max(units_per_row_, std::min(2 * admission.units_per_row, kUnitCount));
  } else if (last_read_duration_ < kTargetDuration / 2) {
    units_per_row_ = std::max<std::size_t>(admission.units_per_row * 3 / 4, 1);
  }
}

}  // namespace dodeca
