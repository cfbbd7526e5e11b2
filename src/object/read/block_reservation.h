#pragma once

#include "common/result.h"
#include "runtime/synchronization.h"

namespace dodeca {

// Reserves `size` bytes of buffer memory if they are free. An empty function means no limit.
using BlockReserver = std::function<std::optional<Semaphore::Permit>(std::size_t size)>;

// What the reservations of one client share.
struct BlockMemory {
  // A read in `waiters`. Its destruction wakes the next one.
  struct WaitingRead : UnlinkingListHook {
    explicit WaitingRead(BlockMemory& owner) : memory(owner) { memory.waiters.push_back(*this); }
    ~WaitingRead();

    BlockMemory& memory;
    Notifier became_first;
  };

  BlockReserver reserver;
  UnlinkingList<WaitingRead> waiters;  // In order of arrival.
};

// The memory for the blocks that one read holds until it can decode them.
class BlockReservation {
 public:
  BlockReservation() = default;  // Without a limit.
  // The caller of the read has already reserved `covered_size` bytes. `memory` must outlive this.
  BlockReservation(BlockMemory& memory, std::size_t covered_size)
      : memory_(&memory), size_(memory.reserver ? covered_size : SIZE_MAX) {}

  std::size_t get_size() const { return size_; }
  // Returns whether the reservation now has at least `size` bytes. It overtakes no waiting read.
  bool try_grow(std::size_t size);
  // Like try_grow, but waits, and returns kOverloaded at `deadline`. It first releases its permit,
  // so that waiting reads cannot deadlock. Requires: the read holds no blocks.
  Task<Status> wait_for_size(Runtime& runtime, std::size_t size, TimePoint deadline);

 private:
  bool try_replace_permit(std::size_t size);

  BlockMemory* memory_ = nullptr;
  std::size_t size_ = SIZE_MAX;
  Semaphore::Permit permit_;
};

}  // namespace dodeca
