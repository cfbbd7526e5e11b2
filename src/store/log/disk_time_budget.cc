#include "store/log/disk_time_budget.h"

#include "common/ids.h"
#include "common/rare_path.h"

namespace dodeca::store {
namespace {

// Flash and the page cache answer faster.
constexpr Duration kMinContendedLatency = 2ms;
// Each step adds this multiple of its duration to the time for which later ones may be paused.
constexpr int kPauseFactor = 3;
// Several times the duration of a client's range, so that one pause covers all of its reads.
constexpr Duration kMaxPause = 250ms;
// A range asks a disk again once its slowest disk has answered. A step in between would cost that
// read a wait and a seek.
constexpr int kAnticipationFactor = 5;
constexpr Duration kMaxAnticipation = 40ms;
// Keeps an uncontended disk busy while the event loop handles the result of a turn.
constexpr int kMaxTurnCount = 4;
// After a longer turn, concurrent ones would risk their deadlines.
constexpr Duration kMaxConcurrentTurnDuration = 250ms;

}  // namespace

DiskTimeBudget::Turn::Turn(DiskTimeBudget& budget, WorkClass work_class)
    : budget_(budget), work_class_(work_class), start_time_(budget.runtime_.get_time()) {
  ++budget_.running_turn_count_;
}

DiskTimeBudget::Turn::~Turn() {
  const Duration duration = budget_.runtime_.get_time() - start_time_;
  ClassQueue& queue = budget_.get_queue(work_class_);
  queue.virtual_time += duration * queue.inverse_weight;
  // A turn without a disk access says nothing about the disk.
  if (duration > 0s) budget_.last_turn_duration_ = duration;
  --budget_.running_turn_count_;
  budget_.finish_step(step_start_time_);
  budget_.grant_turns();
}

Task<> DiskTimeBudget::Turn::yield_to_clients() {
  budget_.finish_step(step_start_time_);
  Runtime& runtime = budget_.runtime_;
  while (runtime.get_time() < budget_.get_pause_end_time())
    co_await budget_.client_reads_finished_.wait_until(runtime, budget_.get_pause_end_time());
  step_start_time_ = runtime.get_time();
}

DiskTimeBudget::ClientRead::ClientRead(DiskTimeBudget& budget)
    : budget_(budget), start_time_(budget.runtime_.get_time()) {
  ++budget_.client_read_count_;
}

DiskTimeBudget::ClientRead::~ClientRead() {
  const TimePoint now = budget_.runtime_.get_time();
  if (const Duration latency = now - start_time_; latency >= kMinContendedLatency) {
    budget_.contention_end_time_ = now + kContentionTimeout;
    budget_.anticipation_ = std::min(kAnticipationFactor * latency, kMaxAnticipation);
  }
  budget_.last_client_read_time_ = now;
  if (--budget_.client_read_count_ > 0 || !budget_.is_contended()) return;
  budget_.client_reads_finished_.notify_all();
  budget_.grant_turns();
}

Task<Result<std::unique_ptr<DiskTimeBudget::Turn>>> DiskTimeBudget::acquire_turn(
    WorkClass work_class, TimePoint deadline) {
  if (work_class == WorkClass::kUrgent) co_return nullptr;
  ClassQueue& queue = get_queue(work_class);
  // An idle class accumulates no credit.
  queue.virtual_time = std::max(queue.virtual_time, virtual_time_);
  TurnRequest request{.work_class = work_class};
  queue.requests.push_back(request);
  grant_turns();
  if (!request.turn) {
    co_await request.granted.wait_until(runtime_, deadline);
    if (deadline != kNoDeadline) deadline -= 2 * last_turn_duration_;
  }
  if (runtime_.get_time() < deadline) co_return std::move(request.turn);
  count_rare_path("source refuses an expiring read");
  co_return make_error(ErrorCode::kOverloaded,
                       "the read of work_class={} has waited too long for the disk",
                       to_integer(work_class));
}

DiskTimeBudget::ClassQueue& DiskTimeBudget::get_queue(WorkClass work_class) {
  // A class of a later release has the lowest priority.
  return queues_[std::min<std::size_t>(to_integer(work_class), queues_.size()) - 1];
}

DiskTimeBudget::ClassQueue* DiskTimeBudget::find_next_queue() {
  ClassQueue* next = nullptr;
  for (ClassQueue& queue : queues_) {
    if (queue.requests.empty()) continue;
    if (next == nullptr || queue.virtual_time < next->virtual_time) next = &queue;
  }
  return next;
}

void DiskTimeBudget::finish_step(TimePoint start_time) {
  const TimePoint now = runtime_.get_time();
  const Duration unused_pause = std::max(max_pause_end_time_, start_time) - start_time;
  max_pause_end_time_ = now + std::min(unused_pause + kPauseFactor * (now - start_time), kMaxPause);
}

TimePoint DiskTimeBudget::get_pause_end_time() const {
  if (!is_contended()) return TimePoint::min();
  return client_read_count_ > 0
             ? max_pause_end_time_
             : std::min(max_pause_end_time_, last_client_read_time_ + anticipation_);
}

void DiskTimeBudget::grant_turns() {
  const int max_turn_count =
      is_contended() || last_turn_duration_ > kMaxConcurrentTurnDuration ? 1 : kMaxTurnCount;
  for (ClassQueue* queue = find_next_queue();
       queue != nullptr && running_turn_count_ < max_turn_count; queue = find_next_queue()) {
    if (runtime_.get_time() < get_pause_end_time()) {
      count_rare_path("background work yields the disk to a client");
      runtime_.start_timer(pause_timer_, get_pause_end_time(), [this] { grant_turns(); });
      return;
    }
    TurnRequest& request = queue->requests.front();
    request.unlink();
    virtual_time_ = queue->virtual_time;
    request.turn = std::make_unique<Turn>(*this, request.work_class);
    request.granted.notify_all();
  }
}

}  // namespace dodeca::store
