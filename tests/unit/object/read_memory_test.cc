// The reservations for blocks beyond what the caller of a read has reserved.

#include "fake_cluster.h"

namespace dodeca {
namespace {

constexpr std::size_t kPoolSize = 2 * kRowSize;

// A base class, so that it outlives the reads of the gateway.
struct BlockPool {
  Semaphore pool{kPoolSize};
};

class ReadMemoryTest : public testing::Test, public BlockPool, public FakeCluster {
 protected:
  ReadMemoryTest() {
    client = &gateway.adopt_object(ObjectClient::create(
        *connection,
        {.block_reserver = [this](std::size_t size) { return pool.try_acquire(size); }}));
  }
  void TearDown() override { EXPECT_TRUE(pool.try_acquire(kPoolSize)); }

  std::string insert_content(std::size_t size) {
    std::string content = draw_content(size);
    insert_version(kKey, {content});
    return content;
  }
  void occupy_pool(Duration duration) {
    permit_ = pool.try_acquire(kPoolSize);
    ASSERT_TRUE(permit_);
    simulator.schedule_event(duration, [this] { permit_.reset(); });
  }
  std::unique_ptr<ObjectReader> open_slow_download() {
    std::unique_ptr<ObjectReader> reader = run_task(client->open_object(kKey, {})).value();
    reader->limit_buffered_bytes(kMaxBlockSize);
    return reader;
  }

  std::optional<Semaphore::Permit> permit_;
};

TEST_F(ReadMemoryTest, ReadsAtTheStartOfAnOutageKeepOnlyReservedBlocks) {
  constexpr int kReadCount = 10;
  const std::string content = insert_content(kPoolSize);
  for (int slot = kReadQuorum - 1; slot < kSlotCount; ++slot) nodes[slot].process->pause();
  int success_count = 0;
  for (int index = 0; index < kReadCount; ++index) {
    gateway.spawn([](Task<Result<std::string>> read, std::string expected, int& count) -> Task<> {
      const Result<std::string> actual = co_await read;
      count += actual == expected;
    }(read_object(kKey), content, success_count));
  }
  simulator.run_for(300ms);
  EXPECT_FALSE(pool.try_acquire(1));
  nodes[kReadQuorum - 1].process->resume();
  simulator.run_for(2s);
  EXPECT_EQ(success_count, kReadCount);
  EXPECT_EQ(nodes[0].count_requests<GetBlocksRequest>(), kReadCount - 1);
}

TEST_F(ReadMemoryTest, OnlyALargeReadIsRefusedWithoutMemory) {
  occupy_pool(kRetryTimeout + 1s);
  std::string content = insert_content(128 << 10);
  EXPECT_TRUE(run_read() == content);
  content = insert_content(kPoolSize);
  EXPECT_THAT(run_read(), HasErrorCode(ErrorCode::kOverloaded));
  EXPECT_TRUE(run_read() == content);
}

TEST_F(ReadMemoryTest, NewReadsDoNotOvertakeAWaitingOne) {
  const std::string content = insert_content(kPoolSize);
  for (FakeNode& node : nodes) node.delay = 7ms;
  permit_ = pool.try_acquire(kPoolSize);
  bool is_finished = false;
  TaskScope scope;
  scope.spawn([](Task<Result<std::string>> read, bool& flag) -> Task<> {
    flag = (co_await read).has_value();
  }(read_object(kKey), is_finished));
  simulator.run_for(100ms);
  // The memory becomes free just before the first blocks of the second read arrive.
  simulator.schedule_event(7ms, [this] { permit_.reset(); });
  EXPECT_TRUE(run_read() == content);
  EXPECT_TRUE(is_finished);
}

TEST_F(ReadMemoryTest, SlowDownloadNeedsNoReservationInAHealthyGroup) {
  const std::string content = insert_content(3 * kRowSize + 1001);
  const auto reader = open_slow_download();
  occupy_pool(1min);
  EXPECT_TRUE(run_task(read_to_end(*reader)) == content);
  EXPECT_LT(elapsed_time, 1s);
  permit_.reset();
}

TEST_F(ReadMemoryTest, SlowDownloadWaitsForMemoryToDecodeARow) {
  const std::string content = insert_content(3 * kRowSize + 1001);
  const auto reader = open_slow_download();
  nodes[3].kill_process();
  occupy_pool(1min);
  EXPECT_TRUE(run_task(read_to_end(*reader)) == content);
  EXPECT_GE(elapsed_time, 1min);
}

}  // namespace
}  // namespace dodeca
