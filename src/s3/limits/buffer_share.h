#pragma once

#include "http/http_message.h"
#include "s3/transfer/memory_budget.h"

namespace dodeca::s3 {

// The buffers of one client of a thread. It gets a further one only while a margin of the pool
// stays free for other clients, and its first one depends on no share.
class BufferShare {
 public:
  // A client's first waiting requests wait this long while its running ones make progress. It is
  // below the 60 s after which SDKs and load balancers abandon a request.
  static constexpr Duration kMaxWaitDuration = 45s;
  static constexpr std::size_t kMaxLongWaitCount = 16;

  // The references must outlive it.
  BufferShare(Runtime& runtime, MemoryBudget& budget)
      : runtime_(runtime),
        small_share_{budget.small_capacity_, budget.small_claimed_size_},
        large_share_{budget.large_capacity_, budget.large_claimed_size_} {}

  // Counts the buffers of one request. It does nothing if `share` is null.
  class Claim : public UnlinkingListHook {
   public:
    // `is_restricted` makes the margin as large as the client's buffers. `body` must outlive it.
    Claim(std::shared_ptr<BufferShare> share, const RequestBody& body, bool is_restricted)
        : share_(std::move(share)), body_(body), is_restricted_(is_restricted) {}
    Claim(const Claim&) = delete;
    ~Claim() { release_buffers(); }

    bool is_restricted() const { return is_restricted_; }
    // One of these precedes the reservation of `size`, which replaces the request's earlier ones.
    bool try_claim_buffer(std::size_t size);
    // Returns kOverloaded after the timeouts of a MemoryPool, unless kMaxWaitDuration applies.
    // Requires: try_claim_buffer has just failed.
    Task<Status> wait_for_buffer(std::size_t size);
    // The part of the large requests' pool that a stripe must leave free.
    std::size_t get_stripe_margin() const;
    void add_stripe(std::size_t size);

   private:
    std::size_t compute_margin(std::size_t held_size) const;
    void add_size(std::size_t held_size, std::size_t claimed_size);
    bool try_hold_buffer(std::size_t size);
    bool may_extend_wait(TimePoint now) const;
    void release_buffers();
    void notify_first_waiter();

    std::shared_ptr<BufferShare> share_;
    const RequestBody& body_;
    bool is_restricted_;
    bool is_large_ = false;
    std::size_t size_ = 0;  // In held_size.
    std::size_t claimed_size_ = 0;
    Notifier became_first_;  // Among the waiters, or a holder has ended.
  };

 private:
  struct PoolShare {
    std::size_t capacity;
    // Of all clients. It omits what reads have borrowed, because they yield to waiting writes.
    std::size_t& claimed_size;
    UnlinkingList<Claim> holders;
    UnlinkingList<Claim> waiters;  // Oldest first. Only the first one polls the pool.
    std::size_t held_size = 0;
    TimePoint handover_time = TimePoint::min();  // When a waiter last became a holder.
    TimePoint overload_end_time = TimePoint::min();
  };

  PoolShare& get_pool_share(bool is_large) { return is_large ? large_share_ : small_share_; }

  Runtime& runtime_;
  PoolShare small_share_;
  PoolShare large_share_;
};

}  // namespace dodeca::s3
