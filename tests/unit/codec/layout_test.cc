#include "codec/layout.h"

#include <gtest/gtest.h>

#include "support/random.h"

namespace dodeca {
namespace {

constexpr BlobId kBlob{1, 2};

// The contract that every layout has to meet.
class LayoutTest : public testing::TestWithParam<BlobLayout> {
 protected:
  LayoutTest() {
    for (std::size_t offset = 0; offset < data_.size(); offset += layout_.get_stripe_size()) {
      const std::size_t size = std::min(layout_.get_stripe_size(), data_.size() - offset);
      layout_.encode_stripe(kBlob, offset, data_.get_slice(offset, size), pieces_);
    }
  }

  Random random_{1};
  const Layout& layout_ = get_layout(GetParam());
  const Buffer data_{random_.draw_bytes(2 * layout_.get_stripe_size() + 1001)};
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

INSTANTIATE_TEST_SUITE_P(Layouts, LayoutTest, testing::Values(BlobLayout::kReedSolomon8Plus4));

}  // namespace
}  // namespace dodeca
