#include <gtest/gtest.h>

#include "object/rounds/notice_round.h"
#include "record/version_time.h"
#include "simulation/cluster/harness/checked_cluster.h"
#include "support/known_bug.h"

namespace dodeca {
namespace {

// The parameter is the offset of the first gateway's clock.
class VersionDateTest : public testing::TestWithParam<Duration> {
 protected:
  void SetUp() override { get_gateway(0).process->shift_wall_clock(GetParam()); }
  void TearDown() override {
    cluster_.check_final_state();
    EXPECT_EQ(cluster_.report.violation, "");
  }

  Machine& get_gateway(int index) { return *cluster_.get_gateways()[index]; }
  void run_operation(OperationKind kind, int gateway_index, int key_index = 0) {
    ASSERT_TRUE(cluster_.run_operation({kind, &get_gateway(gateway_index), key_index, 100}));
  }
  ObjectKey make_variant_key(int variant) const {
    return {cluster_.get_bucket(), fmt::format("variant{}", variant)};
  }
  static Task<> write_empty_object(Machine& gateway, ObjectKey key) {
    const std::unique_ptr<ObjectWriter> writer = gateway.client->begin_write(std::move(key));
    const Status status =
        co_await writer->commit({.modification_time = gateway.process->get_wall_time()});
    EXPECT_TRUE(status);
  }
  WriteRecord read_record(const ObjectKey& key) {
    Machine& gateway = get_gateway(0);
    return cluster_.simulator.run_task(*gateway.process, gateway.client->get_record(key)).value();
  }
  WriteRecord read_record() { return read_record(cluster_.workload.get_key(0)); }
  ObjectAttributes revise_key(Machine& gateway, const ObjectKey& key) {
    const WriteRecord base = read_record(key);
    const auto update = [&](ObjectAttributes& attributes) {
      attributes.modification_time = gateway.process->get_wall_time();
      return true;
    };
    return cluster_.simulator
        .run_task(*gateway.process,
                  gateway.client->revise_version(base, RevisionKind::kMetadata, update))
        .value();
  }
  void revise_metadata(int gateway_index) {
    revise_key(get_gateway(gateway_index), cluster_.workload.get_key(0));
  }
  void expect_modification() {
    const WallTime time = read_record().version->attributes.modification_time;
    EXPECT_TRUE(is_modified_since(time, date_));
    date_ = std::chrono::floor<std::chrono::seconds>(time);
  }

  CheckedCluster cluster_{1, {}};
  std::chrono::sys_seconds date_;
};

TEST_P(VersionDateTest, EveryChangeIsModifiedSinceThePreviousDate) {
  for (const int index : {0, 1, 1, 0, 1}) {
    run_operation(OperationKind::kPut, index);
    expect_modification();
    for (const int reviser_index : {1 - index, index, index}) {
      revise_metadata(reviser_index);
      expect_modification();
    }
    if (index == 0) run_operation(OperationKind::kDelete, 1);
    cluster_.simulator.run_for(700ms);
  }
}

TEST_P(VersionDateTest, FrequentOverwritesStayWithinTheFastestClock) {
  for (int index = 0; index < 200; ++index) {
    run_operation(OperationKind::kPut, index % 2);
    run_operation(OperationKind::kHead, 0);
    expect_modification();
  }
  EXPECT_LE(date_, std::max(get_gateway(0).process->get_wall_time(),
                            get_gateway(1).process->get_wall_time()));
}

TEST_P(VersionDateTest, VersionWithADateOfItsOwnIsNotModifiedSinceIt) {
  for (int index = 0; index < 2; ++index) {
    run_operation(OperationKind::kPut, 0);
    expect_modification();
    EXPECT_FALSE(is_modified_since(read_record().version->attributes.modification_time, date_));
    cluster_.simulator.run_for(1s);
  }
}

// The write of one gateway is staged, and waits for the monitors. The other gateway then stages its
// write, under a newer map in half of the cases. Both orders of the commits follow.
TEST_P(VersionDateTest, OverlappingWriteIsModifiedSinceTheVersionThatItReplaces) {
  for (int variant = 0; variant < 8; ++variant) {
    SCOPED_TRACE(variant);
    const int first_staged_index = variant % 2;
    const int first_committed_index = variant / 2 % 2;
    std::array<SimulatedCluster::PartitionHandle, 2> partitions;
    for (const int index : {0, 1}) run_operation(OperationKind::kPut, index, /*key_index=*/1);
    for (const int index : {first_staged_index, 1 - first_staged_index}) {
      Machine& gateway = get_gateway(index);
      if (variant >= 4) {
        ASSERT_TRUE(cluster_.call_leader(
            SetSettingRequest{"scrub_period", fmt::format("{}d", 2 * variant + index)}));
        cluster_.simulator.run_for(200ms);
        ASSERT_EQ(gateway.connection->get_map()->epoch, cluster_.get_map().epoch);
      }
      partitions[index] = cluster_.add_partition({{&gateway}, cluster_.get_monitors()});
      gateway.process->spawn(write_empty_object(gateway, make_variant_key(variant)));
      cluster_.simulator.run_for(100ms);
    }
    std::vector<Version> versions;
    for (const int index : {first_committed_index, 1 - first_committed_index}) {
      cluster_.remove_partition(partitions[index]);
      cluster_.simulator.run_for(700ms);
      versions.push_back(*read_record(make_variant_key(variant)).version);
    }
    EXPECT_TRUE(versions[0] == versions[1] ||
                is_modified_since(versions[1].attributes.modification_time,
                                  std::chrono::floor<std::chrono::seconds>(
                                      versions[0].attributes.modification_time)));
    Machine& gateway = get_gateway(0);
    ASSERT_TRUE(cluster_.simulator.run_task(
        *gateway.process, gateway.client->delete_object(make_variant_key(variant))));
  }
}

// The tag of a revision directly follows its base, so the earlier write replaces it.
TEST_P(VersionDateTest, DelayedWriteIsModifiedSinceTheRevisionThatItReplaces) {
  const ObjectKey key = make_variant_key(0);
  Machine& writer = get_gateway(GetParam() < 0s ? 0 : 1);
  Machine& reviser = get_gateway(GetParam() < 0s ? 1 : 0);
  writer.process->spawn(write_empty_object(writer, key));
  cluster_.simulator.run_for(200ms);
  const auto partition = cluster_.add_partition({{&writer}, cluster_.get_monitors()});
  writer.process->spawn(write_empty_object(writer, key));
  cluster_.simulator.run_for(1200ms);
  const WallTime revision_time = revise_key(reviser, key).modification_time;
  cluster_.remove_partition(partition);
  cluster_.simulator.run_for(1500ms);
  const Version version = *read_record(key).version;
  ASSERT_TRUE(version.tag.revisions.empty());
  ASSERT_TRUE(cluster_.simulator.run_task(*writer.process, writer.client->delete_object(key)));
  EXPECT_TRUE(is_modified_since(version.attributes.modification_time,
                                std::chrono::floor<std::chrono::seconds>(revision_time)));
}

class AbandonedWriteDateTest : public VersionDateTest {
 protected:
  // A revision starts `delay` after the stage of a PUT whose gateway has crashed. Returns whether
  // it is modified since the second before its start.
  bool is_revision_modified_since_previous_second(Duration delay) {
    const ObjectKey key = make_variant_key(0);
    Machine& reviser = get_gateway(0);
    Machine& writer = get_gateway(1);
    cluster_.simulator.run_task(*writer.process, write_empty_object(writer, key));
    cluster_.simulator.run_for(5s);
    run_operation(OperationKind::kPut, 1);  // The next write then needs no probe before its stage.
    const auto partition = cluster_.add_partition({{&writer}, cluster_.get_monitors()});
    writer.process->spawn(write_empty_object(writer, key));
    cluster_.simulator.run_for(100ms);
    cluster_.crash_machine(writer, CrashMode::kKill);
    cluster_.remove_partition(partition);
    cluster_.start_machine(writer);
    cluster_.simulator.run_for(delay - 100ms);

    const auto date = std::chrono::floor<std::chrono::seconds>(reviser.process->get_wall_time());
    const WallTime time = revise_key(reviser, key).modification_time;
    EXPECT_TRUE(cluster_.simulator.run_task(*reviser.process, reviser.client->delete_object(key)));
    return is_modified_since(time, date - 1s);
  }
};

TEST_P(AbandonedWriteDateTest, LaterRevisionHasThePresentDate) {
  for (const Duration delay : {3s, 15s})
    EXPECT_TRUE(is_revision_modified_since_previous_second(delay)) << delay.count();
}

TEST_P(AbandonedWriteDateTest, ImmediateRevisionHasThePresentDate) {
  EXPECT_KNOWN_BUG("L36", is_revision_modified_since_previous_second(1s));
}

INSTANTIATE_TEST_SUITE_P(Offsets, AbandonedWriteDateTest, testing::Values(0s));

class ResurfacedWriteDateTest : public VersionDateTest {
 protected:
  static Task<> write_unsaved_version(Machine& gateway, ObjectKey key, bool is_deletion) {
    if (is_deletion) {
      EXPECT_FALSE(co_await gateway.client->delete_object(std::move(key)));
      co_return;
    }
    const std::unique_ptr<ObjectWriter> writer = gateway.client->begin_write(std::move(key));
    EXPECT_FALSE(co_await writer->commit({kResurfacedEtag, gateway.process->get_wall_time()}));
  }
  // Only the first owner receives the commit of a write. It stays cut off.
  void hide_commit(bool is_deletion = false) {
    Machine& writer = get_gateway(1);
    cluster_.simulator.run_task(*writer.process, write_empty_object(writer, key_));
    cluster_.simulator.run_for(2s);
    run_operation(OperationKind::kPut, 1);  // The next write then needs no probe before its stage.
    const GroupId group = get_group_of_key(cluster_.get_map(), key_);
    const MachineList owners = cluster_.list_owners(key_);
    base_ = read_record(key_);
    const auto monitor_partition = cluster_.add_partition({{&writer}, cluster_.get_monitors()});
    writer.process->spawn(write_unsaved_version(writer, key_, is_deletion));
    cluster_.simulator.run_for(100ms);
    MachineList peers = owners;
    peers[0] = &get_gateway(0);
    partition_ = cluster_.add_partition({{&writer, owners[0]}, peers});
    cluster_.remove_partition(monitor_partition);
    const auto has_commit = [&] {
      hidden_ = owners[0]
                    ->node->get_store()
                    .find_highest_version({group, 0}, key_)
                    .value()
                    .value()
                    .record;
      return hidden_.id != base_.id;
    };
    ASSERT_TRUE(cluster_.wait_until(has_commit, 5s));
    cluster_.simulator.run_for(35s);
  }
  Task<> revise_base(Machine& gateway) {
    const auto update = [&](ObjectAttributes& attributes) {
      attributes.modification_time = gateway.process->get_wall_time();
      return true;
    };
    const auto attributes =
        co_await gateway.client->revise_version(base_, RevisionKind::kMetadata, update);
    date_ = std::chrono::floor<std::chrono::seconds>(attributes.value().modification_time);
  }
  // Gives the hidden commit to the second owner, which derives no correction from it.
  void reveal_commit() {
    const GroupId group = get_group_of_key(cluster_.get_map(), key_);
    const MachineList owners = cluster_.list_owners(key_);
    ASSERT_TRUE(cluster_.simulator.run_task(
        *owners[1]->process,
        owners[1]->node->get_store().put_write({group, 1}, hidden_, {}, WriteOptions{})));
  }
  // As its gateway would after a pause.
  Task<> repeat_commit(ClusterConnection& connection) {
    send_record(connection, make_route(connection, key_), hidden_);
    co_return;
  }
  // The read writes the revealed commit back.
  ObjectAttributes read_resurfaced_write() {
    Machine& reader = cluster_.get_operator();
    const auto read_attributes = [&] {
      return cluster_.simulator.run_task(*reader.process, reader.client->get_record(key_))
          .value()
          .version->attributes;
    };
    ObjectAttributes attributes = read_attributes();
    for (int count = 0; count < 100 && attributes.etag != kResurfacedEtag; ++count)
      attributes = read_attributes();
    return attributes;
  }
  void expect_modified_write(const ObjectAttributes& attributes) {
    EXPECT_EQ(attributes.etag, kResurfacedEtag);
    EXPECT_TRUE(is_modified_since(attributes.modification_time, date_));
  }
  void heal_and_check_write() {
    cluster_.remove_partition(partition_);
    cluster_.simulator.run_for(20s);
    expect_modified_write(read_record(key_).version->attributes);
    Machine& gateway = get_gateway(0);
    ASSERT_TRUE(cluster_.simulator.run_task(*gateway.process, gateway.client->delete_object(key_)));
  }

  static constexpr const char* kResurfacedEtag = "resurfaced";
  const ObjectKey key_ = make_variant_key(0);
  WriteRecord base_;
  WriteRecord hidden_;
  SimulatedCluster::PartitionHandle partition_;
};

TEST_P(ResurfacedWriteDateTest, ResurfacedWriteIsModifiedSinceTheRevisionThatItReplaces) {
  hide_commit();
  cluster_.simulator.run_task(*get_gateway(0).process, revise_base(get_gateway(0)));
  heal_and_check_write();
}

TEST_P(ResurfacedWriteDateTest, FirstReadOfTheWriteHasTheCorrectedDate) {
  hide_commit();
  cluster_.simulator.run_task(*get_gateway(0).process, revise_base(get_gateway(0)));
  reveal_commit();
  expect_modified_write(read_resurfaced_write());
  heal_and_check_write();
}

TEST_P(ResurfacedWriteDateTest, WriteMayResurfaceAtAnyStepOfTheRevision) {
  // Some steps then make both commits wait for the same disk write.
  constexpr Duration kDiskLatency = 3ms;
  for (Machine* node : cluster_.get_nodes())
    node->disk->get_options().latency = {kDiskLatency, kDiskLatency};
  for (Duration delay = 0s; date_ == std::chrono::sys_seconds(); delay += kDiskLatency / 2) {
    SCOPED_TRACE(delay.count());
    hide_commit();
    get_gateway(0).process->spawn(revise_base(get_gateway(0)));
    cluster_.simulator.run_for(delay);
    const bool has_finished = date_ != std::chrono::sys_seconds();
    Machine& sender = cluster_.get_operator();
    cluster_.simulator.run_task(*sender.process, repeat_commit(*sender.connection));
    cluster_.simulator.run_for(500ms);
    ASSERT_NE(date_, std::chrono::sys_seconds());
    expect_modified_write(read_resurfaced_write());
    heal_and_check_write();
    if (!has_finished) date_ = {};
  }
}

class StalledOwnerDateTest : public ResurfacedWriteDateTest {
 protected:
  // The stage of a failed PUT waits in the sockets of `paused_count` owners. Returns how early a
  // revision is dated 1 s after they have resumed.
  std::int64_t measure_backdating_ms(int paused_count) {
    Machine& reviser = get_gateway(0);
    Machine& writer = get_gateway(1);
    cluster_.simulator.run_task(*writer.process, write_empty_object(writer, key_));
    cluster_.simulator.run_for(5s);
    run_operation(OperationKind::kPut, 1);  // The next write then needs no probe before its stage.
    MachineList paused_owners = cluster_.list_owners(key_);
    paused_owners.resize(paused_count);
    for (Machine* owner : paused_owners) cluster_.set_paused(*owner, true);
    cluster_.simulator.run_task(*writer.process,
                                write_unsaved_version(writer, key_, /*is_deletion=*/false));
    cluster_.simulator.run_for(10s);
    for (Machine* owner : paused_owners) cluster_.set_paused(*owner, false);
    cluster_.simulator.run_for(1s);

    const auto date = std::chrono::floor<std::chrono::seconds>(reviser.process->get_wall_time());
    const WallTime time = revise_key(reviser, key_).modification_time;
    EXPECT_TRUE(cluster_.simulator.run_task(*reviser.process, reviser.client->delete_object(key_)));
    return (date - time) / 1ms;
  }
};

TEST_P(StalledOwnerDateTest, StageThatPausedOwnersReadLateHasBoundedBackdating) {
  EXPECT_LE(measure_backdating_ms(3), 3000);
}

TEST_P(StalledOwnerDateTest, StageThatAllOwnersReadLateHasBoundedBackdating) {
  EXPECT_KNOWN_BUG("L36", measure_backdating_ms(kSlotCount) <= 3000);
}

INSTANTIATE_TEST_SUITE_P(Offsets, StalledOwnerDateTest, testing::Values(0s));

// Only the revision comes from the gateway whose clock is ahead.
class CorrectedDateTest : public ResurfacedWriteDateTest {
 protected:
  void correct_date(bool is_deletion) {
    hide_commit(is_deletion);
    cluster_.simulator.run_task(*get_gateway(0).process, revise_base(get_gateway(0)));
    cluster_.remove_partition(partition_);
    cluster_.simulator.run_for(20s);
  }
  void expect_modified_successor() {
    // The owners could otherwise still report the revisions' proposals.
    for (Machine* node : cluster_.get_nodes()) {
      cluster_.crash_machine(*node, CrashMode::kKill);
      cluster_.start_machine(*node);
    }
    cluster_.simulator.run_for(20s);
    Machine& gateway = get_gateway(1);
    cluster_.simulator.run_task(*gateway.process, write_empty_object(gateway, key_));
    EXPECT_TRUE(is_modified_since(read_record(key_).version->attributes.modification_time, date_));
    ASSERT_TRUE(cluster_.simulator.run_task(*gateway.process, gateway.client->delete_object(key_)));
  }
};

TEST_P(CorrectedDateTest, OutlastsRevisions) {
  using enum RevisionKind;
  const std::vector<RevisionKind> cases[] = {{}, {kTags}, {kTags, kMetadata}};
  for (const std::vector<RevisionKind>& kinds : cases) {
    SCOPED_TRACE(kinds.size());
    correct_date(/*is_deletion=*/false);
    Machine& gateway = get_gateway(1);
    for (const RevisionKind kind : kinds) {
      const auto update = [](ObjectAttributes&) { return true; };
      ASSERT_TRUE(cluster_.simulator.run_task(
          *gateway.process, gateway.client->revise_version(read_record(key_), kind, update)));
    }
    expect_modified_successor();
  }
}

TEST_P(CorrectedDateTest, OutlastsAResurfacedDeletion) {
  correct_date(/*is_deletion=*/true);
  expect_modified_successor();
}

// A delayed PUT supersedes a conditional write of the first gateway, which is committed after it.
class LateConditionalWriteDateTest : public VersionDateTest {
 protected:
  // Runs `check` with the first gateway paused at each step between its proposal and its commit.
  void check_each_step(const std::function<void()>& check) {
    Machine& writer = get_gateway(1);
    bool is_committed = false;
    for (Duration delay{}; !is_committed && !HasFatalFailure(); delay += 200us) {
      SCOPED_TRACE(delay.count());
      key_ = make_variant_key(static_cast<int>(delay / 1us));
      cluster_.simulator.run_task(*writer.process, write_empty_object(writer, key_));
      cluster_.simulator.run_for(2s);
      start_and_pause(writer, write_object(writer, "delayed", /*is_conditional=*/false), 1);
      cluster_.simulator.run_for(35s);
      start_and_pause(get_gateway(0), write_object(get_gateway(0), "late", /*is_conditional=*/true),
                      kProposalCheckCount, delay);
      is_committed = read_attributes().etag == "late";
      finish_write(writer);
      ASSERT_EQ(read_attributes().etag, "delayed");
      check();
      ASSERT_TRUE(cluster_.simulator.run_task(*writer.process, writer.client->delete_object(key_)));
    }
  }

  Task<bool> count_cancellation_check() {
    ++check_count_;
    co_await get_gateway(1).process->sleep_for(1ms);
    co_return false;
  }
  Task<> write_object(Machine& gateway, std::string etag, bool is_conditional) {
    const WriteCondition condition = [this](const ObjectAttributes*) { return ++check_count_ > 0; };
    const CancellationCheck is_cancelled = [this] { return count_cancellation_check(); };
    const std::unique_ptr<ObjectWriter> writer =
        is_conditional ? gateway.client->begin_write(key_, condition)
                       : gateway.client->begin_write(key_, {}, is_cancelled);
    const ObjectAttributes attributes{std::move(etag), gateway.process->get_wall_time()};
    EXPECT_TRUE(co_await writer->commit(attributes));
    has_finished_ = true;
  }
  Task<> change_tags(Machine& gateway) {
    const AttributeUpdate update = [this](ObjectAttributes&) { return ++check_count_ > 0; };
    const Result<WriteRecord> base = co_await gateway.client->get_record(key_);
    EXPECT_TRUE(co_await gateway.client->revise_version(base.value(), RevisionKind::kTags, update));
    has_finished_ = true;
  }
  // Pauses `gateway` when `delay` has passed since `write` called `check_count` of its callbacks.
  void start_and_pause(Machine& gateway, Task<> write, int check_count, Duration delay = {}) {
    check_count_ = 0;
    gateway.process->spawn(std::move(write));
    ASSERT_TRUE(cluster_.simulator.run_until([&] { return check_count_ >= check_count; }, 10s));
    cluster_.simulator.run_for(delay);
    cluster_.set_paused(gateway, true);
    cluster_.simulator.run_for(50ms);
  }
  void finish_write(Machine& gateway) {
    cluster_.set_paused(gateway, false);
    ASSERT_TRUE(cluster_.wait_until([&] { return has_finished_; }, 10s));
    has_finished_ = false;
  }
  ObjectAttributes read_attributes() {
    Machine& reader = cluster_.get_operator();
    const auto record =
        cluster_.simulator.run_task(*reader.process, reader.client->get_record(key_));
    return record.value().version->attributes;
  }
  std::chrono::sys_seconds read_date() {
    return std::chrono::floor<std::chrono::seconds>(read_attributes().modification_time);
  }

  // A condition is evaluated before the ballot and before the proposal.
  static constexpr int kProposalCheckCount = 2;
  ObjectKey key_;
  int check_count_ = 0;
  bool has_finished_ = false;
};

TEST_P(LateConditionalWriteDateTest, ConditionalSuccessorIsModifiedSinceTheCorrectedDate) {
  Machine& gateway = get_gateway(1);
  int comparison_count = 0;
  check_each_step([&] {
    start_and_pause(gateway, write_object(gateway, "successor", /*is_conditional=*/true),
                    kProposalCheckCount);
    finish_write(get_gateway(0));
    const bool is_replaced = read_attributes().etag != "delayed";
    const std::chrono::sys_seconds date = read_date();
    finish_write(gateway);
    ASSERT_EQ(read_attributes().etag, "successor");
    EXPECT_TRUE(is_replaced || is_modified_since(read_attributes().modification_time, date));
    comparison_count += !is_replaced;
  });
  EXPECT_GT(comparison_count, 1);
}

TEST_P(LateConditionalWriteDateTest, TagChangeKeepsTheCorrectedDate) {
  Machine& gateway = get_gateway(1);
  check_each_step([&] {
    start_and_pause(gateway, change_tags(gateway), kProposalCheckCount);
    finish_write(get_gateway(0));
    const std::chrono::sys_seconds date = read_date();
    finish_write(gateway);
    EXPECT_EQ(read_date(), date);
  });
}

TEST_P(LateConditionalWriteDateTest, ObjectKeepsTheDateThatWasRead) {
  int change_count = 0;
  check_each_step([&] {
    const std::chrono::sys_seconds date = read_date();
    finish_write(get_gateway(0));
    ASSERT_EQ(read_attributes().etag, "delayed");
    change_count += read_date() != date;
  });
  EXPECT_KNOWN_BUG("L34", change_count == 0);
}

INSTANTIATE_TEST_SUITE_P(Offsets, LateConditionalWriteDateTest, testing::Values(20s));
INSTANTIATE_TEST_SUITE_P(Offsets, CorrectedDateTest, testing::Values(10min));
INSTANTIATE_TEST_SUITE_P(Offsets, ResurfacedWriteDateTest, testing::Values(0s));
INSTANTIATE_TEST_SUITE_P(Offsets, VersionDateTest, testing::Values(0s, 10min, -10min, 365 * 24h));

}  // namespace
}  // namespace dodeca
