// Versions under wrong clocks, stale gateways and long histories.

#include "bucket/lifecycle.h"
#include "object/bucket_change.h"
#include "object/versioning/version_listing.h"
#include "simulation/cluster/checkers/garbage_checker.h"
#include "simulation/cluster/harness/scripted_cluster.h"
#include "simulation/cluster/harness/test_requester.h"

namespace dodeca {
namespace {

constexpr Duration kDay = 24h;

Task<Result<VersionId>> write_version(ObjectClient& client, ObjectKey key, WallTime time) {
  const std::unique_ptr<ObjectWriter> writer = client.begin_write(std::move(key));
  DODECA_CO_RETURN_IF_ERROR(co_await writer->append(Buffer::copy_from("content")));
  DODECA_CO_RETURN_IF_ERROR(co_await writer->commit({"etag", time}));
  co_return get_version_id(*writer->get_version().extension);
}

Task<> store_result(Task<Result<VersionId>> task, std::optional<Result<VersionId>>& result) {
  result = co_await std::move(task);
}

Task<> revise_label(Machine& gateway, ObjectKey key, std::string label,
                    std::vector<Status>& statuses) {
  TestRequester requester(gateway.process->get_time());
  VersionClient client(*gateway.connection, *gateway.client);
  const auto update = [&](ObjectAttributes& attributes) {
    attributes.metadata["label"] = label;
    return true;
  };
  const Result<Version> version =
      co_await client.revise_version(std::move(key), update, {.requester = &requester});
  statuses.push_back(version.map([](const Version&) {}));
}

class VersionScenarioTest : public testing::Test {
 protected:
  explicit VersionScenarioTest(FeatureVersion feature_version = kLatestFeatureVersion)
      : cluster_({.group_count = 1, .initial_feature_version = feature_version}) {}

  // The clients first need their maps.
  void SetUp() override { cluster_.simulator.run_for(5s); }

  template <class T>
  T run_task(Task<T> task) {
    return cluster_.simulator.run_task(*machine_.process, std::move(task));
  }

  void enable_versioning(std::optional<DefaultRetention> object_lock = {}) {
    const Status status = run_task(versions_.set_versioning({key_.bucket, true, object_lock}));
    ASSERT_TRUE(status) << status.error().message;
  }
  VersionId put_version(Machine& gateway) {
    return cluster_.simulator
        .run_task(*gateway.process,
                  write_version(*gateway.client, key_, gateway.process->get_wall_time()))
        .value();
  }
  Task<Result<VersionId>> remove_version(VersionId id) {
    DODECA_CO_RETURN_IF_ERROR(co_await versions_.remove_version(make_version_key(key_, id)));
    co_return id;
  }
  bool has_version(const VersionId& id) {
    return run_task(versions_.read_version(make_version_key(key_, id))).has_value();
  }
  void set_rule(LifecycleRule rule) {
    const std::string name = find_bucket_name(cluster_.get_map(), key_.bucket);
    const Buffer document(serialize(Lifecycle{{std::move(rule)}}));
    ASSERT_TRUE(run_task(change_bucket(
        *machine_.connection,
        SetBucketConfiguration{{name, key_.bucket, std::string(LifecycleSection::kName), document}},
        nullptr)));
  }
  void shift_all_clocks(Duration change) {
    for (Machine* machine : cluster_.list_machines()) machine->process->shift_wall_clock(change);
  }

  ScriptedCluster cluster_;
  Machine& machine_ = cluster_.get_operator();
  const ObjectKey key_ = cluster_.make_key("key");
  VersionClient& versions_ = machine_.process->adopt_object(
      std::make_unique<VersionClient>(*machine_.connection, *machine_.client));
};

TEST_F(VersionScenarioTest, RetentionEndsOnlyByTheClocksOfMostOwners) {
  enable_versioning(DefaultRetention{RetentionMode::kCompliance, 2});
  const ObjectKey key = make_version_key(key_, put_version(machine_));
  machine_.process->shift_wall_clock(3 * kDay);
  for (int slot = 0; slot < 4; ++slot)
    cluster_.list_owners(key_)[slot]->process->shift_wall_clock(3 * kDay);
  EXPECT_TRUE(
      has_error_code(run_task(versions_.remove_version(key, {}, {.bypasses_governance = true})),
                     ErrorCode::kPermissionDenied));
  shift_all_clocks(3 * kDay);
  EXPECT_TRUE(run_task(versions_.remove_version(key)).value());
}

TEST_F(VersionScenarioTest, LifecycleIgnoresTheClockOfItsOwnNode) {
  enable_versioning();
  const VersionId old_id = put_version(machine_);
  const VersionId latest_id = put_version(machine_);
  set_rule({.is_enabled = true, .noncurrent_days = 1});
  cluster_.list_owners(key_)[0]->process->shift_wall_clock(30 * kDay);
  cluster_.simulator.run_for(130s);
  EXPECT_TRUE(has_version(old_id));
  shift_all_clocks(3 * kDay);
  cluster_.simulator.run_for(70s);
  EXPECT_FALSE(has_version(old_id));
  EXPECT_TRUE(has_version(latest_id));
}

TEST_F(VersionScenarioTest, GatewayThatMissedTheEnablingKeepsTheNullVersion) {
  Machine& gateway = *cluster_.get_gateways()[0];
  ASSERT_EQ(put_version(gateway), kNullVersionId);
  const auto partition = cluster_.add_partition({{&gateway}});
  enable_versioning();
  ASSERT_EQ(gateway.connection->get_map()->find_versioning(key_.bucket), nullptr);
  cluster_.remove_partition(partition);
  EXPECT_NE(put_version(gateway), kNullVersionId);
  EXPECT_TRUE(has_version(kNullVersionId));
}

// The removal's link has a higher tag than the paused write, and its scan can miss that version.
// The removal waits for the write during the short pause, and makes it void during the long one.
TEST_F(VersionScenarioTest, PausedWriteIsTheLatestAfterTheRemovalOfALaterOne) {
  enable_versioning();
  Machine& gateway = *cluster_.get_gateways()[0];
  VersionId expected_id = put_version(gateway);
  for (const Duration pause : {1s, 10s}) {
    for (Duration delay = 0us;; delay += 500us) {
      SCOPED_TRACE(fmt::format("pause_s={} delay_us={}", pause / 1s, delay / 1us));
      std::optional<Result<VersionId>> id;
      gateway.process->spawn(
          store_result(write_version(*gateway.client, key_, gateway.process->get_wall_time()), id));
      cluster_.simulator.run_for(delay);
      const bool is_finished = id.has_value();
      cluster_.set_paused(gateway, true);
      std::optional<Result<VersionId>> removed_id;
      machine_.process->spawn(store_result(remove_version(put_version(machine_)), removed_id));
      cluster_.simulator.run_for(pause);
      cluster_.set_paused(gateway, false);
      ASSERT_TRUE(cluster_.simulator.run_until([&] { return id && removed_id; }, 60s));
      ASSERT_TRUE(*removed_id);
      ASSERT_TRUE(*id || pause == 10s);
      expected_id = id->value_or(expected_id);
      const WriteRecord head = run_task(machine_.client->get_record(key_)).value();
      ASSERT_TRUE(get_version_id(*head.version->extension) == expected_id);
      if (is_finished) break;
    }
  }
}

class VersionScenarioBeforeUpgradeTest : public VersionScenarioTest {
 protected:
  VersionScenarioBeforeUpgradeTest() : VersionScenarioTest(kFeatureVersion4) {}
};

// No stage has a ticket, so the write commits after the removal's link, and refreshes the head.
TEST_F(VersionScenarioBeforeUpgradeTest, PausedWriteIsTheLatestAfterTheRemovalOfALaterOne) {
  enable_versioning();
  Machine& gateway = *cluster_.get_gateways()[0];
  put_version(gateway);
  for (Duration delay = 0us;; delay += 500us) {
    std::optional<Result<VersionId>> id;
    gateway.process->spawn(
        store_result(write_version(*gateway.client, key_, gateway.process->get_wall_time()), id));
    cluster_.simulator.run_for(delay);
    if (id) break;
    cluster_.set_paused(gateway, true);
    EXPECT_TRUE(run_task(remove_version(put_version(machine_))));
    cluster_.set_paused(gateway, false);
    cluster_.simulator.run_until([&] { return id.has_value(); }, 60s);
    const WriteRecord head = run_task(machine_.client->get_record(key_)).value();
    ASSERT_TRUE(get_version_id(*head.version->extension) == id.value().value())
        << "delay_us=" << delay / 1us;
  }
}

TEST_F(VersionScenarioTest, RefusesNoChangeOfAVersionBesideWritesOfOthers) {
  constexpr std::size_t kChangeCount = 48;
  enable_versioning();
  Machine& gateway = *cluster_.get_gateways()[0];
  const ObjectKey key = make_version_key(key_, put_version(gateway));
  std::vector<Status> statuses;
  for (std::size_t index = 0; index < kChangeCount; ++index)
    gateway.process->spawn(revise_label(gateway, key, std::to_string(index), statuses));
  const TimePoint deadline = gateway.process->get_time() + 60s;
  while (statuses.size() < kChangeCount && gateway.process->get_time() < deadline)
    put_version(machine_);
  ASSERT_EQ(statuses.size(), kChangeCount);
  for (const Status& status : statuses) EXPECT_TRUE(status) << status.error().message;
}

// All entries of a DeleteObjects have one arrival.
TEST_F(VersionScenarioTest, SlowBatchRemovesEachVersionOfAName) {
  std::vector ids = {put_version(machine_)};
  enable_versioning();
  for (int index = 0; index < 5; ++index) ids.push_back(put_version(machine_));
  TestRequester requester(machine_.process->get_time());
  cluster_.simulator.run_for(2s);
  for (const VersionId& id : ids) {
    const ObjectKey key = make_version_key(key_, id);
    EXPECT_TRUE(run_task(versions_.remove_version(key, {}, {.requester = &requester})));
    EXPECT_FALSE(has_version(id));
  }
}

TEST_F(VersionScenarioTest, RejectedChangeOfAVersionFromBeforeTheVersioningLeavesNoRecord) {
  ASSERT_TRUE(cluster_.call_leader(SetSettingRequest{"max_write_duration", "3s"}));
  const ObjectKey key = make_version_key(key_, put_version(machine_));
  enable_versioning();
  // The first call precedes the stage.
  int call_count = 0;
  const auto update = [&](ObjectAttributes& /*attributes*/) { return ++call_count == 1; };
  EXPECT_TRUE(
      has_error_code(run_task(versions_.revise_version(key, update)), ErrorCode::kConditionFailed));
  EXPECT_TRUE(cluster_.wait_until([&] { return check_no_garbage(cluster_).has_value(); }, 90s));
  EXPECT_TRUE(run_task(versions_.revise_version(key, [](ObjectAttributes&) { return true; })));
}

TEST_F(VersionScenarioTest, LongHistoryAddsNoEvents) {
  enable_versioning();
  const auto count_events = [&] {
    const std::uint64_t start_count = cluster_.simulator.get_event_count();
    for (int index = 0; index < 20; ++index) {
      const VersionId id = put_version(machine_);
      EXPECT_TRUE(run_task(versions_.remove_version(make_version_key(key_, id))).value());
      EXPECT_TRUE(cluster_.read_object("key"));
    }
    return cluster_.simulator.get_event_count() - start_count;
  };
  put_version(machine_);
  const std::uint64_t short_history_count = count_events();
  for (int index = 0; index < 2000; ++index) put_version(machine_);
  EXPECT_LT(count_events(), short_history_count * 3 / 2);
}

}  // namespace
}  // namespace dodeca
