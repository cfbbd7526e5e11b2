#include "common/rare_path.h"
#include "object/bucket_deletion.h"
#include "object/versions/bucket_versioning.h"
#include "object/versions/version_expiry.h"
#include "object/versions/version_listing.h"
#include "object/write/quorum_write.h"
#include "simulation/cluster/garbage_checker.h"
#include "simulation/cluster/multipart_workload.h"
#include "simulation/cluster/scripted_cluster.h"

namespace dodeca {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The content of each version is its ETag. The operator configures the bucket.
class VersioningTest : public testing::Test {
 protected:
  VersioningTest() { rare_path_counts = &path_counts_; }
  ~VersioningTest() override { rare_path_counts = nullptr; }

  Machine& get_gateway() { return *cluster_.get_gateways().front(); }
  ObjectClient& get_client() { return *get_gateway().client; }
  ObjectKey get_key() { return cluster_.make_key(name_); }
  template <class T>
  T run_task(Task<T> task) {
    return cluster_.simulator.run_task(*get_gateway().process, std::move(task));
  }

  Status configure_bucket(ConfigureVersioningRequest request) {
    request.name = "bucket";
    request.bucket_id = cluster_.get_bucket();
    Machine& machine = cluster_.get_operator();
    return cluster_.simulator.run_task(
        *machine.process, configure_versioning(*machine.connection, std::move(request)));
  }
  void set_versioning(bool is_enabled) {
    ASSERT_TRUE(configure_bucket({.is_enabled = is_enabled}));
  }
  void enable_lock(DefaultRetention retention = {}) {
    ASSERT_TRUE(configure_bucket({.is_enabled = true, .default_retention = retention}));
  }
  VersionId put_version(const std::string& content, WriteCondition condition = {}) {
    const auto writer = get_client().begin_write(get_key(), std::move(condition));
    EXPECT_TRUE(run_task(writer->append(Buffer::copy_from(content))));
    EXPECT_TRUE(run_task(writer->commit({content, get_gateway().process->get_wall_time()})));
    return writer->get_version_id();
  }
  void add_delete_marker() { EXPECT_TRUE(run_task(get_client().delete_object(get_key()))); }
  Status change_version(VersionId id, VersionChange change = {}) {
    return run_task(get_client().change_version(make_version_key(get_key(), id), std::move(change)))
        .map([](const auto&) {});
  }
  Status set_lock(VersionId id, ObjectLock lock) {
    return change_version(
        id, {[&](ObjectAttributes& attributes) { set_object_lock(lock, attributes.metadata); }});
  }
  std::string read_latest_content() {
    const auto reader = run_task(get_client().open_object(get_key(), {}));
    return reader ? run_task(read_content(**reader)).value() : reader.error().message;
  }
  // Returns "NAME=ETAG" for each version, with a star for a latest one.
  std::vector<std::string> list_history(std::size_t page_size = 1000, std::string delimiter = "") {
    std::vector<std::string> history;
    VersionQuery query{{cluster_.get_bucket(), "", std::move(delimiter), "", page_size}};
    for (bool is_truncated = true; is_truncated;) {
      const VersionPage page =
          run_task(list_versions(*get_gateway().connection, get_client(), query)).value();
      for (const VersionEntry& entry : page.entries) {
        history.push_back(entry.is_common_prefix
                              ? entry.name
                              : entry.name + "=" + entry.etag + (entry.is_latest ? "*" : ""));
        query.objects.start_after = entry.name;
        query.start_after_version = entry.get_rank();
      }
      is_truncated = page.is_truncated;
    }
    return history;
  }
  // The gateway learns of the change only from the owners' fence.
  void change_bucket_unnoticed(const std::function<void()>& change) {
    const auto partition = cluster_.add_partition({{&get_gateway()}, cluster_.get_monitors()});
    change();
    cluster_.simulator.schedule_event(20ms,
                                      [this, partition] { cluster_.remove_partition(partition); });
  }
  void shift_all_clocks(Duration change) {
    for (Machine* machine : cluster_.list_machines()) machine->process->shift_wall_clock(change);
  }
  Status run_expiry() {
    cluster_.simulator.run_for(1s);
    return run_task(expire_versions(*get_gateway().connection, get_client(), "bucket"));
  }

  RarePathCounts path_counts_;
  ScriptedCluster cluster_{{.cache_bytes = 1 << 20, .witness = kEagerWitness}};
  std::string name_ = "a";
};

TEST_F(VersioningTest, NullVersionIsReplacedOnlyWhileVersioningIsSuspended) {
  put_version("1");
  set_versioning(true);
  put_version("2");
  EXPECT_THAT(list_history(), ElementsAre("a=2*", "a=1"));
  set_versioning(false);
  EXPECT_TRUE(put_version("3", [](const WriteRecord* base) {
                return base->version->attributes.etag == "2";
              }).is_null());
  EXPECT_EQ(read_latest_content(), "3");
  set_versioning(true);
  const VersionId id = put_version(
      "4", [](const WriteRecord* base) { return base->version->attributes.etag == "3"; });
  EXPECT_THAT(list_history(1), ElementsAre("a=4*", "a=3", "a=2"));
  ASSERT_TRUE(change_version(id));
  EXPECT_EQ(read_latest_content(), "3");
  set_versioning(false);
  add_delete_marker();
  EXPECT_THAT(list_history(), ElementsAre("a=-*", "a=2"));
  EXPECT_THAT(cluster_.list_names().value(), IsEmpty());
  ASSERT_TRUE(change_version({}));
  EXPECT_EQ(read_latest_content(), "2");
}

TEST_F(VersioningTest, StaleGatewayNeitherOverwritesNorOmitsTheDefaultRetention) {
  put_version("1");
  change_bucket_unnoticed([this] { enable_lock({RetentionMode::kCompliance, 1}); });
  const VersionId id = put_version("2");
  EXPECT_EQ(path_counts_["write changes its object version after the stage"], 1);
  EXPECT_THAT(list_history(), ElementsAre("a=2*", "a=1"));
  EXPECT_EQ(cluster_.read_object("a").value(), 1);
  EXPECT_TRUE(has_error_code(change_version(id), ErrorCode::kLocked));
}

TEST_F(VersioningTest, StaleGatewayDoesNotServeItsCachedNullVersion) {
  put_version("1");
  for (int count = 0; count < 5; ++count) EXPECT_EQ(read_latest_content(), "1");
  change_bucket_unnoticed([this] {
    set_versioning(true);
    ASSERT_TRUE(cluster_.put_object("a", 2));
  });
  EXPECT_EQ(read_latest_content(), "xx");
}

TEST_F(VersioningTest, WriteThatRequiresANewVersionFailsAfterAnUnnoticedSuspension) {
  put_version("1");
  set_versioning(true);
  put_version("2");
  change_bucket_unnoticed([this] { set_versioning(false); });
  EXPECT_FALSE(
      run_task(get_client().link_blobs(make_version_key(get_key(), kMaxVersionId), {}, {"3"})));
  EXPECT_THAT(list_history(), ElementsAre("a=2*", "a=1"));
}

TEST_F(VersioningTest, ListingsPassObjectsWithManyVersions) {
  for (const char* name : {"a", "c/null", "e"}) {
    name_ = name;
    put_version("0");
  }
  set_versioning(true);
  std::vector<std::string> expected_names = {"a"};
  for (int index = 10; index < 30; ++index) {
    expected_names.push_back(name_ = fmt::format("b/{}", index));
    for (int count = 0; count < 20 + index; ++count) put_version("1");
  }
  name_ = "c/null";
  add_delete_marker();
  expected_names.emplace_back("e");
  EXPECT_EQ(cluster_.list_names().value(), expected_names);
  const ListPage page = run_task(list_objects(*get_gateway().connection, get_client(),
                                              {cluster_.get_bucket(), "", "/"}))
                            .value();
  EXPECT_EQ(page.entries.size(), 3);
  EXPECT_THAT(list_history(1, "/"), ElementsAre("a=0*", "b/", "c/", "e=0*"));
  EXPECT_EQ(list_history().size(), 794);
  EXPECT_EQ(list_history(33), list_history());
}

TEST_F(VersioningTest, BucketWithOnlyADeleteMarkerIsNotEmpty) {
  set_versioning(true);
  const auto writer = get_client().begin_write(get_key());
  ASSERT_TRUE(run_task(writer->commit_deletion()));
  const auto try_deletion = [this] {
    return run_task(delete_bucket(*get_gateway().connection, cluster_.get_bucket(), {}));
  };
  EXPECT_TRUE(has_error_code(try_deletion(), ErrorCode::kFailedPrecondition));
  ASSERT_TRUE(change_version(writer->get_version_id()));
  EXPECT_TRUE(try_deletion());
  EXPECT_THAT(cluster_.get_map().header.versioned_buckets, IsEmpty());
}

TEST_F(VersioningTest, BucketDeletionAfterTheStageIsNoFailedCondition) {
  set_versioning(true);
  ASSERT_TRUE(change_version(put_version("1")));
  const auto add_marker = [](ObjectClient& client, ObjectKey key, Status& status) -> Task<> {
    status = co_await client.delete_object(std::move(key));
  };
  Status status;
  change_bucket_unnoticed([&] {
    get_gateway().process->spawn(add_marker(get_client(), get_key(), status));
    cluster_.simulator.run_for(100ms);  // The write is staged, and waits for its majority probe.
    Machine& machine = cluster_.get_operator();
    ASSERT_TRUE(cluster_.simulator.run_task(
        *machine.process, delete_bucket(*machine.connection, cluster_.get_bucket(), {})));
    EXPECT_FALSE(run_task(get_client().get_record(get_key())));  // The fence brings the new map.
  });
  cluster_.simulator.run_for(30s);
  ASSERT_FALSE(status);
  EXPECT_NE(status.error().code, ErrorCode::kConditionFailed);
  EXPECT_THAT(status.error().message, testing::HasSubstr("is deleted"));
}

TEST_F(VersioningTest, FastClocksOfAGatewayAndItsNodesDoNotEndARetention) {
  enable_lock({RetentionMode::kCompliance, 1});
  EXPECT_TRUE(
      has_error_code(configure_bucket({.is_enabled = false}), ErrorCode::kFailedPrecondition));
  const VersionId id = put_version("1");
  put_version("2");
  for (Machine* machine : {&get_gateway(), cluster_.get_nodes()[0], cluster_.get_nodes()[1]}) {
    machine->process->shift_wall_clock(48h);
  }
  EXPECT_FALSE(change_version(id, {.bypasses_governance = true}));
  EXPECT_FALSE(set_lock(id, {}));
  EXPECT_GT(path_counts_["owner enforces an object lock"], 0);
  ASSERT_TRUE(cluster_.call_leader(SetSettingRequest{"max_write_duration", "3s"}));
  ASSERT_TRUE(cluster_.wait_until([&] { return check_no_garbage(cluster_).has_value(); }, 90s));
  EXPECT_THAT(list_history(), ElementsAre("a=2*", "a=1"));
  shift_all_clocks(24h);
  EXPECT_TRUE(change_version(id));
  EXPECT_THAT(list_history(), ElementsAre("a=2*"));
}

TEST_F(VersioningTest, OwnersProtectALockedNullVersionFromAWriterThatIgnoresVersioning) {
  put_version("1");
  enable_lock();
  ASSERT_TRUE(set_lock({}, {.legal_hold = true}));
  cluster_.simulator.run_for(1s);
  QuorumWrite overwrite(*get_gateway().connection, get_key());
  EXPECT_FALSE(run_task(overwrite.commit({"2"})));
  QuorumWrite deletion(*get_gateway().connection, get_key());
  EXPECT_FALSE(run_task(deletion.commit_tombstone()));
  EXPECT_EQ(read_latest_content(), "1");
}

// An owner that lacks the legal hold would accept the tombstone, and the others would pull it.
TEST_F(VersioningTest, RepeatedCommitFromBeforeVersioningRemovesNoLockedNullVersion) {
  put_version("1");
  Machine& remover = *cluster_.get_gateways().back();
  const auto delete_key = [](ObjectClient& client, ObjectKey key) -> Task<> {
    std::ignore = co_await client.delete_object(std::move(key));
  };
  // After this write, the next one needs no monitor before its stage.
  cluster_.simulator.run_task(*remover.process,
                              delete_key(*remover.client, cluster_.make_key("other")));
  auto partition = cluster_.add_partition({{&remover}, cluster_.get_monitors()});
  remover.process->spawn(delete_key(*remover.client, get_key()));
  cluster_.simulator.run_for(100ms);
  cluster_.remove_partition(partition);
  partition = cluster_.add_partition({{&remover}, cluster_.get_nodes()});
  cluster_.simulator.run_for(500ms);  // The deletion has its tag, and no owner has its commit.

  enable_lock();
  const auto add_hold = [](ObjectClient& client, ObjectKey key, bool& is_held) -> Task<> {
    const VersionChange change{[](ObjectAttributes& attributes) {
      set_object_lock({.legal_hold = true}, attributes.metadata);
    }};
    is_held = (co_await client.change_version(std::move(key), change)).value().has_value();
  };
  bool is_held = false;
  // This owner answers the check for interrupted overwrites, and stores the hold only later.
  SimulatedDiskOptions& disk_options = cluster_.get_nodes()[0]->disk->get_options();
  disk_options.is_stalled = true;
  get_gateway().process->spawn(add_hold(get_client(), make_version_key(get_key(), {}), is_held));
  ASSERT_TRUE(cluster_.simulator.run_until([&] { return is_held; }, 2s));
  cluster_.remove_partition(partition);
  cluster_.simulator.run_for(1500ms);
  disk_options.is_stalled = false;
  cluster_.simulator.run_for(20s);
  EXPECT_EQ(read_latest_content(), "1");
}

TEST_F(VersioningTest, LegalHoldSucceedsOnlyIfAnInterruptedRemovalNeverTakesEffect) {
  enable_lock();
  const auto remove_version = [](ObjectClient& client, ObjectKey key, bool& is_finished) -> Task<> {
    is_finished = (co_await client.change_version(std::move(key), {})).has_value();
  };
  std::set<bool> outcomes;
  bool is_finished = false;
  for (Duration delay = 250us; !is_finished; delay += 250us) {
    const ObjectKey key = make_version_key(get_key(), put_version("1"));
    Machine& remover = *cluster_.get_gateways().back();
    remover.process->spawn(remove_version(*remover.client, key, is_finished));
    cluster_.simulator.run_for(delay);
    cluster_.crash_machine(remover, CrashMode::kPowerLoss);
    cluster_.start_machine(remover);
    const auto add_hold = [](ObjectAttributes& attributes) {
      set_object_lock({.legal_hold = true}, attributes.metadata);
    };
    const bool is_held = run_task(get_client().change_version(key, {add_hold})).value().has_value();
    cluster_.simulator.run_for(6s);
    EXPECT_EQ(run_task(get_client().get_record(key)).has_value(), is_held);
    outcomes.insert(is_held);
  }
  EXPECT_EQ(outcomes.size(), 2);
}

TEST_F(VersioningTest, LifecycleRemovesOnlyExpiredUnlockedVersionsOfItsPrefix) {
  enable_lock();
  for (const char* name : {"deleted", "held", "kept", "other"}) {
    name_ = name;
    const VersionId id = put_version("1");
    if (name_ == "held") ASSERT_TRUE(set_lock(id, {.legal_hold = true}));
    put_version("2");
    add_delete_marker();
  }
  ASSERT_TRUE(configure_bucket({.lifecycle_rules = {{{"1", "deleted", true, true, 2, 0, true},
                                                     {"2", "held", true, true, 2, 0, true},
                                                     {"3", "kept", true, true, 2, 1, true},
                                                     {"4", "other", true, false, 2, 0, true}}}}));
  shift_all_clocks(47h);
  EXPECT_TRUE(run_expiry());
  get_gateway().process->shift_wall_clock(240h);
  EXPECT_FALSE(run_expiry());
  EXPECT_EQ(list_history().size(), 12);
  shift_all_clocks(25h);
  EXPECT_TRUE(run_expiry());
  EXPECT_THAT(list_history(), ElementsAre("held=-*", "held=1", "kept=-*", "kept=2", "other=-*",
                                          "other=2", "other=1"));
}

TEST_F(VersioningTest, LostVersionIsNamedUntilItIsRemoved) {
  set_versioning(true);
  const VersionId lost_id = put_version("lost");
  for (int index = 0; index <= kParitySlotCount; ++index) {
    cluster_.replace_disk(*cluster_.get_nodes()[index], {});
    cluster_.start_machine(*cluster_.get_nodes()[index]);
  }
  cluster_.simulator.run_for(20s);
  put_version("new");
  EXPECT_EQ(read_latest_content(), "new");
  EXPECT_THAT(cluster_.run_audit().lost_keys, ElementsAre(make_version_key(get_key(), lost_id)));
  ASSERT_TRUE(change_version(lost_id));
  cluster_.simulator.run_for(5s);
  EXPECT_EQ(cluster_.get_status().lost_object_count, 0);
  EXPECT_TRUE(cluster_.run_audit().is_clean());
}

}  // namespace
}  // namespace dodeca
