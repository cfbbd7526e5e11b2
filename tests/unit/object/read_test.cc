#include "fake_cluster.h"

namespace dodeca {
namespace {

class ReadTest : public testing::Test, public FakeCluster {
 protected:
  // Opens the connections, and lets the hedge delay adapt.
  void warm_up() {
    const ObjectKey key{kBucket, "other"};
    ASSERT_THAT(run_task(write_object(key, "content")), Succeeds());
    for (int index = 0; index < 500; ++index) ASSERT_EQ(run_task(read_object(key)), "content");
    for (FakeNode& node : nodes) node.request_counts.clear(), node.sent_block_count = 0;
  }
  void corrupt_block(int slot, const WriteRecord& record, RowIndex row) {
    Buffer& data = nodes[slot].blobs[record.blobs[0].id][row].data;
    data = Buffer::copy_from(data.get_view());
    data.get_mutable_data()[0] ^= 1;
  }
  std::uint64_t count_sent_blocks() { return sum_over_nodes(&FakeNode::sent_block_count); }
};

TEST_F(ReadTest, AsksOnlyTheDataSlotsOfAHealthyGroup) {
  warm_up();
  insert_version(kKey, {"content"});
  EXPECT_EQ(run_read(), "content");
  for (int slot = 0; slot < kSlotCount; ++slot) {
    EXPECT_EQ(nodes[slot].count_requests<ReadRequest>(), slot < kDataSlotCount ? 1 : 0);
  }
  EXPECT_EQ(count_requests<GetBlocksRequest>() + count_requests<PutWriteRequest>(), 0);
}

TEST_F(ReadTest, ReturnsTheRecordWithoutBlocks) {
  EXPECT_THAT(run_task(client->get_record(kKey)), HasErrorCode(ErrorCode::kNotFound));
  const WriteRecord record = insert_version(kKey, {"content"});
  EXPECT_EQ(run_task(client->get_record(kKey)), record);
  EXPECT_EQ(count_sent_blocks(), 0);
}

TEST_F(ReadTest, ReturnsRandomRangesOfSeveralBlobsWithUpToFourDeadOwners) {
  const std::vector<std::string> parts = {draw_content(5 * kRowSize + 11), draw_content(3),
                                          draw_content(kRowSize), draw_content(2'500'000)};
  const std::string content = parts[0] + parts[1] + parts[2] + parts[3];
  insert_version(kKey, parts);
  Random& random = simulator.get_random();
  for (const int slot : {12, 0, 9, 5, 7}) {
    nodes[slot].kill_process();
    for (int index = 0; index < 20; ++index) {
      ByteRange range{random.draw_below(content.size() + 100'000),
                      random.draw_below(1ULL << random.draw_between(1, 23))};
      if (index == 0) range = {};
      if (index == 1) range.offset.reset();
      if (index == 2) range = {parts[0].size() - 1, 5};
      const ByteInterval expected = resolve_range(range, content.size());
      EXPECT_TRUE(run_read(range) == content.substr(expected.begin, expected.end - expected.begin))
          << "begin=" << expected.begin << " end=" << expected.end;
    }
  }
  nodes[1].kill_process();
  EXPECT_THAT(run_read(), HasErrorCode(ErrorCode::kUnavailable));
}

TEST_F(ReadTest, RoutesAroundADeadAndAFrozenOwnerUntilTheyReturn) {
  warm_up();
  insert_version(kKey, {"content"});
  nodes[0].kill_process();
  nodes[1].process->pause();
  for (int index = 0; index < 3000; ++index) {
    ASSERT_EQ(run_read(), "content");
    ASSERT_LT(elapsed_time, index < 10 ? 20ms : 2ms);
    simulator.run_for(10ms);
  }
  nodes[0].start_process();
  nodes[1].process->resume();
  for (int index = 0; index < 100; ++index) {
    ASSERT_EQ(run_read(), "content");
    simulator.run_for(10ms);
  }
  EXPECT_GT(nodes[0].count_requests<ReadRequest>(), 30);
  EXPECT_GT(nodes[1].count_requests<ReadRequest>(), 30);
}

TEST_F(ReadTest, LimitsHedgesWhenEveryOwnerIsSlow) {
  constexpr int kReadCount = 4000;
  insert_version(kKey, {"content"});
  for (FakeNode& node : nodes) node.delay = 40ms;
  int success_count = 0;
  for (int index = 0; index < kReadCount; ++index) {
    gateway.spawn([](Task<Result<std::string>> read, int& count) -> Task<> {
      const Result<std::string> content = co_await read;
      count += content == "content";
    }(read_object(kKey), success_count));
    simulator.run_for(1ms);
  }
  simulator.run_for(1s);
  EXPECT_EQ(success_count, kReadCount);
  EXPECT_LT(count_requests<ReadRequest>(), kReadCount * 9.3);
  RecordProperty("request_count", count_requests<ReadRequest>());
}

TEST_F(ReadTest, KeepsNoBlocksWhileItWaitsForUnreachableOwners) {
  const std::string content = draw_content(2 * kRowSize);
  insert_version(kKey, {content});
  for (int slot = kReadQuorum - 1; slot < kSlotCount; ++slot) nodes[slot].process->pause();
  ASSERT_THAT(run_read(), HasErrorCode(ErrorCode::kUnavailable));
  simulator.schedule_event(500ms, [&] { nodes[kReadQuorum - 1].process->resume(); });
  EXPECT_TRUE(run_read() == content);
  EXPECT_EQ(nodes[0].count_requests<GetBlocksRequest>(), 1);
}

TEST_F(ReadTest, NeedsEightSyncedOwners) {
  insert_version(kKey, {"old"});
  insert_version(kKey, {"new"}, make_slots(4, 12));
  for (int slot = 0; slot < 5; ++slot) nodes[slot].is_synced = false;
  EXPECT_THAT(run_read(), HasErrorCode(ErrorCode::kUnavailable));
  simulator.schedule_event(1s, [&] { nodes[4].is_synced = true; });
  EXPECT_EQ(run_read(), "new");
}

TEST_F(ReadTest, WritesBackAVersionOfACrashedWriter) {
  for (const std::size_t size : {100UL, 3 * kRowSize}) {
    const std::string content = draw_content(size);
    const WriteRecord record = insert_version(kKey, {content}, make_slots(3, 4));
    EXPECT_TRUE(run_read() == content);
    EXPECT_GE(count_holders(record.id), kReadQuorum);
  }
  const WriteRecord record = insert_version(kKey, {"content"}, make_slots(3, 4));
  EXPECT_EQ(run_task(client->get_record(kKey)), record);
  EXPECT_GE(count_holders(record.id), kReadQuorum);

  const WriteRecord tombstone = insert_version(kKey, {}, make_slots(3, 4));
  EXPECT_THAT(run_read(), HasErrorCode(ErrorCode::kNotFound));
  EXPECT_GE(count_holders(tombstone.id), kReadQuorum);
}

TEST_F(ReadTest, FailsIfTheWriteBackReachesOnlySevenOwners) {
  insert_version(kKey, {"content"}, make_slots(0, 1));
  for (int slot = 7; slot < kSlotCount; ++slot) {
    nodes[slot].before_put_write = [this, slot](auto&) { nodes[slot].is_synced = false; };
  }
  EXPECT_THAT(run_read(), HasErrorCode(ErrorCode::kUnavailable));
}

TEST_F(ReadTest, RestartsAfterAFencedWriteBack) {
  insert_version(kKey, {"old"}, make_slots(0, 1));
  for (FakeNode& node : nodes) {
    node.before_put_write = [&](const PutWriteRequest& request) {
      EXPECT_EQ(request.header.changed_epoch, 1);
      if (map.epoch > 1) return;
      fence_groups();
      insert_version(kKey, {"new"});
    };
  }
  EXPECT_EQ(run_read(), "new");
}

TEST_F(ReadTest, NeitherFallsBackNorWritesBackWithSevenPieces) {
  insert_version(kKey, {"old"});
  const WriteRecord record = insert_version(kKey, {"new"}, make_slots(0, 2));
  for (int slot = 7; slot < kSlotCount; ++slot) nodes[slot].blobs.erase(record.blobs[0].id);
  EXPECT_THAT(run_read(), HasErrorCode(ErrorCode::kUnavailable));
  EXPECT_THAT(run_task(client->get_record(kKey)), HasErrorCode(ErrorCode::kUnavailable));
  EXPECT_EQ(count_requests<PutWriteRequest>(), 0);
}

TEST_F(ReadTest, RejectsCorruptAndForeignBlocks) {
  const WriteRecord old_record = insert_version(kKey, {draw_content(8000)});
  const std::string content = draw_content(8000);
  const WriteRecord record = insert_version(kKey, {content});
  const BlobId blob = record.blobs[0].id;
  corrupt_block(0, record, 0);
  nodes[1].blobs[blob] = nodes[1].blobs[old_record.blobs[0].id];
  nodes[2].blobs[blob] = nodes[3].blobs[blob];
  nodes[8].blobs[blob][0] = encode_row(blob, 0, Buffer(draw_content(4000)))[8];
  EXPECT_EQ(run_read(), content);
  corrupt_block(9, record, 0);
  EXPECT_THAT(run_read(), HasErrorCode(ErrorCode::kUnavailable));
}

TEST_F(ReadTest, DecodesWhenEveryOwnerHasCorruptRows) {
  const std::string content = draw_content(12 * kRowSize);
  const WriteRecord record = insert_version(kKey, {content});
  for (RowIndex row = 0; row < 12; ++row) {
    for (int index = 0; index < 4; ++index)
      corrupt_block((4 * row + index) % kSlotCount, record, row);
  }
  EXPECT_TRUE(run_read() == content);
  corrupt_block(0, record, 11);
  EXPECT_THAT(run_read(), HasErrorCode(ErrorCode::kUnavailable));
}

TEST_F(ReadTest, SpendsOneExtraRoundTripOnOwnersWithoutPieces) {
  warm_up();
  simulator.get_network().get_options().latency = {500us, 500us};
  const std::string content = draw_content(8000);
  insert_version(kKey, {content});
  for (const int slot : {0, 8, 9, 10}) nodes[slot].blobs.clear();
  EXPECT_EQ(run_read(), content);
  EXPECT_LT(elapsed_time, 2500us);
}

TEST_F(ReadTest, PrefersAvailableOwners) {
  map.nodes[0].incomplete_groups = {GroupId{0}};
  map.nodes[1].is_up = false;
  commit_map();
  warm_up();
  insert_version(kKey, {"content"});
  EXPECT_EQ(run_read(), "content");
  EXPECT_EQ(nodes[0].count_requests<ReadRequest>() + nodes[1].count_requests<ReadRequest>(), 0);
}

TEST_F(ReadTest, FetchesBlocksFromAPreviousHolder) {
  const std::string content = draw_content(5 * kRowSize);
  nodes[12].merge_record(insert_version(kKey, {content}));
  map.groups[0].slots[2] = {.owner = NodeId{12}, .previous_holder = NodeId{2}};
  fence_groups();
  for (int slot = 8; slot < kSlotCount; ++slot) nodes[slot].kill_process();
  EXPECT_TRUE(run_read() == content);
}

TEST_F(ReadTest, RestartsIfTheChosenVersionIsFreed) {
  const WriteRecord record = insert_version(kKey, {"old content"}, make_slots(0, 4));
  for (FakeNode& node : nodes) {
    node.before_get_blocks = [&](const GetBlocksRequest&) {
      if (inserted_count == 1) insert_version(kKey, {"new"});
      node.blobs.erase(record.blobs[0].id);
    };
  }
  EXPECT_EQ(run_read(), "new");
}

TEST_F(ReadTest, RestartsIfTheChosenVersionIsFreedDuringASlowAttempt) {
  const WriteRecord record = insert_version(kKey, {"old content"}, make_slots(0, 4));
  for (FakeNode& node : nodes) {
    node.delay = 3s;
    node.before_get_blocks = [&](const GetBlocksRequest&) {
      if (inserted_count == 1) insert_version(kKey, {"new"});
      node.blobs.erase(record.blobs[0].id);
    };
  }
  EXPECT_EQ(run_read(), "new");
}

TEST_F(ReadTest, FetchesOnlyTheBlocksOfARangeAfterTheFirstRows) {
  warm_up();
  const std::string content = draw_content(8 * kRowSize);
  insert_version(kKey, {content});
  const std::size_t length = 4 * kRowSize + 100;
  EXPECT_TRUE(run_read({0, length}) == content.substr(0, length));
  EXPECT_EQ(count_sent_blocks(), 4 * kDataSlotCount + 1);
}

TEST_F(ReadTest, ReadsTwoRowsAheadOfASlowCallerAndSurvivesAFreezeInMidStream) {
  warm_up();
  const std::string content = draw_content(64 * kRowSize);
  insert_version(kKey, {content});
  const auto reader = run_task(client->open_object(kKey, {})).value();
  std::size_t offset = 0;
  while (offset < 24 * kRowSize) {
    const std::size_t expected_read_ahead = offset == 0 ? 0 : 2 * kRowSize;
    offset += get_total_size(run_task(reader->read_next()).value());
    simulator.run_for(50ms);
    EXPECT_EQ(count_sent_blocks() * kMaxBlockSize, offset + expected_read_ahead);
  }
  nodes[3].process->pause();
  EXPECT_TRUE(run_task(read_to_end(*reader)) == content.substr(offset));
  EXPECT_LT(elapsed_time, 250ms);
}

TEST_F(ReadTest, ReadAheadGrowsForAFastCallerAndShrinksForASlowOne) {
  warm_up();
  insert_version(kKey, {draw_content(128 * kRowSize)});
  const auto reader = run_task(client->open_object(kKey, {})).value();
  std::size_t offset = 0;
  // Returns the bytes that the nodes have sent beyond those consumed.
  const auto consume_until = [&](std::size_t end_offset, Duration delay) {
    while (offset < end_offset) {
      offset += get_total_size(run_task(reader->read_next()).value());
      if (delay > 0s) simulator.run_for(delay);
    }
    simulator.run_for(50ms);
    return count_sent_blocks() * kMaxBlockSize - offset;
  };
  EXPECT_LE(consume_until(8 * kRowSize, 0s), 8 * kRowSize);
  const std::size_t peak_read_ahead = consume_until(56 * kRowSize, 0s);
  EXPECT_GT(peak_read_ahead, 12 * kRowSize);
  EXPECT_LE(peak_read_ahead, 16 * kRowSize);
  EXPECT_EQ(consume_until(120 * kRowSize, 50ms), 2 * kRowSize);
}

TEST_F(ReadTest, BuffersNoMoreThanALimitThatChangesAtRandom) {
  const std::vector<std::string> parts{draw_content(20 * kRowSize + 5), draw_content(99'999)};
  const std::string content = parts[0] + parts[1];
  insert_version(kKey, parts);
  Random& random = simulator.get_random();
  for (int read_count = 0; read_count < 20; ++read_count) {
    if (read_count == 10) nodes[2].kill_process();
    std::size_t offset = random.draw_below(content.size());
    const auto reader = run_task(client->open_object(kKey, {offset})).value();
    for (std::uint64_t bound = 0; offset < content.size();) {
      const std::uint64_t limit = kMaxBlockSize << random.draw_below(read_count % 7 + 1);
      const std::uint64_t previous_bound =
          std::exchange(bound, reader->limit_buffered_bytes(limit));
      EXPECT_LE(bound, std::max(limit, previous_bound));
      const Buffer bytes = join_buffers(run_task(reader->read_next()).value());
      ASSERT_TRUE(!bytes.empty() && bytes.get_view() == content.substr(offset, bytes.size()));
      EXPECT_LE(bytes.size(), bound);
      offset += bytes.size();
    }
  }
}

TEST_F(ReadTest, FetchesOneBlockAtATimeUnderTheSmallestLimit) {
  warm_up();
  insert_version(kKey, {draw_content(4 * kRowSize)});
  const auto reader = run_task(client->open_object(kKey, {})).value();
  reader->limit_buffered_bytes(kMaxBlockSize);
  for (std::size_t block_count = 0; block_count < 4UL * kDataSlotCount; ++block_count) {
    EXPECT_EQ(get_total_size(run_task(reader->read_next()).value()), kMaxBlockSize);
    simulator.run_for(50ms);
    EXPECT_EQ(count_sent_blocks(), 2UL * kDataSlotCount + block_count);
  }
}

TEST_F(ReadTest, RenewsTheRetentionOfUnreadBlobsWhileTheReaderLives) {
  const WriteRecord record = insert_version(kKey, {draw_content(3 * kRowSize), "second part"});
  std::map<BlobId, int> renewal_counts;
  nodes[11].before_get_blocks = [&](const GetBlocksRequest& request) {
    ++renewal_counts[request.blob];
  };
  auto reader = run_task(client->open_object(kKey, {})).value();
  simulator.run_for(2 * kBlobRetention);
  for (const BlobReference& blob : record.blobs) EXPECT_GE(renewal_counts[blob.id], 4);
  reader.reset();
  simulator.run_for(1s);
  renewal_counts.clear();
  simulator.run_for(2 * kBlobRetention);
  EXPECT_THAT(renewal_counts, testing::IsEmpty());
}

TEST_F(ReadTest, ReadersOfOneVersionShareItsRenewalAndItsRestoration) {
  insert_version(kKey, {draw_content(3 * kRowSize), "second", "third", "fourth"});
  std::vector<std::unique_ptr<ObjectReader>> readers(50);
  for (auto& reader : readers) reader = run_task(client->open_object(kKey, {})).value();
  insert_version(kKey, {"new"});
  simulator.run_for(1s);
  FakeNode& node = nodes[11];
  node.request_counts.clear();
  simulator.run_for(kBlobRetention);
  EXPECT_EQ(node.count_requests<GetBlocksRequest>(), 4 * 4);

  node.blobs.clear();
  map.nodes[11].boot_id = BootId{77};
  commit_map();
  simulator.run_for(5s);
  EXPECT_EQ(node.count_requests<PutBlocksRequest>(), 4);
}

}  // namespace
}  // namespace dodeca
