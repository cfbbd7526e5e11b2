#include "codec/erasure_code.h"

#include <gtest/gtest.h>

#include <random>

#include "codec/checksum.h"

namespace dodeca {
namespace {

constexpr BlobId kBlob{12, 34};

Buffer make_random_bytes(std::size_t size) {
  std::mt19937 random(size);
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random());
  return Buffer(std::move(bytes));
}

RowBlocks select_blocks(const std::array<Block, kSlotCount>& blocks, SlotSet slots) {
  RowBlocks selected;
  for (int slot = 0; slot < kSlotCount; ++slot) {
    if (slots.contains(slot)) selected[slot] = blocks[slot];
  }
  return selected;
}

TEST(ChecksumTest, MatchesTheCrc32cCheckValueAndContinues) {
  EXPECT_EQ(compute_crc32c("123456789"), 0xe3069283);
  EXPECT_EQ(compute_crc32c("6789", compute_crc32c("12345")), 0xe3069283);
}

TEST(ErasureCodeTest, DataBlocksAreTheZeroPaddedRow) {
  for (const std::size_t size : {1UL, 7UL, 8UL, 9UL, 1001UL, kRowSize - 1, kRowSize}) {
    const Buffer data = make_random_bytes(size);
    const auto blocks = encode_row(kBlob, 0, data);
    std::string joined;
    for (int slot = 0; slot < kDataSlotCount; ++slot) joined += blocks[slot].data.get_view();
    EXPECT_EQ(joined, std::string(data.get_view()) + std::string(-size % kDataSlotCount, '\0'));
  }
}

TEST(ErasureCodeTest, AnyEightBlocksReconstructTheOthers) {
  for (const std::size_t size : {1, 100, 257, 4099, 70001}) {
    const auto blocks = encode_row(kBlob, 3, make_random_bytes(size));
    for (SlotSet slots; slots != SlotSet::make_full(); ++slots.bits) {
      if (slots.size() != kDataSlotCount) continue;
      RowBlocks row = select_blocks(blocks, slots);
      ASSERT_TRUE(reconstruct_blocks(kBlob, row, SlotSet::make_full()));
      ASSERT_EQ(row, select_blocks(blocks, SlotSet::make_full())) << size << " " << slots.bits;
    }
  }
}

TEST(ErasureCodeTest, SevenBlocksAreNotEnough) {
  RowBlocks row = select_blocks(encode_row(kBlob, 0, make_random_bytes(100)), SlotSet{0x7f});
  EXPECT_TRUE(
      has_error_code(reconstruct_blocks(kBlob, row, SlotSet{0x80}), ErrorCode::kUnavailable));
}

TEST(ErasureCodeTest, ChecksumCoversBlobSlotRowAndData) {
  Block block = encode_row(kBlob, 0, Buffer(std::string(64, '\0')))[2];
  EXPECT_TRUE(verify_block(kBlob, 2, block));
  EXPECT_FALSE(verify_block({12, 35}, 2, block));
  EXPECT_FALSE(verify_block(kBlob, 2, {1, block.checksums, block.data}));
  EXPECT_FALSE(verify_block(kBlob, 2, {0, block.checksums, Buffer(std::string(8, '\1'))}));
  block.checksums[3] = block.checksums[2];
  EXPECT_FALSE(verify_block(kBlob, 3, block));
}

TEST(ErasureCodeTest, RejectsAnInputThatWasAlteredAfterVerification) {
  RowBlocks row = select_blocks(encode_row(kBlob, 0, make_random_bytes(800)), SlotSet{0x1fe});
  row[4]->data = make_random_bytes(100);
  EXPECT_TRUE(has_error_code(reconstruct_blocks(kBlob, row, SlotSet{1}), ErrorCode::kCorruption));
}

}  // namespace
}  // namespace dodeca
