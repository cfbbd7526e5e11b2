#include "fake_cluster.h"
#include "object/cache/version_validator.h"

namespace dodeca {
namespace {

class CachedReadTest : public testing::Test, public FakeCluster {
 protected:
  CachedReadTest() {
    client = &gateway.adopt_object(ObjectClient::create(*connection, {.cache = cache_}));
  }

  void reset_counts() {
    simulator.run_for(10ms);
    for (FakeNode& node : nodes) node.request_counts.clear();
  }
  WriteRecord cache_version(const std::string& content, const ObjectKey& key = kKey) {
    const WriteRecord record = insert_version(key, {content});
    EXPECT_TRUE(run_task(read_object(key)) == content);
    reset_counts();
    return record;
  }
  std::uint64_t count_data_requests() {
    return count_requests<ReadRequest>() + count_requests<GetBlocksRequest>();
  }
  // Leaves a version as a read that returned it may: staged on 10 owners, and committed on 8.
  void insert_minimal_version(const ObjectKey& key, int first_slot) {
    const WriteRecord record = insert_version(key, {"new"}, {});
    WriteRecord staged_record = record;
    staged_record.version.reset();
    for (int offset = 0; offset < kWriteQuorum; ++offset) {
      nodes[(first_slot + offset) % kSlotCount].merge_record(offset < kReadQuorum ? record
                                                                                  : staged_record);
    }
  }

  std::shared_ptr<ObjectCache> cache_ = std::make_shared<ObjectCache>(16 << 20);
};

TEST_F(CachedReadTest, HitsAskAllOwnersEquallyAndOnlyForTags) {
  const WriteRecord record = cache_version("content");
  for (int index = 0; index < 4; ++index) {
    EXPECT_EQ(run_read(), "content");
    EXPECT_EQ(run_read({2, 3}), "nte");
    EXPECT_EQ(run_task(client->get_record(kKey)), record);
  }
  EXPECT_EQ(count_data_requests(), 0);
  for (int slot = 0; slot < kSlotCount; ++slot) {
    EXPECT_EQ(nodes[slot].count_requests<GetTagRequest>(), kValidationQuorum);
  }
}

TEST_F(CachedReadTest, FindsAVersionOnAnyEightOwners) {
  for (int index = 0; index < 100; ++index) {
    const ObjectKey key{kBucket, std::to_string(index)};
    cache_version("old", key);
    insert_minimal_version(key, simulator.get_random().draw_below(kSlotCount));
    ASSERT_EQ(run_task(read_object(key)), "new") << index;
  }
}

TEST_F(CachedReadTest, FindsATombstoneAndItsCollection) {
  cache_version("content");
  insert_version(kKey, {});
  EXPECT_THAT(run_read(), HasErrorCode(ErrorCode::kNotFound));
  cache_version("content", {kBucket, "other"});
  for (FakeNode& node : nodes) node.records.clear();
  EXPECT_THAT(run_task(read_object({kBucket, "other"})), HasErrorCode(ErrorCode::kNotFound));
}

TEST_F(CachedReadTest, IgnoresUnsyncedOwners) {
  cache_version("old");
  insert_version(kKey, {"new"}, make_slots(10, 12));
  for (int slot = 0; slot < 10; ++slot) nodes[slot].is_synced = false;
  EXPECT_THAT(run_read(), HasErrorCode(ErrorCode::kUnavailable));
}

TEST_F(CachedReadTest, HitsSurviveFrozenOwnersAndANewMap) {
  cache_version("content");
  for (const int slot : {0, 4, 5, 11}) nodes[slot].process->pause();
  for (int index = 0; index < 50; ++index) {
    if (index == 20) fence_groups();
    ASSERT_EQ(run_read(), "content");
    ASSERT_LT(elapsed_time, 60ms);
  }
  EXPECT_EQ(count_data_requests(), 0);
}

// The other 7 suffice to sync new owners, which then accept writes.
TEST_F(CachedReadTest, FiveOwnersDoNotSufficeWithoutTheMonitors) {
  cache_version("content");
  for (FakeMonitor& monitor : monitors) monitor.process.pause();
  for (int slot = 6; slot < kSlotCount; ++slot) nodes[slot].kill_process();
  EXPECT_EQ(run_read(), "content");
  nodes[5].kill_process();
  EXPECT_THAT(run_read(), HasErrorCode(ErrorCode::kUnavailable));
}

TEST_F(CachedReadTest, StagedWriteDoesNotPreventAHit) {
  cache_version("content");
  for (FakeNode& node : nodes) node.merge_record({.id = {99, 0}, .key = kKey});
  EXPECT_EQ(run_read(), "content");
  EXPECT_EQ(count_requests<GetTagRequest>(), kValidationQuorum);
  EXPECT_EQ(count_data_requests(), 0);
}

TEST_F(CachedReadTest, DeletesAndEmptyWritesStageARecord) {
  std::vector<WriteState> states;
  nodes[0].before_put_write = [&](const PutWriteRequest& request) {
    if (!request.record.is_saved) states.push_back(request.record.get_state());
  };
  ASSERT_THAT(run_write(""), Succeeds());
  ASSERT_THAT(run_task(client->delete_object(kKey)), Succeeds());
  reset_counts();
  EXPECT_THAT(states, testing::ElementsAre(WriteState::kStaged, WriteState::kCommitted,
                                           WriteState::kStaged, WriteState::kCommitted));
}

TEST_F(CachedReadTest, StopsValidatingAKeyWhileItChanges) {
  for (int index = 0; index < 3; ++index) cache_version(std::to_string(index));
  for (int index = 0; index < 20; ++index) {
    insert_version(kKey, {"changing"});
    ASSERT_EQ(run_read(), "changing");
  }
  EXPECT_EQ(count_requests<GetTagRequest>(), 0);
  for (int index = 0; index < 10; ++index) ASSERT_EQ(run_read(), "changing");
  reset_counts();
  EXPECT_EQ(run_read(), "changing");
  EXPECT_EQ(count_data_requests(), 0);
}

TEST_F(CachedReadTest, SmallWritesFillFreeSpaceAndEvictNothing) {
  cache_version("read", {kBucket, "read"});
  ASSERT_THAT(run_write("written"), Succeeds());
  const std::string content = draw_content(60'000);
  for (int index = 0; index < 400; ++index) {
    const auto writer = client->begin_write({kBucket, std::to_string(index)});
    ASSERT_THAT(run_task(writer->append(Buffer(content))), Succeeds());
    ASSERT_THAT(run_task(writer->commit({})), Succeeds());
  }
  EXPECT_GT(cache_->get_used_bytes(), 12 << 20);
  reset_counts();
  EXPECT_EQ(run_read(), "written");
  EXPECT_EQ(run_task(read_object({kBucket, "read"})), "read");
  EXPECT_EQ(count_data_requests(), 0);
  EXPECT_TRUE(run_task(read_object({kBucket, "399"})) == content);
  EXPECT_GT(count_data_requests(), 0);
}

TEST_F(CachedReadTest, KeyThatIsCachedDuringItsOverwriteGetsNoPartialRow) {
  const std::string refused_prefix = draw_content(100'000);
  const auto writer = client->begin_write(kKey);
  ASSERT_THAT(run_task(writer->append(Buffer(refused_prefix))), Succeeds());
  cache_version("old");
  ASSERT_THAT(run_task(writer->append(Buffer("suffix"))), Succeeds());
  ASSERT_THAT(run_task(writer->commit({})), Succeeds());
  EXPECT_TRUE(run_read() == refused_prefix + "suffix");
}

// The write's commit is on 8 owners and waits for the others, so every validation finds it.
TEST_F(CachedReadTest, ReadWaitsForARunningWriteOfItsGateway) {
  for (const bool does_write_succeed : {true, false}) {
    const ObjectKey key{kBucket, does_write_succeed ? "saved" : "stalled"};
    const WriteRecord old_record = cache_version("old", key);
    for (int slot = kReadQuorum; slot < kSlotCount; ++slot) {
      nodes[slot].delay = does_write_succeed ? 30ms : 400ms;
    }
    const auto writer = client->begin_write(key);
    ASSERT_THAT(run_task(writer->append(Buffer("new"))), Succeeds());
    gateway.spawn([](Task<Status> commit) -> Task<> {
      const Status status = co_await commit;
      EXPECT_THAT(status, Succeeds());
    }(writer->commit({})));
    while (nodes[0].find_highest_version(key)->id == old_record.id) simulator.run_for(1ms);
    simulator.run_for(2ms);
    EXPECT_EQ(run_task(read_object(key)), "new");
    EXPECT_LT(elapsed_time, 200ms);
    EXPECT_EQ(count_data_requests() == 0, does_write_succeed);
    simulator.run_for(1s);
    for (FakeNode& node : nodes) node.delay = {};
  }
}

TEST_F(CachedReadTest, OnlyASuccessfulOverwriteOfACachedKeyCachesALargerObject) {
  const std::string first_content = draw_content(70'000);
  ASSERT_THAT(run_write(first_content), Succeeds());
  EXPECT_EQ(cache_->get_used_bytes(), 0);
  ASSERT_TRUE(run_read() == first_content);
  for (const std::size_t size : {0UL, 250'000UL, kRowSize, kRowSize + 1}) {
    const std::string content = draw_content(size);
    ASSERT_THAT(run_write(content), Succeeds());
    reset_counts();
    EXPECT_TRUE(run_read() == content);
    EXPECT_EQ(count_data_requests() == 0, size <= kRowSize) << size;
  }
  ASSERT_THAT(run_write("saved"), Succeeds());
  for (int slot = 0; slot < 3; ++slot) nodes[slot].kill_process();
  ASSERT_THAT(run_write("refused"), HasErrorCode(ErrorCode::kUnavailable));
  EXPECT_EQ(run_read(), "saved");
}

TEST_F(CachedReadTest, CachesALargeObjectOnlyWhenItIsReadAgain) {
  const std::string content = draw_content(6 * kRowSize + 5);
  cache_version(content);
  EXPECT_LT(cache_->get_used_bytes(), 4096);
  for (int index = 0; index < 4; ++index) ASSERT_TRUE(run_read() == content);
  EXPECT_GT(cache_->get_used_bytes(), content.size() / 2);
  reset_counts();
  EXPECT_TRUE(run_read() == content);
  EXPECT_LT(count_data_requests(), 3 * kReadQuorum);
}

TEST_F(CachedReadTest, ReturnsRandomRangesOfSeveralBlobsWithDeadOwners) {
  const std::vector<std::string> parts = {draw_content(5 * kRowSize + 11), draw_content(3),
                                          draw_content(kRowSize + 9)};
  const std::string content = parts[0] + parts[1] + parts[2];
  insert_version(kKey, parts);
  for (const int slot : {1, 6}) nodes[slot].kill_process();
  Random& random = simulator.get_random();
  for (int index = 0; index < 200; ++index) {
    const ByteRange range{random.draw_below(content.size()),
                          random.draw_below(1ULL << random.draw_between(1, 22))};
    ASSERT_TRUE(run_read(range) == content.substr(*range.offset, range.length)) << index;
  }
  EXPECT_GT(count_requests<GetTagRequest>(), 100 * kValidationQuorum);
}

}  // namespace
}  // namespace dodeca
