#pragma once

#include "common/result.h"
#include "runtime/synchronization.h"

namespace dodeca {

// Reserves `size` bytes of buffer memory if they are free. An empty function means no limit.
using BlockReserver = std::function<std::optional<Semaphore::Permit>(std::size_t size)>;

// The memory for the blocks that one read holds until it can decode them.
class BlockReservation {
 public:
  BlockReservation() = default;  // Without a limit.
  // The caller of the read has already reserved `covered_size` bytes. `reserver` must outlive this.
  BlockReservation(const BlockReserver& reserver, std::size_t covered_size)
      : reserver_(&reserver), size_(reserver ? covered_size : SIZE_MAX) {}

  std::size_t get_size() const { return size_; }
  // Returns whether the reservation now has at least `size` bytes.
  bool try_grow(std::size_t size);
  // Like try_grow, but waits, and returns kOverloaded at `deadline`. It first releases its permit,
  // so that waiting reads cannot deadlock. Requires: the read holds no blocks.
  Task<Status> wait_for_size(Runtime& runtime, std::size_t size, TimePoint deadline);

 private:
  const BlockReserver* reserver_ = nullptr;
  std::size_t size_ = SIZE_MAX;
  Semaphore::Permit permit_;
};

}  // namespace dodeca
