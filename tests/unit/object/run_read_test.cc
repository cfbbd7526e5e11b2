// Reads of blobs in which each data slot holds long runs.

#include "codec/layout.h"
#include "fake_cluster.h"

namespace dodeca {
namespace {

constexpr std::size_t kMebibyte = 1 << 20;

// Runs have 2 MiB in the first two stripes, and 11 blocks in the third.
class RunReadTest : public testing::Test, public FakeCluster {
 protected:
  void SetUp() override {
    ASSERT_THAT(run_task(write_content()), Succeeds());
    simulator.run_for(1s);
    for (int slot = 0; slot < kSlotCount; ++slot) {
      get_owner(kKey, slot).before_get_blocks = [this, slot](const GetBlocksRequest& request) {
        if (request.prefetch_row_count > 0)
          prefetches_.emplace_back(slot, request.first_row, request.prefetch_row_count);
      };
    }
  }
  Task<Status> write_content() {
    const std::unique_ptr<ObjectWriter> writer = client->begin_write(kKey);
    writer->select_layout(BlobLayout{5}, content_.size());
    for (std::size_t offset = 0; offset < content_.size(); offset += 300'000)
      DODECA_CO_RETURN_IF_ERROR(co_await writer->append(Buffer(content_.substr(offset, 300'000))));
    co_return co_await writer->commit({});
  }
  // Returns the number of blocks that the owners have sent for the range.
  std::uint64_t read_range(std::uint64_t offset, std::uint64_t length) {
    prefetches_.clear();
    const std::uint64_t initial_count = sum_over_nodes(&FakeNode::sent_block_count);
    const Result<std::string> bytes = run_read({offset, length});
    EXPECT_THAT(bytes, Succeeds());
    EXPECT_TRUE(bytes == content_.substr(offset, length)) << offset << " " << length;
    return sum_over_nodes(&FakeNode::sent_block_count) - initial_count;
  }
  void read_random_ranges() {
    Random& random = simulator.get_random();
    for (int round = 0; round < 30; ++round) {
      const std::size_t max_offset = content_.size() - 1;
      read_range(max_offset - (random.draw_below(max_offset) >> round % 8),
                 1 + (random.draw_below(4 * kMebibyte) >> round % 11));
    }
  }

  const std::string content_ = draw_content(75 * kRowSize + 1001);
  std::vector<std::tuple<int, RowIndex, RowIndex>> prefetches_;  // Slot, first row and row count.
};

TEST_F(RunReadTest, RangesAreExactWithUpToFourFailedOwners) {
  read_range(0, content_.size());
  for (const int slot : {7, 0, 9, 3}) {
    read_random_ranges();
    get_owner(kKey, slot).kill_process();
  }
  read_random_ranges();
  read_range(0, content_.size());
}

TEST_F(RunReadTest, RangeMovesItsOwnBlocksAndPrefetchesEachRunOnce) {
  EXPECT_EQ(read_range(2 * kMebibyte + 5, 100), 1);
  EXPECT_THAT(prefetches_, testing::ElementsAre(std::tuple(1, 0, 1)));
  // A prefetch that precedes the batches of its run returns one block.
  EXPECT_THAT(read_range(13 * kMebibyte + 5, 4 * kMebibyte), testing::AnyOf(65, 66, 67));
  // The requests go to different nodes, so the network decides their order.
  EXPECT_THAT(prefetches_, testing::UnorderedElementsAre(
                               std::tuple(6, 16, 16), std::tuple(7, 0, 32), std::tuple(0, 32, 17)));
}

TEST_F(RunReadTest, AbandonedDownloadPrefetchesOnlyItsFirstBytes) {
  ASSERT_THAT(run_task(client->open_object(kKey, {})), Succeeds());
  simulator.run_for(1s);
  EXPECT_THAT(prefetches_, testing::ElementsAre(std::tuple(0, 0, 16)));
}

TEST_F(RunReadTest, RunOfAFailedOwnerIsReadOnceFromEightOthers) {
  get_owner(kKey, 1).kill_process();
  EXPECT_EQ(read_range(2 * kMebibyte, 2 * kMebibyte), 8 * 32);
  EXPECT_THAT(prefetches_, testing::SizeIs(8));
}

TEST_F(RunReadTest, CorruptAndAbsentBlocksAreDecoded) {
  get_owner(kKey, 0).blobs.begin()->second.at(3).data = Buffer(draw_content(kMaxBlockSize));
  get_owner(kKey, 1).blobs.begin()->second.erase(20);
  read_range(0, 4 * kMebibyte);
}

TEST_F(RunReadTest, FrozenOwnerDelaysOnlyTheFirstReadAndOnlyBriefly) {
  get_owner(kKey, 2).process->pause();
  read_range(4 * kMebibyte, kMebibyte);
  EXPECT_LT(elapsed_time, 400ms);
  read_range(4 * kMebibyte, kMebibyte);
  EXPECT_LT(elapsed_time, 50ms);
}

TEST_F(RunReadTest, SlowDiskIsHedged) {
  get_owner(kKey, 2).delay = 5s;
  read_range(4 * kMebibyte, kMebibyte / 2);
  EXPECT_LT(elapsed_time, 2500ms);
}

TEST_F(RunReadTest, HedgesStayBoundedIfAllDisksAreSlow) {
  for (FakeNode& node : nodes) node.delay = 1500ms;
  for (int count = 0; count < 64; ++count) read_range(0, 100);
  std::uint64_t block_count = 0;
  for (int count = 0; count < 64; ++count) block_count += read_range(0, 100);
  EXPECT_LE(block_count, 64 * 5 / 2);
}

TEST_F(RunReadTest, WriterRefusesBytesBeyondTheExpectedSize) {
  const std::unique_ptr<ObjectWriter> writer = client->begin_write(kKey);
  writer->select_layout(kLongestLayout, 2);
  EXPECT_THAT(run_task(writer->append(Buffer("abc"))), HasErrorCode(ErrorCode::kInvalidArgument));
}

TEST_F(RunReadTest, FeatureVersion3KeepsLayout0) {
  EXPECT_EQ(run_task(client->get_record(kKey)).value().blobs.at(0).layout, BlobLayout{5});
  FakeCluster old_cluster;
  old_cluster.map.header.feature_version = kFeatureVersion3;
  old_cluster.commit_map();
  old_cluster.simulator.run_for(1s);
  const std::unique_ptr<ObjectWriter> writer = old_cluster.client->begin_write(kKey);
  writer->select_layout(kLongestLayout, 5 * kRowSize);
  ASSERT_TRUE(old_cluster.run_task(writer->append(Buffer(content_.substr(0, 5 * kRowSize)))));
  ASSERT_TRUE(old_cluster.run_task(writer->commit({})));
  EXPECT_EQ(old_cluster.run_task(old_cluster.client->get_record(kKey)).value().blobs.at(0).layout,
            BlobLayout{});
}

}  // namespace
}  // namespace dodeca
