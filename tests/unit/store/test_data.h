#pragma once

#include "store/store.h"
#include "support/random.h"

namespace dodeca {

inline constexpr DiskIdentity kIdentity{ClusterId{7}, DiskId{9}};
inline constexpr BucketId kBucket{1};
inline constexpr ShardId kShard{GroupId{3}, 2};

// Returns a block that passes verify_block. Equal arguments give equal blocks.
inline Block make_block(const BlobId& blob, SlotIndex slot, RowIndex row, std::size_t size) {
  Random random(blob.timestamp_us ^ mix_bits(blob.random + row));
  return encode_row(blob, row, Buffer(random.draw_bytes(size * kDataSlotCount))).at(slot);
}

// Returns a write with one blob of `row_count` rows, or a tombstone if `row_count` is 0. A higher
// `number` gives a higher id and tag.
inline WriteRecord make_write(std::uint64_t number, std::string name, WriteState state,
                              RowIndex row_count = 1) {
  WriteRecord record{.id = {number << 20, mix_bits(number)},
                     .begin_epoch = 1,
                     .key = {kBucket, std::move(name)},
                     .is_saved = state == WriteState::kSaved};
  if (row_count > 0) record.blobs.push_back({record.id, row_count * kRowSize});
  if (state != WriteState::kStaged) record.version = {{1, number, record.id}, row_count == 0};
  return record;
}

}  // namespace dodeca
