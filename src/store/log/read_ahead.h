#pragma once

#include <algorithm>
#include <boost/circular_buffer.hpp>

#include "store/log/extent.h"

namespace dodeca::store {

// Lengthens the reads that continue an earlier one, so that the page cache serves their successors.
// The kernel's own read-ahead is usually 128 KiB, for which a hard disk seeks 93% of the time.
class ReadAhead {
 public:
  // A hard disk transfers this in twice the time of its seek.
  static constexpr std::uint64_t kMaxSize = 3 << 20;

  void add_stream(SegmentId segment, std::uint64_t offset, std::uint64_t size) {
    streams_.push_front({segment, offset, offset + size});
  }
  // Returns the size to read at `offset`, which is at least `size`.
  std::uint64_t plan_read(SegmentId segment, std::uint64_t offset, std::uint64_t size) {
    const auto stream = std::ranges::find_if(streams_, [&](const Stream& candidate) {
      return candidate.segment == segment && offset >= candidate.first_offset &&
             offset <= candidate.end_offset + kMaxGapSize;
    });
    if (stream == streams_.end()) {
      add_stream(segment, offset, size);
      return size;
    }
    if (offset + size <= stream->end_offset) return size;
    // A short range wastes little, because the size follows what the stream has consumed.
    size = std::max(
        size, std::min(kGrowthFactor * (stream->end_offset - stream->first_offset), kMaxSize));
    *stream = {segment, std::max(stream->first_offset, offset - std::min(offset, kMaxSize)),
               offset + size};
    std::rotate(streams_.begin(), stream, stream + 1);
    return size;
  }

 private:
  static constexpr std::size_t kMaxStreamCount = 1024;
  static constexpr std::uint64_t kGrowthFactor = 4;
  static constexpr std::uint64_t kMaxGapSize = 16 << 10;

  struct Stream {
    SegmentId segment{};
    std::uint64_t first_offset = 0;
    std::uint64_t end_offset = 0;
  };

  boost::circular_buffer<Stream> streams_{kMaxStreamCount};  // Most recently extended first.
};

}  // namespace dodeca::store
