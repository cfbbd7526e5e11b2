#include "record/version_date.h"

#include <gtest/gtest.h>

#include "object/rounds/notice_round.h"
#include "simulation/cluster/harness/checked_cluster.h"
#include "simulation/cluster/harness/test_requester.h"

namespace dodeca {
namespace {

std::chrono::sys_seconds get_date(const ObjectAttributes& attributes) {
  return std::chrono::floor<std::chrono::seconds>(attributes.modification_time);
}

auto combine_with_versions(auto... offsets) {
  return testing::Combine(testing::Values(Duration(offsets)...),
                          testing::Values(kFeatureVersion3, kFeatureVersion4));
}

// The parameters are the offset of the first gateway's clock and the feature version.
class VersionDateTest : public testing::TestWithParam<std::tuple<Duration, FeatureVersion>> {
 protected:
  static Duration get_offset() { return std::get<Duration>(GetParam()); }
  void SetUp() override { get_gateway(0).process->shift_wall_clock(get_offset()); }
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
    return cluster_.simulator
        .run_task(*gateway.process, gateway.client->get_record(key, CachePolicy::kBypass))
        .value();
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
    const ObjectAttributes attributes = read_record().version->attributes;
    EXPECT_TRUE(is_modified_since(attributes, date_));
    EXPECT_GE(get_date(attributes), date_);
    date_ = get_date(attributes);
  }

  CheckedCluster cluster_{
      1, {.cache_bytes = 1 << 20, .initial_feature_version = std::get<FeatureVersion>(GetParam())}};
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
    EXPECT_FALSE(is_modified_since(read_record().version->attributes, date_));
    const auto update = [](ObjectAttributes&) { return true; };
    Machine& gateway = get_gateway(0);
    ASSERT_TRUE(cluster_.simulator.run_task(
        *gateway.process,
        gateway.client->revise_version(read_record(), RevisionKind::kTags, update)));
    EXPECT_FALSE(is_modified_since(read_record().version->attributes, date_));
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
    EXPECT_TRUE(versions[0].tag == versions[1].tag ||
                is_modified_since(versions[1].attributes, get_date(versions[0].attributes)));
    Machine& gateway = get_gateway(0);
    ASSERT_TRUE(cluster_.simulator.run_task(
        *gateway.process, gateway.client->delete_object(make_variant_key(variant))));
  }
}

// The tag of a revision directly follows its base, so the earlier write replaces it.
TEST_P(VersionDateTest, DelayedWriteIsModifiedSinceTheRevisionThatItReplaces) {
  const ObjectKey key = make_variant_key(0);
  Machine& writer = get_gateway(get_offset() < 0s ? 0 : 1);
  Machine& reviser = get_gateway(get_offset() < 0s ? 1 : 0);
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
  EXPECT_TRUE(is_modified_since(version.attributes,
                                std::chrono::floor<std::chrono::seconds>(revision_time)));
}

// The response to a copy has the date of such a write.
TEST_P(VersionDateTest, ObjectIsModifiedSinceTheDateOfAnOverwrittenWrite) {
  const ObjectKey key = make_variant_key(0);
  Machine& gateway = get_gateway(0);
  TestRequester requester(gateway.process->get_time());
  const ObjectAttributes attributes{"delayed", gateway.process->get_wall_time()};
  cluster_.simulator.run_for(2s);
  cluster_.simulator.run_task(*get_gateway(1).process, write_empty_object(get_gateway(1), key));
  const std::unique_ptr<ObjectWriter> writer = gateway.client->begin_write(key, {}, &requester);
  ASSERT_TRUE(cluster_.simulator.run_task(*gateway.process, writer->commit(attributes)));
  const ObjectAttributes object = read_record(key).version->attributes;
  ASSERT_TRUE(cluster_.simulator.run_task(*gateway.process, gateway.client->delete_object(key)));
  ASSERT_NE(object.etag, "delayed");
  EXPECT_TRUE(is_modified_since(
      object, std::chrono::floor<std::chrono::seconds>(writer->get_modification_time())));
}

class AbandonedWriteDateTest : public VersionDateTest {
 protected:
  // A revision starts `delay` after the stage of a PUT whose gateway has crashed. Returns whether
  // it is dated in or after the second of its start.
  bool has_revision_present_date(Duration delay) {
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
    const ObjectAttributes attributes = revise_key(reviser, key);
    EXPECT_TRUE(cluster_.simulator.run_task(*reviser.process, reviser.client->delete_object(key)));
    return get_date(attributes) >= date;
  }
};

TEST_P(AbandonedWriteDateTest, RevisionHasThePresentDate) {
  for (const Duration delay : {1s, 3s, 15s})
    EXPECT_TRUE(has_revision_present_date(delay)) << delay.count();
}

INSTANTIATE_TEST_SUITE_P(Offsets, AbandonedWriteDateTest, combine_with_versions(0s));

// The PUT waits for the monitors, while a revision of its key starts `delay` after it.
class SlowWriteDateTest : public VersionDateTest {
 protected:
  static Task<> attempt_write(Machine& gateway, ObjectKey key) {
    TestRequester requester(gateway.process->get_time());
    const std::unique_ptr<ObjectWriter> writer =
        gateway.client->begin_write(std::move(key), {}, &requester);
    std::ignore = co_await writer->commit({"slow", gateway.process->get_wall_time()});
  }
  static Task<> attempt_revision(Machine& gateway, WriteRecord base, WallTime& time) {
    const auto update = [&](ObjectAttributes& attributes) {
      attributes.modification_time = gateway.process->get_wall_time();
      return true;
    };
    TestRequester requester(gateway.process->get_time());
    const auto attributes =
        co_await gateway.client->revise_version(base, RevisionKind::kMetadata, update, &requester);
    if (attributes) time = attributes->modification_time;
  }
};

TEST_P(SlowWriteDateTest, DateOfAKeyFallsByAtMostTheAgeOfAPromptWrite) {
  Machine& writer = get_gateway(0);
  int variant = 0;
  for (const Duration delay : {100ms, 200ms, 400ms, 800ms, 1200ms, 2500ms}) {
    const ObjectKey key = make_variant_key(variant++);
    cluster_.simulator.run_task(*writer.process, write_empty_object(writer, key));
    cluster_.simulator.run_for(200ms);
    const WriteRecord base = read_record(key);
    const auto partition = cluster_.add_partition({{&writer}, cluster_.get_monitors()});
    writer.process->spawn(attempt_write(writer, key));
    cluster_.simulator.run_for(delay);
    WallTime revision_time;
    get_gateway(1).process->spawn(attempt_revision(get_gateway(1), base, revision_time));
    cluster_.simulator.run_for(std::max<Duration>(2s - delay, 200ms));
    cluster_.remove_partition(partition);
    cluster_.simulator.run_for(10s);
    const WallTime time = read_record(key).version->attributes.modification_time;
    ASSERT_NE(revision_time, WallTime());
    EXPECT_GE(time + kMaxPromptWriteAge, revision_time) << "delay_ms=" << delay / 1ms;
    ASSERT_TRUE(cluster_.simulator.run_task(*writer.process, writer.client->delete_object(key)));
  }
}

INSTANTIATE_TEST_SUITE_P(Versions, SlowWriteDateTest,
                         testing::Values(std::tuple(Duration(), kFeatureVersion4),
                                         std::tuple(Duration(), kFeatureVersion5)));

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
      return attributes.etag != kResurfacedEtag;
    };
    const auto attributes =
        co_await gateway.client->revise_version(base_, RevisionKind::kMetadata, update);
    EXPECT_TRUE(attributes || has_error_code(attributes, ErrorCode::kConditionFailed));
    date_ = get_date(attributes.value_or(base_.version->attributes));
  }
  // Gives the hidden commit to the second owner, directly into its store.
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
    EXPECT_TRUE(is_modified_since(attributes, date_));
    EXPECT_FALSE(is_unmodified_since(attributes, date_));
    EXPECT_EQ(get_date(attributes), get_date(hidden_.version->attributes));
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

TEST_P(ResurfacedWriteDateTest, FirstReadOfTheWriteHasTheSupersededDate) {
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

TEST_P(StalledOwnerDateTest, StageThatPausedOwnersReadLateBackdatesNothing) {
  EXPECT_LE(measure_backdating_ms(3), 0);
}

TEST_P(StalledOwnerDateTest, StageThatAllOwnersReadLateBackdatesNothing) {
  EXPECT_LE(measure_backdating_ms(kSlotCount), 0);
}

INSTANTIATE_TEST_SUITE_P(Offsets, StalledOwnerDateTest, combine_with_versions(0s));

// Only the revision comes from the gateway whose clock is ahead.
class SupersededDateTest : public ResurfacedWriteDateTest {
 protected:
  void supersede_later_date(bool is_deletion) {
    hide_commit(is_deletion);
    cluster_.simulator.run_task(*get_gateway(0).process, revise_base(get_gateway(0)));
    cluster_.remove_partition(partition_);
    cluster_.simulator.run_for(20s);
  }
  void expect_modified_successor() {
    // The date must also outlast the owners' memory.
    for (Machine* node : cluster_.get_nodes()) {
      cluster_.crash_machine(*node, CrashMode::kKill);
      cluster_.start_machine(*node);
    }
    cluster_.simulator.run_for(20s);
    Machine& gateway = get_gateway(1);
    cluster_.simulator.run_task(*gateway.process, write_empty_object(gateway, key_));
    EXPECT_TRUE(is_modified_since(read_record(key_).version->attributes, date_));
    ASSERT_TRUE(cluster_.simulator.run_task(*gateway.process, gateway.client->delete_object(key_)));
  }
};

TEST_P(SupersededDateTest, OutlastsRevisions) {
  using enum RevisionKind;
  const std::vector<RevisionKind> cases[] = {{}, {kTags}, {kTags, kMetadata}};
  for (const std::vector<RevisionKind>& kinds : cases) {
    SCOPED_TRACE(kinds.size());
    supersede_later_date(/*is_deletion=*/false);
    Machine& gateway = get_gateway(1);
    for (const RevisionKind kind : kinds) {
      const auto update = [](ObjectAttributes&) { return true; };
      ASSERT_TRUE(cluster_.simulator.run_task(
          *gateway.process, gateway.client->revise_version(read_record(key_), kind, update)));
    }
    expect_modified_successor();
  }
}

TEST_P(SupersededDateTest, OutlastsAResurfacedDeletion) {
  supersede_later_date(/*is_deletion=*/true);
  expect_modified_successor();
}

// The owners get the records directly, so each test decides which of them know a lower version.
class PartialKnowledgeDateTest : public VersionDateTest {
 protected:
  static constexpr std::chrono::sys_seconds kDate{1'000'000'000s};

  WriteRecord make_record(std::uint64_t counter, WallTime time) const {
    const WriteId id{counter, counter};
    const Epoch epoch = cluster_.get_map().epoch;
    return {id, epoch, key_, {}, Version{{epoch, counter, id}, false, {"etag", time}}};
  }
  Store& get_store(SlotIndex slot) { return cluster_.list_owners(key_)[slot]->node->get_store(); }
  ShardId get_shard(SlotIndex slot) const {
    return {get_group_of_key(cluster_.get_map(), key_), slot};
  }
  void store_record(const WriteRecord& record, SlotIndex first_slot, SlotIndex end_slot) {
    for (SlotIndex slot = first_slot; slot < end_slot; ++slot) {
      ASSERT_TRUE(cluster_.simulator.run_task(
          *cluster_.list_owners(key_)[slot]->process,
          get_store(slot).put_write(get_shard(slot), record, {}, WriteOptions{})));
    }
  }
  void TearDown() override { EXPECT_EQ(cluster_.report.violation, ""); }

  const ObjectKey key_ = make_variant_key(0);
  const WriteRecord lower_ = make_record(1, kDate + 10s);
  WriteRecord higher_ = make_record(2, kDate);
};

TEST_P(PartialKnowledgeDateTest, ReadMergesTheDateOfOwnersThatLackTheHighestVersion) {
  store_record(lower_, 0, 8);
  store_record(higher_, 8, kSlotCount);
  const MachineList owners = cluster_.list_owners(key_);
  cluster_.add_partition({{&get_gateway(0)}, {owners.begin(), owners.begin() + 4}});
  const Version version = *read_record(key_).version;
  ASSERT_EQ(version.tag, higher_.version->tag);
  EXPECT_TRUE(is_modified_since(version.attributes, kDate + 10s));
  EXPECT_FALSE(is_modified_since(version.attributes, kDate + 11s));
}

TEST_P(PartialKnowledgeDateTest, OwnerCoversALowerVersionInEitherOrderAndThroughARestart) {
  store_record(lower_, 0, 1);
  store_record(higher_, 0, 2);
  higher_.is_saved = true;
  store_record(higher_, 2, 3);
  store_record(lower_, 1, 3);
  store_record(higher_, 0, 3);
  for (SlotIndex slot = 0; slot < 3; ++slot) {
    Machine& owner = *cluster_.list_owners(key_)[slot];
    cluster_.crash_machine(owner, CrashMode::kKill);
    cluster_.start_machine(owner);
    ASSERT_TRUE(cluster_.simulator.run_until([&] { return owner.node != nullptr; }, 10s));
    const WriteRecord record =
        get_store(slot).find_highest_version(get_shard(slot), key_).value().value().record;
    EXPECT_TRUE(is_modified_since(record.version->attributes, kDate + 10s)) << +slot;
    EXPECT_EQ(get_date(record.version->attributes), kDate);
    cluster_.crash_machine(owner, CrashMode::kKill);
  }
}

// A summary of feature version 3 has no superseded_date.
class DateReconciliationTest : public PartialKnowledgeDateTest {};

TEST_P(DateReconciliationTest, OwnersThatMissedALowerVersionPullItsDate) {
  higher_.is_saved = true;
  store_record(higher_, 0, kSlotCount);
  cluster_.simulator.run_for(20s);
  store_record(lower_, 0, 8);
  const auto knows_date = [&](SlotIndex slot) {
    const auto write = get_store(slot).find_highest_version(get_shard(slot), key_);
    return is_modified_since(write.value().value().record.version->attributes, kDate + 10s);
  };
  for (SlotIndex slot = 0; slot < kSlotCount; ++slot)
    EXPECT_TRUE(cluster_.wait_until([&] { return knows_date(slot); }, 30s)) << +slot;
}

INSTANTIATE_TEST_SUITE_P(Offsets, PartialKnowledgeDateTest, combine_with_versions(0s));
INSTANTIATE_TEST_SUITE_P(Offsets, DateReconciliationTest,
                         testing::Values(std::tuple(Duration(), kFeatureVersion4)));

// A delayed PUT supersedes a conditional write of the first gateway, which is committed after it.
class LateConditionalWriteDateTest : public VersionDateTest, private Requester {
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

  // The write's request always counts as new, like one that a proxy has held.
  RequestArrival get_arrival() const override {
    const TimePoint now = cluster_.get_gateways()[1]->process->get_time();
    return {now, now};
  }
  Task<Status> check_cancellation() override {
    ++check_count_;
    co_await get_gateway(1).process->sleep_for(1ms);
    co_return Status{};
  }
  Task<> write_object(Machine& gateway, std::string etag, bool is_conditional) {
    const WriteCondition condition = [this](const ObjectAttributes*) { return ++check_count_ > 0; };
    const std::unique_ptr<ObjectWriter> writer = is_conditional
                                                     ? gateway.client->begin_write(key_, condition)
                                                     : gateway.client->begin_write(key_, {}, this);
    const ObjectAttributes attributes{std::move(etag), gateway.process->get_wall_time()};
    EXPECT_TRUE(co_await writer->commit(attributes));
    if (attributes.etag == "late")
      late_date_ = std::chrono::floor<std::chrono::seconds>(writer->get_modification_time());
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
  std::chrono::sys_seconds late_date_;
};

TEST_P(LateConditionalWriteDateTest, ConditionalSuccessorIsModifiedSinceItsBase) {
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
    EXPECT_TRUE(is_replaced || is_modified_since(read_attributes(), date));
    comparison_count += !is_replaced;
  });
  EXPECT_GT(comparison_count, 1);
}

TEST_P(LateConditionalWriteDateTest, TagChangeKeepsTheDate) {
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
  check_each_step([&] {
    const std::chrono::sys_seconds date = read_date();
    finish_write(get_gateway(0));
    ASSERT_EQ(read_attributes().etag, "delayed");
    EXPECT_EQ(read_date(), date);
    EXPECT_TRUE(is_unmodified_since(read_attributes(), date));
  });
}

// A copy returns that date to its client.
TEST_P(LateConditionalWriteDateTest, CachedObjectIsModifiedSinceTheDateOfTheLateWrite) {
  check_each_step([&] {
    Machine& reader = get_gateway(1);
    const auto read_with_policy = [&](CachePolicy policy) {
      return cluster_.simulator.run_task(*reader.process, reader.client->get_record(key_, policy))
          .value()
          .version->attributes;
    };
    ASSERT_EQ(read_with_policy(CachePolicy::kValidate).etag, "delayed");
    finish_write(get_gateway(0));
    EXPECT_TRUE(is_modified_since(read_with_policy(CachePolicy::kBypass), late_date_));
  });
}

INSTANTIATE_TEST_SUITE_P(Offsets, LateConditionalWriteDateTest, combine_with_versions(20s));
INSTANTIATE_TEST_SUITE_P(Offsets, SupersededDateTest, combine_with_versions(10min));
INSTANTIATE_TEST_SUITE_P(Offsets, ResurfacedWriteDateTest, combine_with_versions(0s));
INSTANTIATE_TEST_SUITE_P(Offsets, VersionDateTest,
                         combine_with_versions(0s, 10min, -10min, 365 * 24h));

}  // namespace
}  // namespace dodeca
