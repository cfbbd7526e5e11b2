#pragma once

// The form of a block on disk: a prefix with the row's checksums and their own checksum, then the
// data. A node can send this form without looking at it, and leave the verification to the reader.

#include <vector>

#include "codec/erasure_code.h"

namespace dodeca {

inline constexpr std::size_t kBlockPrefixSize = sizeof(Block::checksums) + sizeof(std::uint32_t);

// Unverified stored blocks of consecutive rows.
struct StoredRun {
  RowIndex first_row = 0;
  std::uint32_t block_size = 0;
  Buffer bytes;
};

// verify_block checks only the checksum of its own slot, so the other 11 need their own checksum.
std::array<char, kBlockPrefixSize> make_block_prefix(const Block& block);

// If the prefix is corrupt, the result has no data, so it fails verify_block like one whose data is
// corrupt. Requires: bytes.size() >= kBlockPrefixSize.
Block parse_stored_block(RowIndex row, const Buffer& bytes);

// Appends the complete blocks of `runs`, which may come from a peer, to `blocks`.
void append_stored_blocks(const std::vector<StoredRun>& runs, std::vector<Block>& blocks);

// Consecutive rows of one piece.
struct BlobRows {
  BlobId blob;
  RowIndex first_row = 0;
  RowIndex row_count = 0;
  bool skips_renewal = false;  // The read does not prolong the retention of a freed blob.
};

}  // namespace dodeca
