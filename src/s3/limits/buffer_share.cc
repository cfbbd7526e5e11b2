#include "s3/limits/buffer_share.h"

#include <algorithm>

namespace dodeca::s3 {
namespace {

constexpr Duration kPollInterval = 5ms;

}  // namespace

bool BufferShare::Claim::try_claim_buffer(std::size_t size) {
  if (!share_) return true;
  release_buffers();
  is_large_ = MemoryBudget::is_large(size);
  return share_->get_pool_share(is_large_).waiters.empty() && try_hold_buffer(size);
}

Task<Status> BufferShare::Claim::wait_for_buffer(std::size_t size) {
  Runtime& runtime = share_->runtime_;
  PoolShare& pool = share_->get_pool_share(is_large_);
  const TimePoint start_time = runtime.get_time();
  TimePoint deadline = MemoryPool::compute_deadline(start_time, pool.overload_end_time);
  pool.waiters.push_back(*this);
  while (true) {
    const bool is_first = &pool.waiters.front() == this;
    const TimePoint now = runtime.get_time();
    if (is_first && try_hold_buffer(size)) {
      pool.handover_time = now;
      notify_first_waiter();
      co_return {};
    }
    if (now >= deadline) {
      if (now - start_time >= kMaxWaitDuration || !may_extend_wait(now)) break;
      deadline = now + 1s;
    }
    co_await became_first_.wait_until(runtime, is_first ? now + kPollInterval : deadline);
  }
  release_buffers();
  pool.overload_end_time = runtime.get_time() + MemoryPool::kWaitTimeout;
  co_return make_error(ErrorCode::kOverloaded,
                       "the client's other requests hold its share of the buffers: held_size={}",
                       pool.held_size);
}

std::size_t BufferShare::Claim::get_stripe_margin() const {
  if (!share_) return 0;
  const std::size_t held_size = share_->large_share_.held_size;
  return is_restricted_ ? 4 * held_size : compute_margin(held_size);
}

// Stripes have a limit of their own, so only those of a restricted client enlarge its margin.
void BufferShare::Claim::add_stripe(std::size_t size) {
  if (share_) add_size(is_restricted_ ? size : 0, size);
}

void BufferShare::Claim::add_size(std::size_t held_size, std::size_t claimed_size) {
  PoolShare& pool = share_->get_pool_share(is_large_);
  size_ += held_size;
  pool.held_size += held_size;
  claimed_size_ += claimed_size;
  pool.claimed_size += claimed_size;
}

// Any upload of another client fits into the margin, and a client that holds less has a smaller
// one.
std::size_t BufferShare::Claim::compute_margin(std::size_t held_size) const {
  const std::size_t min_size = is_large_ ? kUploadWindowSize : MemoryBudget::kMaxSmallSize;
  return is_restricted_ ? std::max(min_size, held_size) : (1 + held_size / 8 / min_size) * min_size;
}

bool BufferShare::Claim::try_hold_buffer(std::size_t size) {
  PoolShare& pool = share_->get_pool_share(is_large_);
  if (pool.held_size > 0 &&
      pool.claimed_size + size + compute_margin(pool.held_size + size) > pool.capacity) {
    return false;
  }
  unlink();
  pool.holders.push_back(*this);
  add_size(size, size);
  return true;
}

// The client's link or rate, and no overload, delays a request behind a few of its own.
bool BufferShare::Claim::may_extend_wait(TimePoint now) const {
  const PoolShare& pool = share_->get_pool_share(is_large_);
  const TimePoint min_time = now - MemoryPool::kWaitTimeout;
  std::size_t index = 0;
  for (auto waiter = pool.waiters.begin(); &*waiter != this; ++waiter) {
    if (++index >= kMaxLongWaitCount) return false;
  }
  return pool.handover_time > min_time ||
         std::ranges::any_of(pool.holders, [&](const Claim& holder) {
           return holder.body_.last_wait_end_time > min_time;
         });
}

void BufferShare::Claim::release_buffers() {
  if (!is_linked()) return;
  unlink();
  PoolShare& pool = share_->get_pool_share(is_large_);
  pool.held_size -= std::exchange(size_, 0);
  pool.claimed_size -= std::exchange(claimed_size_, 0);
  notify_first_waiter();
}

void BufferShare::Claim::notify_first_waiter() {
  UnlinkingList<Claim>& waiters = share_->get_pool_share(is_large_).waiters;
  if (!waiters.empty()) waiters.front().became_first_.notify_all();
}

}  // namespace dodeca::s3
