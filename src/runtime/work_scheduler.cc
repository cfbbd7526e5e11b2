#include "runtime/work_scheduler.h"

#include "common/ids.h"

namespace dodeca {
namespace {

// The pause per unit of CPU delay. On a CPU that other processes keep busy, the delay grows faster
// than the utilization, so the loop settles below saturation.
constexpr int kPauseGain = 130;
constexpr Duration kClientActivityTimeout = 1s;
// Pauses accumulate up to the resolution of the timers before one is taken.
constexpr Duration kMinPause = 1ms;

}  // namespace

Task<> WorkScheduler::wait_for_turn(WorkClass work_class, std::uint64_t cost) {
  if (work_class == WorkClass::kUrgent) co_return;
  // A class of a later release has the lowest priority.
  Turn turn{.class_index = std::min<std::size_t>(to_integer(work_class), kClassCount) - 1,
            .cost = std::max<std::uint64_t>(cost, 1)};
  turns_.push_item(turn.class_index, turn);
  schedule_slice();
  co_await turn.granted.wait();
}

Duration WorkScheduler::get_pause() const {
  if (!last_client_time_ || runtime_.get_time() - *last_client_time_ >= kClientActivityTimeout) {
    return {};
  }
  return std::clamp<Duration>(kPauseGain * (runtime_.get_cpu_delay() - kIdleCpuDelay), 0ns,
                              kMaxPause);
}

void WorkScheduler::schedule_slice() {
  if (timer_.is_pending() || turns_.is_empty()) return;
  runtime_.start_timer(timer_, std::max(next_slice_time_, runtime_.get_time() + 1ns),
                       [this] { start_slice(); });
}

void WorkScheduler::start_slice() {
  std::uint64_t cost = 0;
  while (!turns_.is_empty() && cost < kSliceCost) {
    Turn& turn = turns_.pop_item();
    turn.granted.notify_all();
    cost += turn.cost;
    turns_.charge_cost(turn.class_index, turn.cost);
  }
  next_slice_time_ =
      std::max(next_slice_time_, runtime_.get_time() - kMinPause) + get_pause() * cost / kSliceCost;
  schedule_slice();
}

}  // namespace dodeca
