#pragma once

#include "object/object_client.h"
#include "s3/transfer/memory_budget.h"

namespace dodeca::s3 {

// The memory in which an upload collects a stripe, beyond its kUploadWindowSize. It never waits:
// an upload gets the longest stripes for which memory is free. It must outlive the writer's data.
class StripeBuffer {
 public:
  // An object of up to this size is read whole, for which layout 0 needs one round trip less.
  static constexpr std::uint64_t kMaxInterleavedSize = 4 << 20;

  StripeBuffer(MemoryBudget& budget, std::optional<std::uint64_t> blob_size);

  // Returns 0 for layout 0. Otherwise the buffer also covers kMaxHashBacklog.
  std::uint64_t get_stripe_size() const;
  std::size_t get_reserved_size() const { return reserved_size_; }
  // Requires: nothing was appended to `writer`.
  void select_layout(ObjectWriter& writer) const {
    if (layout_ != BlobLayout{}) writer.select_layout(layout_, blob_size_);
  }

 private:
  std::uint64_t blob_size_;
  BlobLayout layout_{};
  std::size_t reserved_size_ = 0;
  std::optional<std::array<MemoryBudget::Reservation, 2>> reservations_;
};

}  // namespace dodeca::s3
