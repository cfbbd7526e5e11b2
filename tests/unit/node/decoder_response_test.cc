#include <gtest/gtest.h>

#include "node/repair/block_recovery.h"
#include "support/random.h"

namespace dodeca {
namespace {

constexpr SlotIndex kSlot = 3;
constexpr BlobId kBlob{1000, 1};

TEST(DecoderResponseTest, OnlyTheRequestedBlockWithTheWritersChecksumIsAccepted) {
  const Buffer content = Buffer::copy_from(Random(1).draw_bytes(kRowSize));
  const Block expected_block = encode_row(kBlob, 0, content)[kSlot];
  Block corrupt_block = expected_block;
  corrupt_block.data = Buffer::copy_from(std::string(kMaxBlockSize, 'y'));
  const struct {
    const char* name;
    GetPiecesResponse response;
    bool is_accepted = false;
  } cases[] = {
      {"the requested block", {{{expected_block}}}, true},
      {"other bytes", {{{corrupt_block}}}},
      {"another slot", {{{encode_row(kBlob, 0, content)[kSlot + 1]}}}},
      {"another row", {{{encode_row(kBlob, 1, content)[kSlot]}}}},
      {"another blob", {{{encode_row({1000, 2}, 0, content)[kSlot]}}}},
      {"no range", {}},
  };
  const BlockBatch batch{{GroupId{0}, kSlot}, {{{kBlob, 2 * kRowSize}, 0, 1}}};
  for (const auto& [name, response, is_accepted] : cases) {
    const BatchBlocks blocks = take_verified_blocks(batch, response);
    ASSERT_EQ(blocks.size(), 1) << name;
    EXPECT_EQ(blocks[0].has_value(), is_accepted) << name;
  }
}

}  // namespace
}  // namespace dodeca
