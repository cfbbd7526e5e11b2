#include "s3/limits/buffer_share.h"

namespace dodeca::s3 {
namespace {

constexpr Duration kPollInterval = 5ms;

}  // namespace

Task<Status> BufferShare::Claim::wait_for_buffer(std::size_t size) {
  release_buffers();
  is_large_ = MemoryBudget::is_large(size);
  Runtime& runtime = share_->runtime_;
  PoolShare& pool = share_->get_pool_share(is_large_);
  const TimePoint deadline = runtime.get_time() + MemoryPool::kWaitTimeout;
  const Result<MemoryPool::Reservation> turn = co_await pool.queue.reserve(1);
  while (turn && runtime.get_time() < deadline) {
    if (pool.held_size == 0 ||
        share_->budget_.has_free_space(is_large_, pool.held_size + 2 * size)) {
      pool.held_size += size_ = size;
      co_return {};
    }
    co_await runtime.sleep_for(kPollInterval);
  }
  co_return make_error(ErrorCode::kOverloaded,
                       "the client's other requests hold its share of the buffers: held_size={}",
                       pool.held_size);
}

bool BufferShare::Claim::allows_stripe() const {
  return !share_ ||
         share_->budget_.has_free_space(/*is_large=*/true, 4 * share_->large_share_.held_size);
}

void BufferShare::Claim::add_stripe(std::size_t size) {
  if (!share_) return;
  size_ += size;
  share_->get_pool_share(is_large_).held_size += size;
}

void BufferShare::Claim::release_buffers() {
  if (share_) share_->get_pool_share(is_large_).held_size -= std::exchange(size_, 0);
}

}  // namespace dodeca::s3
