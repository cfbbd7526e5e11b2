#include "s3/transfer/background_hasher.h"

#include <deque>
#include <mutex>

namespace dodeca::s3 {

// Each computation takes the oldest buffer, so their order does not matter.
struct BackgroundHasher::SharedState {
  explicit SharedState(ObjectHasher initial_hasher) : hasher(std::move(initial_hasher)) {}

  void hash_oldest_buffer() {
    const std::scoped_lock hasher_lock(hasher_mutex);
    std::unique_lock queue_lock(queue_mutex);
    if (queue.empty()) return;
    const Buffer bytes = std::move(queue.front());
    queue.pop_front();
    queue_lock.unlock();
    hasher.update(bytes.get_view());
  }

  std::mutex hasher_mutex;
  ObjectHasher hasher;
  std::mutex queue_mutex;
  std::deque<Buffer> queue;
};

BackgroundHasher::BackgroundHasher(Runtime& runtime, ObjectHasher hasher)
    : runtime_(runtime), state_(std::make_shared<SharedState>(std::move(hasher))) {}

BackgroundHasher::~BackgroundHasher() {
  const std::scoped_lock lock(state_->queue_mutex);
  state_->queue.clear();
}

void BackgroundHasher::add_bytes(Buffer bytes) {
  const std::size_t size = bytes.size();
  backlog_size_ += size;
  {
    const std::scoped_lock lock(state_->queue_mutex);
    state_->queue.push_back(std::move(bytes));
  }
  tasks_.spawn(hash_next_buffer(size));
}

Task<> BackgroundHasher::hash_next_buffer(std::size_t size) {
  co_await runtime_.run_computation([state = state_] { state->hash_oldest_buffer(); });
  backlog_size_ -= size;
  progressed_.notify_all();
}

Task<> BackgroundHasher::wait_for_backlog(std::uint64_t size) {
  while (backlog_size_ > size) co_await progressed_.wait();
}

ObjectHasher BackgroundHasher::take_hasher() {
  DODECA_CHECK(backlog_size_ == 0);
  return std::move(state_->hasher);
}

}  // namespace dodeca::s3
