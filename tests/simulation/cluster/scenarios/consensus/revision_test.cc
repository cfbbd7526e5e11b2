#include <gtest/gtest.h>

#include "simulation/cluster/checkers/garbage_checker.h"
#include "simulation/cluster/harness/checked_cluster.h"
#include "simulation/cluster/harness/scripted_cluster.h"

namespace dodeca {
namespace {

// The object may be deleted concurrently.
void expect_success_or_absence(const Result<ObjectAttributes>& result) {
  EXPECT_TRUE(result || has_error_code(result, ErrorCode::kNotFound)) << result.error().message;
}

Task<> repeat_attributes(ObjectClient& client, WriteRecord base) {
  const auto update = [](ObjectAttributes&) { return true; };
  expect_success_or_absence(
      co_await client.revise_version(std::move(base), RevisionKind::kMetadata, update));
}

Task<> change_tags(ObjectClient& client, WriteRecord base, int& finished_count) {
  const auto update = [](ObjectAttributes& attributes) {
    attributes.metadata["label"] = "changed";
    return true;
  };
  expect_success_or_absence(
      co_await client.revise_version(std::move(base), RevisionKind::kTags, update));
  ++finished_count;
}

Task<> record_tag_change(ObjectClient& client, WriteRecord base,
                         std::optional<Result<ObjectAttributes>>& result) {
  const auto update = [](ObjectAttributes&) { return true; };
  result = co_await client.revise_version(std::move(base), RevisionKind::kTags, update);
}

// The parameter is the size of the object. An empty one has no blob whose loss stops a revision.
class RevisionTest : public testing::TestWithParam<std::size_t> {
 protected:
  void SetUp() override { run_operation(OperationKind::kPut); }
  void TearDown() override {
    cluster_.check_final_state();
    EXPECT_EQ(cluster_.report.violation, "");
  }

  void run_operation(OperationKind kind) {
    ASSERT_TRUE(cluster_.run_operation({kind, &gateway_, 0, GetParam()}));
  }
  Result<WriteRecord> read_record() {
    return cluster_.simulator.run_task(*gateway_.process,
                                       gateway_.client->get_record(cluster_.workload.get_key(0)));
  }
  void revise_label(const WriteRecord& base, RevisionKind kind, const std::string& label) {
    const auto update = [&](ObjectAttributes& attributes) {
      attributes.metadata["label"] = label;
      attributes.metadata["history"] += label;
      return true;
    };
    const Result<ObjectAttributes> status = cluster_.simulator.run_task(
        *gateway_.process, gateway_.client->revise_version(base, kind, update));
    ASSERT_TRUE(status) << status.error().message;
  }
  std::string read_label() { return read_record().value().version->attributes.metadata["label"]; }
  void wait_for_collection() {
    cluster_.simulator.run_for(5s);
    ASSERT_TRUE(cluster_.wait_until([&] { return check_no_garbage(cluster_).has_value(); }, 90s));
  }

  CheckedCluster cluster_{1, {.settings = {{"max_write_duration", "3s"}}}};
  Machine& gateway_ = *cluster_.get_gateways()[0];
};

TEST_P(RevisionTest, SuccessiveRevisionsKeepTheContent) {
  using enum RevisionKind;
  int index = 0;
  for (const RevisionKind kind : {kTags, kTags, kMetadata, kTags, kMetadata, kMetadata}) {
    revise_label(read_record().value(), kind, std::to_string(++index));
    EXPECT_EQ(read_label(), std::to_string(index));
  }
  wait_for_collection();
  run_operation(OperationKind::kGet);
}

TEST_P(RevisionTest, RevisionsOfOneBaseDoNotUndoEachOther) {
  const WriteRecord base = read_record().value();
  revise_label(base, RevisionKind::kTags, "1");
  revise_label(base, RevisionKind::kMetadata, "2");
  revise_label(base, RevisionKind::kTags, "3");
  EXPECT_EQ(read_record().value().version->attributes.metadata["history"], "123");
}

TEST_P(RevisionTest, FollowsAnOverwriteOfItsBase) {
  const WriteRecord base = read_record().value();
  run_operation(OperationKind::kPut);
  const WriteRecord overwrite = read_record().value();
  revise_label(base, RevisionKind::kMetadata, "late");
  EXPECT_EQ(read_record().value().blobs, overwrite.blobs);
  EXPECT_EQ(read_record().value().version->attributes.etag, overwrite.version->attributes.etag);
  EXPECT_EQ(read_label(), "late");
}

TEST_P(RevisionTest, DoesNotReviveAKeyWhoseTombstoneWasCollected) {
  const WriteRecord base = read_record().value();
  run_operation(OperationKind::kDelete);
  wait_for_collection();
  const auto update = [](ObjectAttributes&) { return true; };
  EXPECT_TRUE(has_error_code(
      cluster_.simulator.run_task(
          *gateway_.process, gateway_.client->revise_version(base, RevisionKind::kTags, update)),
      ErrorCode::kNotFound));
  EXPECT_TRUE(has_error_code(read_record(), ErrorCode::kNotFound));
}

TEST_P(RevisionTest, OverlappingDeletionFreesThePieces) {
  for (Duration delay = -3ms; delay <= 5ms; delay += 250us) {
    const WriteRecord base = read_record().value();
    const auto start_deletion = [&] {
      cluster_.workload.start_operation({OperationKind::kDelete, &gateway_});
    };
    if (delay < 0ms) start_deletion();
    cluster_.simulator.run_for(std::max<Duration>(-delay, 0ms));
    gateway_.process->spawn(repeat_attributes(*gateway_.client, base));
    cluster_.simulator.run_for(std::max<Duration>(delay, 0ms));
    if (delay >= 0ms) start_deletion();
    cluster_.simulator.run_for(200ms);
    const GroupId group = get_group_of_key(cluster_.get_map(), base.key);
    for (const Machine* node : cluster_.get_nodes())
      ASSERT_EQ(node->node->get_store().find_shard(group)->piece_bytes, 0) << delay.count();
    run_operation(OperationKind::kPut);
  }
}

TEST_P(RevisionTest, ConditionSeesTheDateOfItsBaseDuringADeletion) {
  for (Duration delay = 0ms; delay <= 5ms; delay += 250us) {
    const WriteRecord base = read_record().value();
    const auto is_unmodified = [&](ObjectAttributes& attributes) {
      return attributes.modification_time == base.version->attributes.modification_time;
    };
    cluster_.workload.start_operation({OperationKind::kDelete, &gateway_});
    cluster_.simulator.run_for(delay);
    expect_success_or_absence(cluster_.simulator.run_task(
        *gateway_.process,
        gateway_.client->revise_version(base, RevisionKind::kMetadata, is_unmodified)));
    cluster_.simulator.run_for(200ms);
    run_operation(OperationKind::kPut);
  }
}

TEST_P(RevisionTest, EachConcurrentTagChangeHasItsOwnRevision) {
  constexpr int kWriterCount = 24;
  const WriteRecord base = read_record().value();
  int finished_count = 0;
  for (int index = 0; index < kWriterCount; ++index)
    gateway_.process->spawn(change_tags(*gateway_.client, base, finished_count));
  ASSERT_TRUE(cluster_.wait_until([&] { return finished_count == kWriterCount; }, 30s));
  EXPECT_EQ(read_label(), "changed");
  EXPECT_EQ(read_record().value().version->tag.revisions.back().counter, kWriterCount);
}

INSTANTIATE_TEST_SUITE_P(Sizes, RevisionTest, testing::Values(0, 4000, 3 * kRowSize));

TEST(InterruptedRevisionTest, DeletionFreesThePiecesAfterACrashAtAnyStep) {
  ScriptedCluster cluster({.group_count = 1});
  Machine& gateway = *cluster.get_gateways()[1];
  constexpr int kWriterCount = 3;
  int finished_count = 0;
  for (Duration delay = 500us; finished_count < kWriterCount; delay += 500us) {
    const std::string name = std::to_string(delay.count());
    ASSERT_TRUE(cluster.put_object(name, 4000));
    const Result<WriteRecord> base = cluster.simulator.run_task(
        *gateway.process, gateway.client->get_record(cluster.make_key(name)));
    finished_count = 0;
    for (int index = 0; index < kWriterCount; ++index)
      gateway.process->spawn(change_tags(*gateway.client, base.value(), finished_count));
    cluster.simulator.run_for(delay);
    cluster.crash_machine(gateway, CrashMode::kKill);
    cluster.start_machine(gateway);
    cluster.simulator.run_for(100ms);

    ASSERT_TRUE(cluster.delete_object(name));
    cluster.simulator.run_for(5s);
    for (const Machine* node : cluster.get_nodes())
      ASSERT_EQ(node->node->get_store().find_shard(GroupId{0})->piece_bytes, 0) << name;
  }
}

TEST(InterruptedRevisionTest, DeletionFreesThePiecesAfterAPauseAtAnyStepAndAFence) {
  ScriptedCluster cluster({.group_count = 1});
  Machine& gateway = *cluster.get_gateways()[1];
  bool has_finished = false;
  for (Duration delay = 1ms; !has_finished; delay += 1ms) {
    const std::string name = std::to_string(delay.count());
    ASSERT_TRUE(cluster.put_object(name, 4000));
    const Result<WriteRecord> base = cluster.simulator.run_task(
        *gateway.process, gateway.client->get_record(cluster.make_key(name)));
    int finished_count = 0;
    gateway.process->spawn(change_tags(*gateway.client, base.value(), finished_count));
    cluster.simulator.run_for(delay);
    has_finished = finished_count > 0;
    cluster.set_paused(gateway, true);
    cluster.simulator.run_for(10ms);
    ASSERT_TRUE(cluster.delete_object(name));
    cluster.simulator.run_for(200ms);
    // The start of an owner fences its group.
    cluster.crash_machine(*cluster.get_nodes()[0], CrashMode::kKill);
    cluster.start_machine(*cluster.get_nodes()[0]);
    cluster.simulator.run_for(1s);

    cluster.set_paused(gateway, false);
    ASSERT_TRUE(cluster.wait_until([&] { return finished_count > 0; }, 30s));
    cluster.simulator.run_for(10s);
    for (const Machine* node : cluster.get_nodes())
      ASSERT_EQ(node->node->get_store().find_shard(GroupId{0})->piece_bytes, 0) << name;
  }
}

TEST(InterruptedRevisionTest, SucceedsOnTenOwnersAfterALongPauseAtAnyStep) {
  ScriptedCluster cluster({.group_count = 1});
  Machine& gateway = *cluster.get_gateways()[1];
  ASSERT_TRUE(cluster.put_object("key", 4000));
  for (Machine* node : std::span(cluster.get_nodes()).first(2))
    cluster.crash_machine(*node, CrashMode::kKill);
  bool has_finished = false;
  for (Duration delay = 100us; !has_finished; delay += 700us) {
    const Result<WriteRecord> base = cluster.simulator.run_task(
        *gateway.process, gateway.client->get_record(cluster.make_key("key")));
    std::optional<Result<ObjectAttributes>> result;
    gateway.process->spawn(record_tag_change(*gateway.client, base.value(), result));
    cluster.simulator.run_for(delay);
    has_finished = result.has_value();
    cluster.set_paused(gateway, true);
    cluster.simulator.run_for(12s);
    cluster.set_paused(gateway, false);
    ASSERT_TRUE(cluster.wait_until([&] { return result.has_value(); }, 30s));
    EXPECT_TRUE(*result) << delay.count() << ": " << result->error().message;
  }
}

// The outcome depends on the order in which the two owners pull, so several pairs miss a deletion.
void check_deletion_that_two_owners_miss(bool restarts_all_owners) {
  ScriptedCluster cluster({.group_count = 1});
  Machine& gateway = *cluster.get_gateways()[1];
  const MachineList owners = cluster.list_owners(cluster.make_key("key"));
  for (SlotIndex slot = 0; slot + 1 < kSlotCount; ++slot) {
    const ObjectKey key = cluster.make_key(std::to_string(slot));
    ASSERT_TRUE(cluster.put_object(key.name, 4000));
    const WriteRecord base =
        cluster.simulator.run_task(*gateway.process, gateway.client->get_record(key)).value();
    const auto has_stage = [&] {
      Store& store = owners[slot]->node->get_store();
      return store.find_key_state({GroupId{0}, slot}, key).value().has_staged_writes;
    };
    int finished_count = 0;
    gateway.process->spawn(change_tags(*gateway.client, base, finished_count));
    ASSERT_TRUE(cluster.simulator.run_until(has_stage, 10s));
    cluster.crash_machine(gateway, CrashMode::kKill);
    cluster.start_machine(gateway);
    cluster.simulator.run_for(100ms);

    for (Machine* node : std::span(owners).subspan(slot, 2))
      cluster.crash_machine(*node, CrashMode::kKill);
    ASSERT_TRUE(cluster.delete_object(key.name));
    cluster.simulator.run_for(1s);
    for (Machine* node : owners) cluster.start_machine(*node);
    cluster.simulator.run_for(10s);
  }
  if (restarts_all_owners) {
    for (Machine* node : owners) cluster.crash_machine(*node, CrashMode::kKill);
    for (Machine* node : owners) cluster.start_machine(*node);
    cluster.simulator.run_for(20s);
  }
  const auto is_empty = [](const Machine* node) {
    return node->node->get_store().find_shard(GroupId{0})->piece_bytes == 0;
  };
  EXPECT_TRUE(cluster.wait_until([&] { return std::ranges::all_of(owners, is_empty); }, 3min));
}

TEST(InterruptedRevisionTest, DeletionThatTwoOwnersMissFreesThePieces) {
  check_deletion_that_two_owners_miss(/*restarts_all_owners=*/false);
}

TEST(InterruptedRevisionTest, DeletionFreesThePiecesAfterARestartOfAllOwners) {
  check_deletion_that_two_owners_miss(/*restarts_all_owners=*/true);
}

TEST(RejectedWriteTest, FreesItsBytes) {
  ScriptedCluster cluster({.group_count = 1});
  ASSERT_TRUE(cluster.put_object("key", 4000));
  Machine& gateway = *cluster.get_gateways()[0];
  const auto writer = gateway.client->begin_write(
      cluster.make_key("key"), [](const ObjectAttributes* object) { return object == nullptr; });
  Simulator& simulator = cluster.simulator;
  ASSERT_TRUE(simulator.run_task(*gateway.process, writer->append(Buffer(std::string(8000, 'a')))));
  ASSERT_TRUE(has_error_code(simulator.run_task(*gateway.process, writer->commit({})),
                             ErrorCode::kConditionFailed));
  simulator.run_for(10s);
  for (const Machine* node : cluster.get_nodes())
    EXPECT_EQ(node->node->get_store().find_shard(GroupId{0})->piece_bytes, get_piece_size(4000));
  EXPECT_EQ(cluster.read_object("key"), 4000);
}

TEST(RefusedRevisionTest, DeletionFreesThePieces) {
  ScriptedCluster cluster({.group_count = 1});
  ASSERT_TRUE(cluster.put_object("key", 4000));
  Machine& gateway = *cluster.get_gateways()[0];
  const WriteRecord base =
      cluster.simulator
          .run_task(*gateway.process, gateway.client->get_record(cluster.make_key("key")))
          .value();
  const auto stopped_nodes = std::span(cluster.get_nodes()).first(3);
  for (Machine* node : stopped_nodes) cluster.crash_machine(*node, CrashMode::kKill);
  const auto update = [](ObjectAttributes&) { return true; };
  ASSERT_FALSE(cluster.simulator.run_task(
      *gateway.process, gateway.client->revise_version(base, RevisionKind::kTags, update)));
  for (Machine* node : stopped_nodes) cluster.start_machine(*node);
  cluster.simulator.run_for(5s);
  ASSERT_TRUE(cluster.delete_object("key"));
  cluster.simulator.run_for(5s);
  for (const Machine* node : cluster.get_nodes())
    EXPECT_EQ(node->node->get_store().find_shard(GroupId{0})->piece_bytes, 0);
}

}  // namespace
}  // namespace dodeca
