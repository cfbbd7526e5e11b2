#pragma once

// A blob is cut into rows of kRowSize bytes; the last row may be shorter. A row is cut into 8 data
// blocks of equal size, zero-padded by at most 7 bytes, from which 4 parity blocks are computed.
// The piece of a slot is its block of every row. layout.h says which bytes a row has.

#include <algorithm>
#include <array>
#include <optional>

#include "common/buffer.h"
#include "common/ids.h"
#include "common/result.h"

namespace dodeca {

inline constexpr std::size_t kMaxBlockSize = 64 << 10;
inline constexpr std::size_t kRowSize = kMaxBlockSize * kDataSlotCount;
inline constexpr std::uint64_t kMaxBlobSize = 1ULL << 40;  // Its row count fits in a RowIndex.

using RowIndex = std::uint32_t;

struct Block {
  RowIndex row = 0;
  // The writer's checksums of all blocks of the row. Each covers the blob id, the slot and the row.
  std::array<std::uint32_t, kSlotCount> checksums{};
  Buffer data;

  bool operator==(const Block&) const = default;
};

// The known blocks of one row, by slot.
using RowBlocks = std::array<std::optional<Block>, kSlotCount>;

constexpr RowIndex get_row_count(std::uint64_t blob_size) {
  return (blob_size + kRowSize - 1) / kRowSize;
}
// Returns the number of blob bytes in `row`. Requires: row < get_row_count(blob_size).
constexpr std::size_t get_row_size(std::uint64_t blob_size, RowIndex row) {
  return std::min<std::uint64_t>(kRowSize, blob_size - row * kRowSize);
}
constexpr std::size_t get_block_size(std::size_t row_size) {
  return (row_size + kDataSlotCount - 1) / kDataSlotCount;
}
constexpr std::uint64_t get_piece_size(std::uint64_t blob_size) {
  return get_block_size(blob_size);
}

// Requires: data.size() is in [1, kRowSize]. Unpadded data blocks are slices of `data`.
std::array<Block, kSlotCount> encode_row(const BlobId& blob, RowIndex row, const Buffer& data);
// Requires: the elements of `data` have one size, in [1, kMaxBlockSize].
std::array<Block, kSlotCount> encode_data_blocks(const BlobId& blob, RowIndex row,
                                                 std::array<Buffer, kDataSlotCount> data);

// Returns whether `block` is, by its checksum, the block of `blob` for `slot` and block.row.
bool verify_block(const BlobId& blob, SlotIndex slot, const Block& block);

// Computes the absent blocks of `required_slots` and checks them against the writer's checksums.
// Requires: the present blocks passed verify_block. Returns kUnavailable if one is needed and fewer
// than 8 are present, and kCorruption if the blocks are inconsistent.
Status reconstruct_blocks(const BlobId& blob, RowBlocks& blocks, SlotSet required_slots);

}  // namespace dodeca
