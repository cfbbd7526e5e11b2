#include "store/log/disk_queue.h"

#include "common/ids.h"

namespace dodeca::store {

DiskQueue::ClientRead::~ClientRead() {
  if (--queue_.client_read_count_ == 0) queue_.client_reads_finished_.notify_all();
}

Task<> DiskQueue::Turn::wait_for_disk(std::uint64_t size) {
  if (!start_time_ || size_ >= kMaxTurnSize) {
    // In this order, the turn competes for the disk that it releases.
    queue_.waiting_turns_.push_item(to_integer(disk_class_), *this);
    release_disk();
    queue_.grant_turns();
    while (!start_time_) co_await granted_.wait();
  }
  size_ += size;
  const TimePoint deadline = queue_.runtime_.get_time() + kMaxYieldDuration;
  while (queue_.client_read_count_ > 0) {
    if (!co_await queue_.client_reads_finished_.wait_until(queue_.runtime_, deadline)) break;
  }
}

void DiskQueue::Turn::release_disk() {
  if (!start_time_) return;
  const Duration duration = queue_.runtime_.get_time() - *start_time_;
  start_time_.reset();
  size_ = 0;
  queue_.waiting_turns_.charge_cost(to_integer(disk_class_), duration / 1us + 1);
  ++queue_.free_turn_count_;
  queue_.grant_turns();
}

void DiskQueue::grant_turns() {
  for (; free_turn_count_ > 0 && !waiting_turns_.is_empty(); --free_turn_count_) {
    Turn& turn = waiting_turns_.pop_item();
    turn.start_time_ = runtime_.get_time();
    turn.granted_.notify_all();
  }
}

}  // namespace dodeca::store
