// Checkpoints, stage collectors and index rebuilds must remove no live version.

#include "object/consensus/commands/withdrawal.h"
#include "object/rounds/write_id.h"
#include "object/versioning/version_client.h"
#include "record/tag_revision.h"
#include "simulation/cluster/checkers/garbage_checker.h"
#include "simulation/cluster/harness/scripted_cluster.h"

namespace dodeca {
namespace {

constexpr std::size_t kObjectSize = 5000;

Task<Status> write_conditionally(Machine& gateway, ObjectKey key, std::string etag) {
  const auto writer =
      gateway.client->begin_write(std::move(key), [](const ConditionSubject*) { return true; });
  DODECA_CO_RETURN_IF_ERROR(co_await writer->append(Buffer::copy_from("content")));
  const ObjectAttributes attributes{std::move(etag), gateway.process->get_wall_time()};
  co_return co_await writer->commit(attributes);
}

// Does what an owner does with an old `stage`.
Task<Status> collect_stage(ClusterConnection& connection, WriteRecord stage) {
  ReadContext context{connection};
  stage.version.reset();
  stage.is_saved = false;
  co_return co_await finish_or_withdraw_write(context, std::move(stage));
}

class VersionCollectionTest : public testing::Test {
 protected:
  void SetUp() override { cluster_.simulator.run_for(5s); }

  template <class T>
  T run_task(Task<T> task) {
    return cluster_.simulator.run_task(*machine_.process, std::move(task));
  }
  void set_versioning(bool is_enabled) {
    ASSERT_TRUE(run_task(versions_.set_versioning({key_.bucket, is_enabled})));
  }
  WriteRecord read_record(const ObjectKey& key) {
    return run_task(machine_.client->get_record(key)).value();
  }
  // Returns the error message if the read fails.
  std::string read_etag(const ObjectKey& key) {
    const Result<WriteRecord> record = run_task(machine_.client->get_record(key));
    return record ? record->version->attributes.etag : record.error().message;
  }
  WriteRecord put_version() {
    EXPECT_TRUE(cluster_.put_object(key_.name, kObjectSize));
    return read_record(key_);
  }
  // Passes all writes so far. A horizon advances only while there is garbage.
  void run_checkpoint() {
    const Epoch epoch = cluster_.get_map().epoch;
    ASSERT_TRUE(cluster_.put_object("garbage", 1));
    const WriteRecord garbage = read_record(cluster_.make_key("garbage"));
    if (is_unversioned(*garbage.version)) {
      ASSERT_TRUE(cluster_.delete_object("garbage"));
    } else {
      ASSERT_TRUE(run_task(versions_.remove_version(find_version_key(garbage).value())));
    }
    ASSERT_TRUE(cluster_.call_leader(SetSettingRequest{"max_write_duration", "3s"}));
    ASSERT_TRUE(cluster_.wait_until(
        [&] { return cluster_.get_map().get_group(GroupId{0}).checkpoint.horizon > epoch; }, 90s));
    ASSERT_TRUE(cluster_.call_leader(SetSettingRequest{"max_write_duration", "1h"}));
    cluster_.simulator.run_for(10s);
  }
  void restart_owner(SlotIndex slot, bool keeps_index) {
    Machine& node = *cluster_.list_owners(key_)[slot];
    cluster_.crash_machine(node, CrashMode::kKill);
    if (!keeps_index) {
      SimulatedDisk::Snapshot contents = node.disk->take_snapshot();
      contents.indexes.clear();
      cluster_.replace_disk(node, contents);
    }
    cluster_.start_machine(node);
  }
  Store& get_store(SlotIndex slot) { return cluster_.list_owners(key_)[slot]->node->get_store(); }
  void store_record(SlotIndex slot, const WriteRecord& record) {
    ASSERT_TRUE(
        cluster_.simulator.run_task(*cluster_.list_owners(key_)[slot]->process,
                                    get_store(slot).put_write({GroupId{0}, slot}, record, {}, {})));
  }

  ScriptedCluster cluster_{{.group_count = 1}};
  Machine& machine_ = cluster_.get_operator();
  const ObjectKey key_ = cluster_.make_key("key");
  const ObjectKey null_key_ = make_version_key(key_, kNullVersionId);
  VersionClient& versions_ = machine_.process->adopt_object(
      std::make_unique<VersionClient>(*machine_.connection, *machine_.client));
};

// The removal of the null version has failed before its refresh, below a conditional head.
class UnfinishedNullRemovalTest : public VersionCollectionTest {
 protected:
  void SetUp() override {
    VersionCollectionTest::SetUp();
    put_version();
    set_versioning(true);
    ASSERT_TRUE(run_task(write_conditionally(machine_, key_, "numbered")));
    set_versioning(false);
    ASSERT_TRUE(run_task(versions_.remove_version(null_key_, {}, {.defers_refresh = true})));
    run_checkpoint();
  }
};

TEST_F(UnfinishedNullRemovalTest, LaterNullVersionSurvivesAReplayAndARebuild) {
  ASSERT_TRUE(run_task(write_conditionally(machine_, key_, "later")));
  for (const bool keeps_index : {true, false}) {
    restart_owner(0, keeps_index);
    cluster_.simulator.run_for(30s);
    ASSERT_TRUE(run_task(versions_.refresh_head(key_)));
    EXPECT_EQ(read_etag(null_key_), "later") << keeps_index;
    EXPECT_EQ(read_etag(key_), "later") << keeps_index;
  }
}

TEST_F(UnfinishedNullRemovalTest, RemovalIsCollectedOnceTheHeadHasPassedIt) {
  put_version();
  run_checkpoint();
  const Status status = check_no_garbage(cluster_);
  EXPECT_TRUE(status) << status.error().message;
}

TEST_F(VersionCollectionTest, StageOfANoncurrentVersionIsNotWithdrawn) {
  set_versioning(true);
  const WriteRecord source = put_version();
  ASSERT_TRUE(run_task(machine_.client->link_blobs(key_, source.blobs, {"linked"})));
  const WriteRecord linked = read_record(key_);
  put_version();
  ASSERT_TRUE(run_task(collect_stage(*machine_.connection, linked)));
  EXPECT_EQ(read_etag(find_version_key(linked).value()), "linked");
}

TEST_F(VersionCollectionTest, StageOfACollectedNullVersionHidesNoLaterOne) {
  WriteRecord stage = put_version();
  set_versioning(true);
  put_version();
  set_versioning(false);
  ASSERT_TRUE(run_task(versions_.remove_version(null_key_)));
  run_checkpoint();
  stage.key = null_key_;
  stage.id = draw_write_id(*machine_.process);
  stage.begin_epoch = cluster_.get_map().epoch;
  ASSERT_TRUE(run_task(collect_stage(*machine_.connection, stage)));
  ASSERT_TRUE(run_task(write_conditionally(machine_, key_, "later")));
  EXPECT_EQ(read_etag(null_key_), "later");
}

// The link that has ended the head has missed the null version, whose writer has then failed.
TEST_F(VersionCollectionTest, GuardOfACollectedHeadKeepsTheNullVersion) {
  set_versioning(true);
  set_versioning(false);
  const WriteRecord null_version = put_version();
  WriteRecord link{draw_write_id(*machine_.process),
                   cluster_.get_map().epoch,
                   key_,
                   {},
                   Version{.is_tombstone = true}};
  assign_derived_tag(*link.version, WriteKind::kConditional, null_version.version->tag,
                     {1, link.id});
  link.version->extension.modify_value().is_link = true;
  link.is_saved = true;
  for (SlotIndex slot = 0; slot < kSlotCount; ++slot) store_record(slot, link);
  run_checkpoint();
  ASSERT_EQ(read_record(null_key_).id, null_version.id);
  ASSERT_TRUE(run_task(versions_.refresh_head(key_)));
  EXPECT_EQ(read_etag(null_key_), null_version.version->attributes.etag);
  EXPECT_EQ(cluster_.read_object(key_.name), kObjectSize);
}

TEST_F(VersionCollectionTest, RebuiltIndexesKeepANullVersionThatTheirSourceHasMissed) {
  put_version();
  run_checkpoint();
  MachineList peers = cluster_.list_owners(key_);
  Machine* source = peers.front();
  peers.erase(peers.begin());
  const auto peer_partition = cluster_.add_partition({{source}, peers});
  const auto gateway_partition = cluster_.add_partition({{source}, {&machine_}});
  ASSERT_TRUE(run_task(write_conditionally(machine_, key_, "null")));
  set_versioning(true);
  ASSERT_TRUE(run_task(write_conditionally(machine_, key_, "numbered")));
  cluster_.simulator.run_for(60s);
  store_record(0, read_record(key_));
  ASSERT_NE(get_store(0).find_highest_version({GroupId{0}, 0}, null_key_).value()->record.id,
            read_record(null_key_).id);
  for (SlotIndex slot = 1; slot < kSlotCount; ++slot) restart_owner(slot, /*keeps_index=*/false);
  for (const auto& partition : {peer_partition, gateway_partition})
    cluster_.remove_partition(partition);
  cluster_.simulator.run_for(60s);
  EXPECT_EQ(read_etag(null_key_), "null");
}

}  // namespace
}  // namespace dodeca
