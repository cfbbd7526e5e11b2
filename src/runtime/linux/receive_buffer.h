#pragma once

#include "common/buffer.h"

namespace dodeca {

// The receive memory that all streams of a thread share, so that an idle stream holds none.
class ReceiveBuffer {
 public:
  // Returns the destination of one read. Call take_bytes before the next suspension.
  std::span<char> get_free_space() {
    if (free_space_.size() < kMinReadSize) free_space_ = Buffer::allocate(kAllocationSize);
    return {free_space_.get_mutable_data(), free_space_.size()};
  }

  // Returns the first `size` bytes of the free space.
  Buffer take_bytes(std::size_t size) {
    if (size < kMinSliceSize) return Buffer::copy_from({free_space_.data(), size});
    Buffer bytes = free_space_.get_slice(0, size);
    free_space_ = free_space_.get_suffix(size);
    return bytes;
  }

 private:
  static constexpr std::size_t kAllocationSize = 256 << 10;
  static constexpr std::size_t kMinReadSize = 64 << 10;
  // A smaller read is copied, because a retained slice keeps the whole allocation alive.
  static constexpr std::size_t kMinSliceSize = 16 << 10;

  Buffer free_space_;
};

}  // namespace dodeca
