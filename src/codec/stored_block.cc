#include "codec/stored_block.h"

#include <cstring>

#include "codec/checksum.h"

namespace dodeca {

std::array<char, kBlockPrefixSize> make_block_prefix(const Block& block) {
  std::array<char, kBlockPrefixSize> prefix{};
  std::memcpy(prefix.data(), block.checksums.data(), sizeof(block.checksums));
  const std::uint32_t checksum = compute_crc32c({prefix.data(), sizeof(block.checksums)});
  std::memcpy(prefix.data() + sizeof(block.checksums), &checksum, sizeof(checksum));
  return prefix;
}

Block parse_stored_block(RowIndex row, const Buffer& bytes) {
  Block block{.row = row, .data = bytes.get_suffix(kBlockPrefixSize)};
  std::memcpy(block.checksums.data(), bytes.data(), sizeof(block.checksums));
  if (std::memcmp(make_block_prefix(block).data(), bytes.data(), kBlockPrefixSize) != 0) {
    block.data = {};
  }
  return block;
}

void append_stored_blocks(const std::vector<StoredRun>& runs, std::vector<Block>& blocks) {
  for (const StoredRun& run : runs) {
    const std::size_t stride = kBlockPrefixSize + run.block_size;
    for (RowIndex index = 0; index < run.bytes.size() / stride; ++index) {
      blocks.push_back(
          parse_stored_block(run.first_row + index, run.bytes.get_slice(index * stride, stride)));
    }
  }
}

}  // namespace dodeca
