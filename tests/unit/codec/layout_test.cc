#include "codec/layout.h"

#include <gtest/gtest.h>

#include "codec/blob_encoder.h"
#include "support/random.h"

namespace dodeca {
namespace {

constexpr BlobId kBlob{1, 2};

// The contract that every layout has to meet.
// The second parameter is the number of whole rows in the last stripe.
class LayoutTest : public testing::TestWithParam<std::tuple<int, RowIndex>> {
 protected:
  LayoutTest() {
    BlobEncoder encoder(blob_layout_);
    for (Buffer rest = data_; !rest.empty();) {
      Buffer part = rest.take_prefix(std::min(rest.size(), 1 + random_.draw_below(2 * kRowSize)));
      while (!part.empty()) encoder.append_prefix(part);
      if (encoder.get_ready_row_count() > 0) encoder.encode_next_row(kBlob, pieces_);
    }
    encoder.end_blob();
    while (encoder.get_ready_row_count() > 0) encoder.encode_next_row(kBlob, pieces_);
  }

  Random random_{1};
  const BlobLayout blob_layout_ = BlobLayout(std::get<0>(GetParam()));
  const Layout& layout_ = get_layout(blob_layout_);
  const Buffer data_{
      random_.draw_bytes(layout_.get_stripe_size() + std::get<1>(GetParam()) * kRowSize + 1001)};
  BlocksBySlot pieces_;
};

TEST_P(LayoutTest, PiecesHaveTheSizesThatTheStoreExpects) {
  for (int slot = 0; slot < kSlotCount; ++slot) {
    ASSERT_EQ(pieces_[slot].size(), get_row_count(data_.size()));
    for (RowIndex row = 0; const Block& block : pieces_[slot]) {
      EXPECT_EQ(block.row, row);
      EXPECT_EQ(block.data.size(), get_block_size(get_row_size(data_.size(), row++)));
      EXPECT_TRUE(verify_block(kBlob, slot, block));
    }
  }
}

TEST_P(LayoutTest, DirectSlotsOfTheReadPlanHoldItsBytes) {
  for (int round = 0; round < 200; ++round) {
    const std::uint64_t begin = round == 0 ? data_.size() - 1 : random_.draw_below(data_.size());
    const std::uint64_t end = begin + 1 + (random_.draw_below(data_.size()) >> round % 20);
    const RowIndex max_row_count = 1 + random_.draw_below(3);
    const ReadPlan plan = layout_.plan_read(data_.size(), {begin, end}, max_row_count);
    ASSERT_LE(plan.row_count, max_row_count);
    ASSERT_LE(plan.interval.end, end);
    std::string bytes;
    for (RowIndex row = plan.first_row; row < plan.first_row + plan.row_count; ++row) {
      const RowReadPlan row_plan = layout_.plan_row_read(data_.size(), plan, row);
      SlotSet used_slots;
      for (auto offset = row_plan.interval.begin; offset < row_plan.interval.end; ++offset) {
        const auto slot = static_cast<int>(offset / row_plan.block_size);
        used_slots.insert(slot);
        bytes += pieces_[slot][row].data.get_view()[offset % row_plan.block_size];
      }
      ASSERT_EQ(row_plan.direct_slots, used_slots);
    }
    ASSERT_FALSE(bytes.empty());
    ASSERT_TRUE(bytes == data_.get_view().substr(begin, plan.interval.end - begin));
  }
}

TEST_P(LayoutTest, AnySourcesOfTheRepairPlanRestoreTheBlock) {
  for (int round = 0; round < 120; ++round) {
    const SlotIndex slot = round % kSlotCount;
    RepairPlan plan = layout_.plan_repair(slot);
    ASSERT_FALSE(plan.source_slots.contains(slot));
    while (plan.source_slots.size() > plan.source_count)
      plan.source_slots.erase(static_cast<int>(random_.draw_below(kSlotCount)));
    RowBlocks blocks;
    for (int source = 0; source < kSlotCount; ++source) {
      if (plan.source_slots.contains(source)) blocks[source] = pieces_[source].back();
    }
    ASSERT_TRUE(layout_.reconstruct_row(kBlob, blocks, SlotSet::make_single(slot)));
    EXPECT_EQ(blocks[slot], pieces_[slot].back());
  }
}

// This order is a part of the storage format.
TEST_P(LayoutTest, EachDataSlotHoldsAnEighthOfAStripe) {
  const RowIndex whole_row_count = data_.size() / kRowSize;
  std::string bytes;
  for (RowIndex first = 0; first < whole_row_count; first += layout_.get_stripe_row_count()) {
    const RowIndex end = std::min(first + layout_.get_stripe_row_count(), whole_row_count);
    for (int slot = 0; slot < kDataSlotCount; ++slot) {
      for (RowIndex row = first; row < end; ++row) bytes += pieces_[slot][row].data.get_view();
    }
  }
  for (int slot = 0; slot < kDataSlotCount; ++slot) bytes += pieces_[slot].back().data.get_view();
  EXPECT_TRUE(bytes.starts_with(data_.get_view()));
}

INSTANTIATE_TEST_SUITE_P(Layouts, LayoutTest,
                         testing::Values(std::tuple(0, 1), std::tuple(1, 1), std::tuple(2, 3),
                                         std::tuple(3, 0), std::tuple(4, 11), std::tuple(7, 19)));

TEST(BlobEncoderTest, ReleasesAStripeWhileItsRowsAreTaken) {
  BlobEncoder encoder(BlobLayout{5});
  std::size_t held_chunk_count = 0;
  const Buffer content(std::string(kRowSize, 'x'));
  for (; held_chunk_count < 32; ++held_chunk_count) {
    Buffer chunk({const_cast<char*>(content.data()), [&](char*) { --held_chunk_count; }}, kRowSize);
    encoder.append_prefix(chunk);
  }
  while (encoder.get_ready_row_count() > 0) {
    EXPECT_LE(held_chunk_count, encoder.get_buffered_row_count() + kDataSlotCount);
    BlocksBySlot blocks;
    encoder.encode_next_row(kBlob, blocks);
  }
  EXPECT_EQ(held_chunk_count, 0);
}

}  // namespace
}  // namespace dodeca
