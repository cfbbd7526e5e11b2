#pragma once

#include <map>

#include "s3/transfer/memory_budget.h"

namespace dodeca::s3 {

// The buffers of one client of a thread, such as a user whose byte rate makes it keep them for
// long. It gets a further one only while as much stays free as it holds, so it takes at most half
// of a pool, and its first buffer depends on no other such client.
class BufferShare {
 public:
  // The references must outlive it.
  BufferShare(Runtime& runtime, MemoryBudget& budget) : runtime_(runtime), budget_(budget) {}

  // Counts the buffers of one request. It does nothing if `share` is null.
  class Claim {
   public:
    explicit Claim(std::shared_ptr<BufferShare> share) : share_(std::move(share)) {}
    Claim(const Claim&) = delete;
    ~Claim() { release_buffers(); }

    bool is_active() const { return share_ != nullptr; }
    // Precedes the reservation of `size`, which replaces the earlier ones of the request. Returns
    // kOverloaded after MemoryPool::kWaitTimeout. Requires: is_active().
    Task<Status> wait_for_buffer(std::size_t size);
    // Whether the client holds so little that the request may add a stripe.
    bool allows_stripe() const;
    void add_stripe(std::size_t size);

   private:
    void release_buffers();

    std::shared_ptr<BufferShare> share_;
    bool is_large_ = false;
    std::size_t size_ = 0;
  };

 private:
  struct PoolShare {
    MemoryPool queue;  // Of capacity 1, so that only the first waiter polls the pool.
    std::size_t held_size = 0;
  };

  PoolShare& get_pool_share(bool is_large) { return is_large ? large_share_ : small_share_; }

  Runtime& runtime_;
  MemoryBudget& budget_;
  PoolShare small_share_{{runtime_, 1}};
  PoolShare large_share_{{runtime_, 1}};
};

}  // namespace dodeca::s3
