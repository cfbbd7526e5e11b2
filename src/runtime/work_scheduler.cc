#include "runtime/work_scheduler.h"

#include <utility>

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
  ClassQueue& queue = queues_[std::min<std::size_t>(to_integer(work_class), queues_.size()) - 1];
  // An idle class accumulates no credit.
  queue.virtual_time = std::max(queue.virtual_time, virtual_time_);
  Turn turn{.cost = std::max<std::uint64_t>(cost, 1)};
  queue.turns.push_back(turn);
  schedule_slice();
  co_await turn.granted.wait();
}

void WorkScheduler::set_out_of_service(bool is_out_of_service) {
  // The clients of a returning node reconnect only after its catch-up has begun.
  if (!std::exchange(is_out_of_service_, is_out_of_service) && is_out_of_service)
    last_client_time_ = runtime_.get_time();
}

Duration WorkScheduler::get_pause() const {
  if (!last_client_time_ || runtime_.get_time() - *last_client_time_ >= kClientActivityTimeout) {
    return {};
  }
  return std::clamp<Duration>(kPauseGain * (runtime_.get_cpu_delay() - kIdleCpuDelay), 0ns,
                              is_out_of_service_ ? kMaxPauseOutOfService : kMaxPause);
}

WorkScheduler::ClassQueue* WorkScheduler::find_next_queue() {
  ClassQueue* next = nullptr;
  for (ClassQueue& queue : queues_) {
    if (queue.turns.empty()) continue;
    if (next == nullptr || queue.virtual_time < next->virtual_time) next = &queue;
  }
  return next;
}

void WorkScheduler::schedule_slice() {
  if (timer_.is_pending() || find_next_queue() == nullptr) return;
  runtime_.start_timer(timer_, std::max(next_slice_time_, runtime_.get_time() + 1ns),
                       [this] { start_slice(); });
}

void WorkScheduler::start_slice() {
  std::uint64_t cost = 0;
  for (ClassQueue* queue = find_next_queue(); queue != nullptr && cost < kSliceCost;
       queue = find_next_queue()) {
    Turn& turn = queue->turns.front();
    turn.unlink();
    turn.granted.notify_all();
    cost += turn.cost;
    virtual_time_ = queue->virtual_time;
    queue->virtual_time += turn.cost * queue->inverse_weight;
  }
  next_slice_time_ =
      std::max(next_slice_time_, runtime_.get_time() - kMinPause) + get_pause() * cost / kSliceCost;
  schedule_slice();
}

}  // namespace dodeca
