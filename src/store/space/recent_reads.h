#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "record/write_record.h"

namespace dodeca::store {

// An approximate set of the blobs that were read last: two Bloom filters, of which the older one is
// dropped when the newer one is full. About 3% of the answers are false positives.
class RecentReads {
 public:
  // Remembers between `blob_count` and twice as many blobs.
  explicit RecentReads(std::size_t blob_count)
      : max_count_(blob_count),
        filters_{std::vector<bool>(kBitsPerBlob * blob_count),
                 std::vector<bool>(kBitsPerBlob * blob_count)} {}

  bool contains_blob(const BlobId& blob) const {
    return is_in_filter(filters_[0], blob) || is_in_filter(filters_[1], blob);
  }
  void insert_blob(const BlobId& blob) {
    if (is_in_filter(filters_[0], blob)) return;
    if (++count_ > max_count_) {
      filters_[0].swap(filters_[1]);
      filters_[0].assign(filters_[0].size(), false);
      count_ = 1;
    }
    for (const std::size_t position : get_positions(blob)) filters_[0][position] = true;
  }

 private:
  static constexpr std::size_t kBitsPerBlob = 16;

  std::array<std::size_t, 2> get_positions(const BlobId& blob) const {
    const std::uint64_t hash = mix_bits(mix_bits(blob.timestamp_us) ^ blob.random);
    return {hash % filters_[0].size(), mix_bits(hash) % filters_[0].size()};
  }
  bool is_in_filter(const std::vector<bool>& filter, const BlobId& blob) const {
    return std::ranges::all_of(get_positions(blob),
                               [&](std::size_t position) { return filter[position]; });
  }

  const std::size_t max_count_;
  std::size_t count_ = 0;  // Of the newer filter, which is the first.
  std::array<std::vector<bool>, 2> filters_;
};

}  // namespace dodeca::store
