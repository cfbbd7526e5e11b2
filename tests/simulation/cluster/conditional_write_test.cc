#include <gtest/gtest.h>

#include "common/rare_path.h"
#include "object/write/version_time.h"
#include "simulation/cluster/checked_cluster.h"
#include "simulation/cluster/garbage_checker.h"

namespace dodeca {
namespace {

constexpr BucketId kBucket{77};  // The workload lists its own bucket.

// The ETag of the object is a number, and an absent object counts as 0.
class ConditionalWriteTest : public testing::Test {
 protected:
  ~ConditionalWriteTest() override { rare_path_counts = nullptr; }
  void SetUp() override {
    rare_path_counts = &path_counts_;
    ASSERT_TRUE(cluster_.call_leader(CreateBucketRequest{"other", to_integer(kBucket)}));
  }
  void TearDown() override {
    cluster_.check_final_state();
    EXPECT_EQ(cluster_.report.violation, "");
  }

  Machine& get_gateway(int index) { return *cluster_.get_gateways()[index % 2]; }
  ObjectKey get_key() const { return {kBucket, key_name_}; }
  Task<Result<int>> read_number(Machine& gateway) {
    const Result<WriteRecord> record = co_await gateway.client->get_record(get_key());
    if (has_error_code(record, ErrorCode::kNotFound)) co_return 0;
    DODECA_CO_RETURN_IF_ERROR(record);
    co_return std::stoi(record->version->attributes.etag);
  }
  Task<Status> replace_number(Machine& gateway, int expected_number, int number) {
    const WriteCondition condition = [&](const ObjectAttributes* attributes) {
      return (attributes != nullptr ? std::stoi(attributes->etag) : 0) == expected_number;
    };
    if (number == 0) co_return co_await gateway.client->delete_object(get_key(), condition);
    const auto writer = gateway.client->begin_write(get_key(), condition);
    DODECA_CO_RETURN_IF_ERROR(co_await writer->append(Buffer(std::string(1000, 'a'))));
    co_return co_await writer->commit({std::to_string(number), gateway.process->get_wall_time()});
  }
  Task<> run_increments(Machine& gateway, int count) {
    while (count > 0) {
      const int number = (co_await read_number(gateway)).value();
      const Status status = co_await replace_number(gateway, number, number + 1);
      EXPECT_TRUE(status || status.error().code == ErrorCode::kConditionFailed)
          << status.error().message;
      if (status) --count;
    }
    ++finished_count_;
  }
  Task<> try_creation(Machine& gateway) {
    std::ignore = co_await replace_number(gateway, 0, 1);
    ++finished_count_;
  }
  template <class T>
  T run_on_gateway(Task<T> task) {
    return cluster_.simulator.run_task(*get_gateway(0).process, std::move(task));
  }
  void wait_for_collection() {
    cluster_.simulator.run_for(5s);
    ASSERT_TRUE(cluster_.wait_until([&] { return check_no_garbage(cluster_).has_value(); }, 90s));
  }
  // Returns false if the creation has finished before the crash.
  bool interrupt_creation(Duration delay) {
    finished_count_ = 0;
    get_gateway(1).process->spawn(try_creation(get_gateway(1)));
    cluster_.simulator.run_for(delay);
    cluster_.crash_machine(get_gateway(1), CrashMode::kPowerLoss);
    cluster_.start_machine(get_gateway(1));
    return finished_count_ == 0;
  }
  void expect_one_creation() {
    const Status status = run_on_gateway(replace_number(get_gateway(0), 0, 2));
    ASSERT_TRUE(status || status.error().code == ErrorCode::kConditionFailed)
        << status.error().message;
    cluster_.simulator.run_for(500ms);
    EXPECT_EQ(run_on_gateway(read_number(get_gateway(0))), status ? 2 : 1);
  }

  RarePathCounts path_counts_;
  CheckedCluster cluster_{1, {.settings = {{"max_write_duration", "60s"}}}};
  std::string key_name_ = "counter";
  int finished_count_ = 0;
};

TEST_F(ConditionalWriteTest, ConcurrentIncrementsAreNeitherLostNorRepeatedWithTwoOwnersDown) {
  constexpr int kWriterCount = 8;
  constexpr int kIncrementCount = 10;
  get_gateway(1).process->shift_wall_clock(10min);
  const std::vector<Machine*> owners = cluster_.list_owners(get_key());
  for (const int slot : {0, 11}) cluster_.crash_machine(*owners[slot], CrashMode::kPowerLoss);
  for (int index = 0; index < kWriterCount; ++index)
    get_gateway(index).process->spawn(run_increments(get_gateway(index), kIncrementCount));
  ASSERT_TRUE(cluster_.wait_until([&] { return finished_count_ == kWriterCount; }, 120s));
  EXPECT_EQ(run_on_gateway(read_number(get_gateway(0))), kWriterCount * kIncrementCount);
  for (const int slot : {0, 11}) cluster_.start_machine(*owners[slot]);
}

TEST_F(ConditionalWriteTest, CrashAtAnyStepLeavesTheKeyWritable) {
  for (Duration delay = 500us; interrupt_creation(delay); delay += 500us) {
    expect_one_creation();
    key_name_ = std::to_string(delay.count());
  }
  EXPECT_GT(path_counts_["conditional write completes another"], 0);
}

TEST_F(ConditionalWriteTest, CrashAtAnyStepAndThenACheckpointLeaveTheKeyWritable) {
  ASSERT_TRUE(cluster_.call_leader(SetSettingRequest{"max_write_duration", "3s"}));
  const auto get_checkpoint = [&] {
    return cluster_.get_map()
        .groups[to_integer(get_group_of_key(cluster_.get_map(), get_key()))]
        .checkpoint;
  };
  for (Duration delay = 500us;; delay += 500us) {
    cluster_.simulator.run_for(1s);  // The gateways get the latest map.
    // The next checkpoint collects this tombstone, and has a horizon before the creation.
    ASSERT_TRUE(run_on_gateway(get_gateway(0).client->delete_object(get_key())));
    const Epoch next_horizon = cluster_.get_map().header.next_write_horizon;
    ASSERT_TRUE(cluster_.wait_until(
        [&] { return cluster_.get_map().header.next_write_horizon != next_horizon; }, 30s));
    cluster_.simulator.run_for(2s);
    const Epoch initial_horizon = cluster_.get_map().header.write_horizon;
    if (!interrupt_creation(delay)) break;
    ASSERT_TRUE(
        cluster_.wait_until([&] { return get_checkpoint().horizon > initial_horizon; }, 30s));
    expect_one_creation();
  }
  EXPECT_GT(path_counts_["conditional write is void after a checkpoint"], 0);
}

// The stopped owner holds the checkpoint back until the write horizon has passed the creation.
TEST_F(ConditionalWriteTest, WaitsForTheCheckpointThatDecidesAnExpiredWrite) {
  ASSERT_TRUE(cluster_.call_leader(SetSettingRequest{"max_write_duration", "6s"}));
  Machine& owner = *cluster_.list_owners(get_key())[11];
  for (Duration delay = 1ms; path_counts_["conditional write waits for a checkpoint"] == 0;
       delay += 1ms) {
    ASSERT_TRUE(run_on_gateway(get_gateway(0).client->delete_object(get_key())));
    cluster_.crash_machine(owner, CrashMode::kPowerLoss);
    cluster_.simulator.run_for(1s);
    ASSERT_TRUE(interrupt_creation(delay));
    const Epoch epoch = cluster_.get_map().epoch;
    // The deletions keep the horizon advancing.
    for (int count = 0; count < 30 && cluster_.get_map().header.write_horizon <= epoch; ++count) {
      ASSERT_TRUE(run_on_gateway(get_gateway(0).client->delete_object({kBucket, "garbage"})));
      cluster_.simulator.run_for(1s);
    }
    cluster_.start_machine(owner);
    expect_one_creation();
    cluster_.simulator.run_for(3s);
  }
}

TEST_F(ConditionalWriteTest, VersionsAndDatesAdvanceAcrossCollections) {
  ASSERT_TRUE(cluster_.call_leader(SetSettingRequest{"max_write_duration", "3s"}));
  int number = 0;
  for (const int next_number : {1, 2, 0, 3, 0, 4}) {
    ASSERT_TRUE(run_on_gateway(replace_number(get_gateway(0), number, next_number)));
    number = next_number;
    wait_for_collection();
    EXPECT_EQ(run_on_gateway(read_number(get_gateway(0))), number);
  }
  const auto read_time = [&] {
    return run_on_gateway(get_gateway(0).client->get_record(get_key()))
        .value()
        .version->attributes.modification_time;
  };
  const auto date = std::chrono::floor<std::chrono::seconds>(read_time());
  get_gateway(0).process->shift_wall_clock(-10min);
  ASSERT_TRUE(run_on_gateway(replace_number(get_gateway(0), number, 5)));
  EXPECT_TRUE(is_modified_since(read_time(), date));
}

}  // namespace
}  // namespace dodeca
