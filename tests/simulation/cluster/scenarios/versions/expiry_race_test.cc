// A deletion by a lifecycle rule is interrupted at each step, and a client invalidates the rule.

#include "bucket/lifecycle.h"
#include "object/bucket_change.h"
#include "object/consensus/commands/settlement.h"
#include "object/versioning/version_client.h"
#include "record/index_name.h"
#include "simulation/cluster/harness/scripted_cluster.h"

namespace dodeca {
namespace {

constexpr Duration kDayLength = 1s;
constexpr Duration kDelayStep = 400us;

enum class Fault : std::uint8_t { kPause, kPartition, kCrash };

Task<Result<ObjectKey>> write_version(ObjectClient& client, ObjectKey key) {
  const std::unique_ptr<ObjectWriter> writer = client.begin_write(key);
  DODECA_CO_RETURN_IF_ERROR(co_await writer->commit({"etag"}));
  co_return make_version_key(key, get_version_id(*writer->get_version().extension));
}

Task<Status> finish_pending_write(ClusterConnection& connection, ObjectKey key) {
  ReadContext context{connection};
  co_return co_await settle_key(context, key.kind == KeyKind::kUpload ? make_head_key(key) : key,
                                [](const WriteRecord&) { return true; });
}

class ExpiryScenario : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.call_leader(SetSettingRequest{"lifecycle_day_length", "1s"}));
    cluster_.simulator.run_for(5s);
  }

  template <class T>
  T run_task(Task<T> task) {
    return cluster_.simulator.run_task(*client_.process, std::move(task));
  }
  void set_rule(BucketId bucket, std::optional<LifecycleRule> rule) {
    SectionChange change{find_bucket_name(cluster_.get_map(), bucket), bucket,
                         std::string(LifecycleSection::kName)};
    if (rule) change.document = Buffer(serialize(Lifecycle{{std::move(*rule)}}));
    const Result<Epoch> epoch = run_task(
        change_bucket(*client_.connection, SetBucketConfiguration{std::move(change)}, nullptr));
    ASSERT_TRUE(epoch) << epoch.error().message;
  }
  ObjectKey put_version(const ObjectKey& key) {
    return run_task(write_version(*client_.client, key)).value();
  }
  void enable_versioning() { ASSERT_TRUE(run_task(versions_.set_versioning({bucket_, true}))); }
  bool has_record(const ObjectKey& key) {
    const Result<WriteRecord> record = run_task(client_.client->get_record(key));
    EXPECT_TRUE(record || has_error_code(record, ErrorCode::kNotFound));
    return record && !is_deleted(*record->version);
  }

  ScriptedCluster cluster_{{.group_count = 1}};
  Machine& client_ = cluster_.get_operator();
  const BucketId bucket_ = cluster_.get_bucket();
  VersionClient& versions_ = client_.process->adopt_object(
      std::make_unique<VersionClient>(*client_.connection, *client_.client));
};

class ExpiryRaceTest : public ExpiryScenario, public testing::WithParamInterface<Fault> {
 protected:
  // `create_target` returns the key that `rule` deletes first. If that exists after
  // `invalidate_rule`, it must stay.
  void check_each_step(LifecycleRule rule,
                       const std::function<ObjectKey(const ObjectKey& key)>& create_target,
                       const std::function<void()>& invalidate_rule) {
    rule.is_enabled = true;
    int kept_count = 0;
    for (bool is_finished = false; !is_finished && !HasFailure();) {
      SCOPED_TRACE(testing::Message() << "delay_us=" << delay_ / 1us);
      rule.filter.prefix = fmt::format("key{}.", delay_ / 1us);
      const ObjectKey target = create_target(cluster_.make_key(*rule.filter.prefix));
      set_rule(bucket_, rule);
      ASSERT_TRUE(cluster_.simulator.run_until([&] { return is_staged(target); }, 10s));
      cluster_.simulator.run_for(std::exchange(delay_, delay_ + kDelayStep));
      is_finished = !is_staged(target);
      const std::function<void()> end_fault = begin_fault();
      invalidate_rule();
      const bool is_kept = has_record(target);
      end_fault();
      cluster_.simulator.run_for(5 * kDayLength);
      ASSERT_TRUE(run_task(finish_pending_write(*client_.connection, target)));
      EXPECT_EQ(has_record(target), is_kept);
      kept_count += is_kept ? 1 : 0;
    }
    EXPECT_GT(kept_count, 0);
  }
  void check_rule_deletion(LifecycleRule rule,
                           const std::function<ObjectKey(const ObjectKey& key)>& create_target) {
    check_each_step(std::move(rule), create_target, [&] { set_rule(bucket_, std::nullopt); });
  }
  void check_successor_removal(std::uint32_t kept_count, std::size_t successor_index) {
    enable_versioning();
    std::vector<ObjectKey> successors;
    const auto create_target = [&](const ObjectKey& key) {
      ObjectKey target = put_version(key);
      successors.clear();
      while (successors.size() <= kept_count) successors.push_back(put_version(key));
      return target;
    };
    check_each_step(
        {.noncurrent_days = 1, .kept_noncurrent_count = kept_count}, create_target,
        [&] { ASSERT_TRUE(run_task(versions_.remove_version(successors[successor_index]))); });
  }

 private:
  bool is_staged(const ObjectKey& key) {
    Store& store = owners_.back()->node->get_store();
    return store.find_key_state({GroupId(), kSlotCount - 1}, key).value().has_staged_writes;
  }
  // Interrupts the node that applies the rules.
  std::function<void()> begin_fault() {
    Machine& node = *owners_.front();
    if (GetParam() == Fault::kPause) {
      cluster_.set_paused(node, true);
      return [&] { cluster_.set_paused(node, false); };
    }
    if (GetParam() == Fault::kCrash) {
      cluster_.crash_machine(node, CrashMode::kKill);
      return [&] { cluster_.start_machine(node); };
    }
    const auto partition = cluster_.add_partition({{&node}});
    cluster_.simulator.run_for(50ms);
    return [this, partition] { cluster_.remove_partition(partition); };
  }

  const MachineList owners_ = cluster_.list_owners(cluster_.make_key("key"));
  Duration delay_{};
};

TEST_P(ExpiryRaceTest, VersionThatIsTheLatestAgainStays) { check_successor_removal(0, 0); }

TEST_P(ExpiryRaceTest, VersionThatIsAmongTheKeptOnesAgainStays) { check_successor_removal(2, 1); }

TEST_P(ExpiryRaceTest, ObjectStaysAfterTheDeletionOfItsRule) {
  check_rule_deletion({.days = 1}, [&](const ObjectKey& key) {
    put_version(key);
    return key;
  });
}

TEST_P(ExpiryRaceTest, VersionStaysAfterTheDeletionOfItsRule) {
  enable_versioning();
  check_rule_deletion({.noncurrent_days = 1}, [&](const ObjectKey& key) {
    ObjectKey target = put_version(key);
    put_version(key);
    return target;
  });
}

TEST_P(ExpiryRaceTest, UploadStaysAfterTheDeletionOfItsRule) {
  check_rule_deletion({.upload_days = 1}, [&](const ObjectKey& key) {
    return make_upload_key(key, run_task(client_.client->create_upload(key, {})).value());
  });
}

INSTANTIATE_TEST_SUITE_P(Faults, ExpiryRaceTest,
                         testing::Values(Fault::kPause, Fault::kPartition, Fault::kCrash));

using ExpiryScheduleTest = ExpiryScenario;

TEST_F(ExpiryScheduleTest, LargeExpiryDelaysNoRuleOfAnotherBucket) {
  constexpr int kObjectCount = 500;  // The node deletes 50 per second.
  ASSERT_TRUE(cluster_.call_leader(CreateBucketRequest{"other", 7}));
  cluster_.simulator.run_for(1s);
  const ObjectKey other_key{cluster_.get_map().buckets.at("other").id, "key"};
  put_version(other_key);
  for (int index = 0; index < kObjectCount; ++index)
    put_version(cluster_.make_key(std::to_string(index)));
  cluster_.simulator.run_for(2 * kDayLength);
  set_rule(bucket_, LifecycleRule{.is_enabled = true, .days = 1});
  cluster_.simulator.run_for(kDayLength);
  set_rule(other_key.bucket, LifecycleRule{.is_enabled = true, .days = 1});
  cluster_.simulator.run_for(kDayLength);
  EXPECT_FALSE(has_record(other_key));
  EXPECT_FALSE(cluster_.list_names().value().empty());
}

TEST_F(ExpiryScheduleTest, PassKeepsTheVersionsThatARemovalHasMadeTheLatestSinceItsListing) {
  enable_versioning();
  std::vector<ObjectKey> keys(20);
  for (ObjectKey& key : keys) key = put_version(cluster_.make_key("key"));
  cluster_.simulator.run_for(2 * kDayLength);
  set_rule(bucket_,
           LifecycleRule{.is_enabled = true, .noncurrent_days = 1, .kept_noncurrent_count = 1});
  for (int count = 0; count < 1000 && has_record(keys.front()); ++count)
    cluster_.simulator.run_for(5ms);
  ASSERT_TRUE(run_task(versions_.remove_version(keys[19])));
  ASSERT_TRUE(run_task(versions_.remove_version(keys[18])));
  cluster_.simulator.run_for(5 * kDayLength);
  for (std::size_t index = 0; index < 18; ++index) EXPECT_EQ(has_record(keys[index]), index >= 16);
}

TEST_F(ExpiryScheduleTest, SlowClockOfTheNodeDelaysNoExpiry) {
  const ObjectKey key = cluster_.make_key("key");
  put_version(key);
  cluster_.list_owners(key).front()->process->shift_wall_clock(-24h);
  set_rule(bucket_, LifecycleRule{.is_enabled = true, .days = 1});
  cluster_.simulator.run_for(4 * kDayLength);
  EXPECT_FALSE(has_record(key));
}

}  // namespace
}  // namespace dodeca
