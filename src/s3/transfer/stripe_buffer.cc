#include "s3/transfer/stripe_buffer.h"

#include "codec/layout.h"
#include "s3/transfer/payload.h"

namespace dodeca::s3 {
namespace {

// Shorter runs than its 512 KiB would need more requests than layout 0.
constexpr BlobLayout kShortestLayout{3};
// The data in kUploadWindowSize. A blob of one stripe has no other.
constexpr std::uint64_t kWindowDataSize = 5 << 20;

}  // namespace

StripeBuffer::StripeBuffer(MemoryBudget& budget, std::optional<std::uint64_t> blob_size)
    : blob_size_(blob_size.value_or(0)) {
  if (blob_size_ <= kMaxInterleavedSize) return;
  for (BlobLayout layout = kLongestLayout; layout >= kShortestLayout;
       layout = BlobLayout(to_integer(layout) - 1)) {
    const std::uint64_t size = std::min(get_layout(layout).get_stripe_size(),
                                        blob_size_ - std::min(blob_size_, kWindowDataSize));
    reservations_ = budget.try_reserve_stripe(size + kMaxHashBacklog);
    if (!reservations_) continue;
    layout_ = layout;
    reserved_size_ = size + kMaxHashBacklog;
    return;
  }
}

std::uint64_t StripeBuffer::get_stripe_size() const {
  return reservations_ ? get_layout(layout_).get_stripe_size() : 0;
}

}  // namespace dodeca::s3
