#include "cluster/owner_window.h"
#include "fake_cluster.h"

namespace dodeca {
namespace {

// An owner with this many unanswered bytes misses the next requests.
constexpr std::size_t kMaxPendingBytes = 2 * OwnerWindow::kMaxWindow;
constexpr std::size_t kOverflowingSize = kDataSlotCount * kMaxPendingBytes + 4 * kRowSize;

class WriteTest : public testing::Test, public FakeCluster {
 protected:
  const WriteRecord& get_stored_record() {
    return *nodes[kSlotCount - 1].find_highest_version(kKey);
  }
  std::uint64_t count_committed_owners() {
    return sum_over_nodes(
        [](FakeNode& node) { return node.find_highest_version(kKey) != nullptr; });
  }
  std::uint64_t count_complete_owners() {
    return sum_over_nodes([&](FakeNode& node) { return node.has_pieces(get_stored_record()); });
  }
};

TEST_F(WriteTest, StoresObjectsOfEverySizeClass) {
  for (const std::size_t size : {0UL, 1UL, 7UL, 4097UL, kRowSize, kRowSize + 1, 2 * kRowSize,
                                 2 * kRowSize + 1, 9'000'001UL}) {
    for (const std::size_t chunk_size : {70'001UL, 20'000'000UL}) {
      const std::string content = draw_content(size);
      ASSERT_THAT(run_task(write_object(kKey, content, chunk_size)), Succeeds()) << size;
      EXPECT_TRUE(run_read() == content) << size;
    }
  }
}

TEST_F(WriteTest, ReportsARefusalRatherThanALaterFailedRetry) {
  nodes[0].error = nodes[1].error = Error{ErrorCode::kPermissionDenied, "the write is too old"};
  nodes[2].error = Error{ErrorCode::kUnavailable, "the node is starting"};
  const Status status = run_write("content");
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, testing::EndsWith("the write is too old"));
}

TEST_F(WriteTest, UsesTwoRoundsAndLetsStragglersFinish) {
  nodes[0].delay = nodes[1].delay = 300ms;
  ASSERT_THAT(run_write("content"), Succeeds());
  EXPECT_LT(elapsed_time, 20ms);
  simulator.run_for(1s);
  EXPECT_EQ(count_requests<PutWriteRequest>(), 2 * kSlotCount);
  EXPECT_EQ(count_requests<PutBlocksRequest>(), 0);
  EXPECT_EQ(count_committed_owners(), kSlotCount);
  EXPECT_EQ(count_complete_owners(), kSlotCount);
}

TEST_F(WriteTest, SendsTheSavedNoticeOnlyAfterAnOverwrite) {
  for (const bool is_overwrite : {false, true}) {
    ASSERT_THAT(run_write("content"), Succeeds());
    simulator.run_for(10ms);
    EXPECT_EQ(get_stored_record().is_saved, is_overwrite);
  }
}

TEST_F(WriteTest, DeletesWithATombstone) {
  ASSERT_THAT(run_write("content"), Succeeds());
  ASSERT_THAT(run_task(client->delete_object(kKey)), Succeeds());
  EXPECT_THAT(run_read(), HasErrorCode(ErrorCode::kNotFound));
  EXPECT_TRUE(get_stored_record().version->is_tombstone);
}

TEST_F(WriteTest, ChoosesATagAboveOneFromAnEpochThatItDoesNotKnow) {
  map.epoch = 50;
  const Tag tag = insert_version(kKey, {"old"}, make_slots(0, 3)).version->tag;
  ASSERT_THAT(run_write("new"), Succeeds());
  EXPECT_EQ(run_read(), "new");
  EXPECT_GT(get_stored_record().version->tag, tag);
}

TEST_F(WriteTest, SucceedsWithOneDeadAndOneFrozenOwner) {
  nodes[0].kill_process();
  nodes[1].process->pause();
  for (int index = 0; index < 100; ++index) {
    ASSERT_THAT(run_write(std::to_string(index)), Succeeds());
    EXPECT_LT(elapsed_time, 10ms);
    simulator.run_for(100ms);
  }
  nodes[0].start_process();
  nodes[1].process->resume();
  for (int index = 0; index < 3; ++index) {
    simulator.run_for(1s);
    ASSERT_THAT(run_write("last"), Succeeds());
  }
  simulator.run_for(10ms);
  EXPECT_EQ(count_complete_owners(), kSlotCount);
}

TEST_F(WriteTest, SendsNoCommitWithNineOwners) {
  for (int index = 0; index < 3; ++index) nodes[index].kill_process();
  EXPECT_THAT(run_write("content"), HasErrorCode(ErrorCode::kUnavailable));
  EXPECT_LT(elapsed_time, 1500ms);
  EXPECT_THAT(run_task(client->delete_object(kKey)), HasErrorCode(ErrorCode::kUnavailable));
  EXPECT_EQ(count_committed_owners(), 0);
}

TEST_F(WriteTest, FailsWithThreeFrozenOwners) {
  for (int index = 0; index < 3; ++index) nodes[index].process->pause();
  EXPECT_THAT(run_write("content"), HasErrorCode(ErrorCode::kUnavailable));
  EXPECT_LT(elapsed_time, 6s);
}

TEST_F(WriteTest, WaitsForARestart) {
  for (int index = 0; index < 3; ++index) nodes[index].kill_process();
  simulator.schedule_event(300ms, [&] { nodes[1].start_process(); });
  EXPECT_THAT(run_write("content"), Succeeds());
  EXPECT_EQ(run_read(), "content");
}

TEST_F(WriteTest, CountsAnOwnerOnlyOnceItIsSynced) {
  for (int index = 0; index < 3; ++index) nodes[index].is_synced = false;
  EXPECT_THAT(run_write("content"), HasErrorCode(ErrorCode::kUnavailable));
  EXPECT_EQ(count_committed_owners(), 0);
  simulator.schedule_event(4s, [&] { nodes[2].is_synced = true; });
  EXPECT_THAT(run_write("content"), Succeeds());
  EXPECT_LT(elapsed_time, 4200ms);
}

TEST_F(WriteTest, SendsToLeasedOwnersWithoutCountingThem) {
  map.nodes[0].lease = map.nodes[1].lease = Lease{};
  fence_groups();
  ASSERT_THAT(run_write("content"), Succeeds());
  simulator.run_for(10ms);
  EXPECT_EQ(count_complete_owners(), kSlotCount);
  nodes[2].kill_process();
  EXPECT_THAT(run_write("content"), HasErrorCode(ErrorCode::kUnavailable));
}

TEST_F(WriteTest, UsesAReachableOwnerThatIsMarkedDown) {
  for (int index = 0; index < 3; ++index) map.nodes[index].is_up = false;
  commit_map();
  simulator.run_for(10ms);
  EXPECT_THAT(run_write("content"), Succeeds());
}

TEST_F(WriteTest, SendsNoCommitWithoutAMonitorMajority) {
  ASSERT_THAT(run_task(connection->probe_majority(get_deadline(1s))), Succeeds());
  for (int index = 0; index < 3; ++index) monitors[index].process.pause();
  EXPECT_THAT(run_write("content"), HasErrorCode(ErrorCode::kNoMajority));
  EXPECT_THAT(run_task(client->delete_object(kKey)), HasErrorCode(ErrorCode::kNoMajority));
  EXPECT_EQ(count_committed_owners(), 0);
}

TEST_F(WriteTest, RequiresAnActivePlacement) {
  map.header.placement_state = PlacementState::kInitializing;
  commit_map();
  simulator.run_for(10ms);
  EXPECT_THAT(run_write("content"), HasErrorCode(ErrorCode::kUnavailable));
  EXPECT_THAT(run_read(), HasErrorCode(ErrorCode::kUnavailable));
  EXPECT_EQ(count_requests<PutWriteRequest>() + count_requests<ReadRequest>(), 0);
}

TEST_F(WriteTest, ReportsFullOwners) {
  for (int index = 0; index < 3; ++index) nodes[index].error = Error{ErrorCode::kNoSpace, "full"};
  for (const std::size_t size : {10UL, 30 * kRowSize}) {
    EXPECT_THAT(run_write(draw_content(size)), HasErrorCode(ErrorCode::kNoSpace));
    EXPECT_LT(elapsed_time, 100ms);
  }
}

TEST_F(WriteTest, RepeatsTheStageAndKeepsTheTagAfterAFencedCommit) {
  nodes[0].kill_process();
  nodes[1].kill_process();
  std::set<Tag> tags;
  int commit_count = 0;
  std::map<Epoch, int> stage_counts;
  for (FakeNode& node : nodes) {
    node.before_put_write = [&](const PutWriteRequest& request) {
      if (!request.record.version) {
        ++stage_counts[request.header.changed_epoch];
        return;
      }
      EXPECT_GE(stage_counts[request.header.changed_epoch], kWriteQuorum);
      tags.insert(request.record.version->tag);
      if (++commit_count != 5) return;
      map.groups[0].slots[2] = {.owner = NodeId{12}, .previous_holder = NodeId{2}};
      fence_groups();
    };
  }
  ASSERT_THAT(run_write("content"), Succeeds());
  EXPECT_EQ(stage_counts.size(), 2);
  EXPECT_EQ(tags.size(), 1);
  EXPECT_TRUE(nodes[12].has_pieces(get_stored_record()));
}

TEST_F(WriteTest, ResendsBlocksThatAnOwnerLostBeforeTheCommit) {
  nodes[0].kill_process();
  nodes[1].kill_process();
  nodes[2].before_put_write = [&](const PutWriteRequest&) { nodes[2].blobs.clear(); };
  ASSERT_THAT(run_write("content"), Succeeds());
  EXPECT_EQ(count_complete_owners(), kWriteQuorum);
}

TEST_F(WriteTest, AsksANewOwnerToRepairStreamedBlocks) {
  nodes[0].kill_process();
  nodes[1].kill_process();
  nodes[2].before_put_write = [&](const PutWriteRequest&) {
    if (std::exchange(map.groups[0].slots[2].owner, NodeId{12}) == NodeId{2}) fence_groups();
  };
  nodes[12].before_put_write = [&](const PutWriteRequest& request) {
    if (request.should_repair) nodes[12].blobs = nodes[2].blobs;
  };
  const std::string content = draw_content(9 * kRowSize);
  ASSERT_THAT(run_write(content), Succeeds());
  EXPECT_TRUE(run_read() == content);
}

TEST_F(WriteTest, DropsASlowOwnerFromALargeUpload) {
  nodes[0].delay = 400ms;
  ASSERT_THAT(run_write(draw_content(kOverflowingSize)), Succeeds());
  EXPECT_LT(elapsed_time, 200ms);
  simulator.run_for(1s);
  EXPECT_EQ(count_complete_owners(), kSlotCount - 1);
  EXPECT_LE(nodes[0].count_requests<PutBlocksRequest>() * 2 * kMaxBlockSize, kMaxPendingBytes);
}

TEST_F(WriteTest, KeepsTenCompleteOwnersWhenTheSlowOwnersAlternate) {
  const Buffer content(std::string(kOverflowingSize, 'x'));
  nodes[0].delay = nodes[1].delay = 300ms;
  simulator.run_for(1ms);
  const std::unique_ptr<ObjectWriter> writer = client->begin_write(kKey);
  ASSERT_THAT(run_task(writer->append(content)), Succeeds());
  simulator.run_for(1s);
  nodes[0].delay = nodes[1].delay = 0s;
  nodes[2].delay = 300ms;
  ASSERT_THAT(run_task(writer->append(content)), Succeeds());
  ASSERT_THAT(run_task(writer->commit({})), Succeeds());
  EXPECT_EQ(count_complete_owners(), kWriteQuorum);
}

TEST_F(WriteTest, SurvivesFencesOnOwnersThatAreSlowerThanTheRetryTimeout) {
  for (FakeNode& node : nodes) node.delay = 6s;
  for (const Duration time : {5s, 10s, 15s, 20s}) {
    simulator.schedule_event(time, [&] {
      fence_groups();
      commit_map();
    });
  }
  EXPECT_THAT(run_write("content"), Succeeds());
}

TEST_F(WriteTest, WaitsForOwnersThatAreUpAndOverloaded) {
  for (FakeNode& node : nodes) node.error = Error{ErrorCode::kOverloaded, "log queue is full"};
  simulator.schedule_event(20s, [&] {
    for (FakeNode& node : nodes) node.error.reset();
  });
  EXPECT_THAT(run_write(draw_content(3 * kRowSize)), Succeeds());
}

TEST_F(WriteTest, RetriesATimeoutOnDownOwnersOnlyAfterRecentProgress) {
  const auto set_delay = [this](Duration delay) {
    for (int index = 0; index < 3; ++index) nodes[index].delay = delay;
  };
  for (int index = 0; index < 3; ++index) map.nodes[index].is_up = false;
  commit_map();
  simulator.run_for(10ms);
  set_delay(1min);
  std::optional<Status> status;
  TaskScope scope;
  scope.spawn([](Task<Status> write, std::optional<Status>& result) -> Task<> {
    result = co_await write;
  }(write_object(kKey, draw_content(100)), status));
  simulator.run_for(8s);
  set_delay(0s);
  ASSERT_THAT(run_write("content"), Succeeds());
  simulator.run_for(8s);
  EXPECT_THAT(status, testing::Optional(Succeeds()));

  set_delay(1min);
  EXPECT_THAT(run_write("content"), HasErrorCode(ErrorCode::kUnavailable));
  EXPECT_LT(elapsed_time, 16s);
}

TEST_F(WriteTest, WaitsUpToAMinuteForOwnersThatAreMarkedDownDuringTheWrite) {
  const auto write_across_stall = [this](Duration stall_duration) {
    const auto set_up_state = [this](bool is_up) {
      for (int index = 0; index < 3; ++index) map.nodes[index].is_up = is_up;
      commit_map();
    };
    set_up_state(true);
    simulator.run_for(10ms);
    for (int index = 0; index < 3; ++index) nodes[index].delay = 5min;
    simulator.schedule_event(5s, [set_up_state] { set_up_state(false); });
    simulator.schedule_event(stall_duration, [this] {
      for (int index = 0; index < 3; ++index) nodes[index].delay = 0s;
    });
    return run_write("content");
  };
  EXPECT_THAT(write_across_stall(20s), Succeeds());
  EXPECT_THAT(write_across_stall(2min), HasErrorCode(ErrorCode::kUnavailable));
  EXPECT_LT(elapsed_time, 80s);
}

TEST_F(WriteTest, FailsIfOverloadedOwnersCompleteNothing) {
  for (FakeNode& node : nodes) node.error = Error{ErrorCode::kOverloaded, "log queue is full"};
  EXPECT_THAT(run_write("content"), HasErrorCode(ErrorCode::kOverloaded));
  EXPECT_LT(elapsed_time, 61s);
}

TEST_F(WriteTest, BoundsTheBytesInFlightAndLeavesNoVersionWhenAbandoned) {
  for (FakeNode& node : nodes) node.delay = 300ms;
  TaskScope scope;
  scope.spawn([](Task<Status> write) -> Task<> {
    EXPECT_THAT(co_await write, Succeeds());
  }(write_object(kKey, draw_content(40 * kRowSize))));
  simulator.run_for(200ms);
  EXPECT_EQ(nodes[0].count_requests<PutBlocksRequest>(), 4);
  scope.cancel_all();
  simulator.run_for(20s);
  EXPECT_THAT(run_read(), HasErrorCode(ErrorCode::kNotFound));
}

}  // namespace
}  // namespace dodeca
