#include <gtest/gtest.h>

#include "object/bucket_arrivals.h"
#include "object/bucket_change.h"
#include "object/bucket_deletion.h"
#include "simulation/cluster/harness/scripted_cluster.h"
#include "simulation/cluster/harness/test_requester.h"

namespace dodeca {
namespace {

class DelayedBucketChangeTest : public testing::Test {
 protected:
  DelayedBucketChangeTest() {
    EXPECT_TRUE(change_promptly(CreateBucketRequest{kName, kId}));
    EXPECT_TRUE(cluster_.wait_until(
        [&] { return gateway_.connection->get_map()->buckets.contains(kName); }, 10s));
  }
  ~DelayedBucketChangeTest() override { cluster_.crash_machine(gateway_, CrashMode::kKill); }

  static SetBucketConfiguration make_setting(std::optional<Buffer> document) {
    return {{kName, BucketId{kId}, "tagging", std::move(document)}};
  }
  Result<Epoch> change_promptly(ChangeBucketRequest::Change change) {
    const TestRequester requester(operator_.process->get_time());
    return cluster_.simulator.run_task(
        *operator_.process, change_bucket(*operator_.connection, std::move(change), &requester));
  }
  Task<> run_change(ChangeBucketRequest::Change change) {
    result_ = co_await change_bucket(*gateway_.connection, std::move(change), &requester_);
  }
  void start_change(ChangeBucketRequest::Change change) {
    result_.reset();
    gateway_.process->spawn(run_change(std::move(change)));
  }
  Result<Epoch> finish_change() {
    EXPECT_TRUE(cluster_.wait_until([&] { return result_.has_value(); }, 30s));
    return result_.value();
  }
  void receive_request() { requester_ = TestRequester(gateway_.process->get_time()); }

  static constexpr const char* kName = "name";
  static constexpr std::uint64_t kId = 77;
  ScriptedCluster cluster_{{.group_count = 1}};
  Machine& gateway_ = *cluster_.get_gateways()[0];
  Machine& operator_ = cluster_.get_operator();
  TestRequester requester_;
  std::optional<Result<Epoch>> result_;
};

// The later change has no effect of its own, so no revision of the bucket shows it.
TEST_F(DelayedBucketChangeTest, PartitionAtAnyStepDoesNotMakeItUndoALaterChange) {
  int refusal_count = 0;
  for (Duration delay = 0s; !HasFailure(); delay += 100us) {
    SCOPED_TRACE(delay / 1us);
    receive_request();
    start_change(make_setting(Buffer("delayed")));
    cluster_.simulator.run_for(delay);
    if (result_) break;
    const auto partition = cluster_.add_partition({{&gateway_}, cluster_.get_monitors()});
    cluster_.simulator.run_for(kMaxPromptWriteAge + 50ms);
    ASSERT_TRUE(change_promptly(make_setting(std::nullopt)));
    const auto expected_buckets = cluster_.get_map().buckets;
    cluster_.remove_partition(partition);
    refusal_count += has_error_code(finish_change(), ErrorCode::kSuperseded) ? 1 : 0;
    cluster_.simulator.run_for(1s);
    EXPECT_TRUE(cluster_.get_map().buckets == expected_buckets);
  }
  EXPECT_GT(refusal_count, 1);
}

TEST_F(DelayedBucketChangeTest, TakesEffectIfOnlyAnotherBucketWasChanged) {
  receive_request();
  cluster_.simulator.run_for(5s);
  ASSERT_TRUE(change_promptly(CreateBucketRequest{"other", kId + 1}));
  start_change(make_setting(Buffer("delayed")));
  EXPECT_TRUE(finish_change());
}

TEST_F(DelayedBucketChangeTest, DeletionDoesNotUndoALaterSetting) {
  receive_request();
  cluster_.simulator.run_for(1s);
  ASSERT_TRUE(change_promptly(make_setting(Buffer("later"))));
  const Status status = cluster_.simulator.run_task(
      *gateway_.process, delete_bucket(*gateway_.connection, BucketId{kId}, {}, &requester_));
  EXPECT_TRUE(has_error_code(status, ErrorCode::kSuperseded));
  EXPECT_TRUE(cluster_.get_map().buckets.contains(kName));
  EXPECT_TRUE(cluster_.get_map().header.deleting_buckets.empty());
}

TEST_F(DelayedBucketChangeTest, NewLeaderAdmitsOnlyARequestFromShortlyBeforeItsElection) {
  for (const Duration age : {0s, 5s}) {
    receive_request();
    cluster_.simulator.run_for(age);
    Machine& leader = cluster_.get_leader();
    cluster_.crash_machine(leader, CrashMode::kKill);
    start_change(make_setting(Buffer("delayed")));
    EXPECT_EQ(finish_change().has_value(), age == 0s);
    cluster_.start_machine(leader);
    cluster_.simulator.run_for(10s);
  }
}

TEST_F(DelayedBucketChangeTest, DoesNotUndoAChangeThatThePreviousLeaderHasAdmitted) {
  // The leader's own limit refuses a request from over 2 s before its election.
  int election_count = 0;
  for (int trial = 0; trial < 5; ++trial) {
    receive_request();
    cluster_.simulator.run_for(kMaxPromptWriteAge + 50ms);
    ASSERT_TRUE(change_promptly(make_setting(std::nullopt)));
    Machine& leader = cluster_.get_leader();
    cluster_.crash_machine(leader, CrashMode::kKill);
    start_change(make_setting(Buffer("delayed")));
    EXPECT_TRUE(has_error_code(finish_change(), ErrorCode::kSuperseded));
    election_count += gateway_.process->get_time() - requester_.arrival.max_time < 2s ? 1 : 0;
    cluster_.start_machine(leader);
    cluster_.simulator.run_for(10s);
  }
  EXPECT_GT(election_count, 0);
}

TEST_F(DelayedBucketChangeTest, DeletionIsRefusedOnlyAfterALaterCreationOfTheExistingBucket) {
  for (const bool is_creation_later : {true, false}) {
    if (is_creation_later) receive_request();
    cluster_.simulator.run_for(1s);
    const TestRequester creator(operator_.process->get_time());
    ASSERT_TRUE(cluster_.simulator.run_task(
        *operator_.process, record_bucket_arrival(*operator_.connection, kName, creator.arrival)));
    if (!is_creation_later) receive_request();
    cluster_.simulator.run_for(1s);
    const Status status = cluster_.simulator.run_task(
        *gateway_.process, delete_bucket(*gateway_.connection, BucketId{kId}, {}, &requester_));
    EXPECT_EQ(has_error_code(status, ErrorCode::kSuperseded), is_creation_later);
    EXPECT_EQ(cluster_.get_map().buckets.contains(kName), is_creation_later);
  }
}

TEST(AbandonedBucketDeletionTest, LeavesTheBucketWritable) {
  ScriptedCluster cluster({.group_count = 1});
  Machine& gateway = *cluster.get_gateways()[0];
  // The client leaves after the first listing.
  TestRequester requester;
  requester.is_abandoned = [&] { return !cluster.get_map().header.deleting_buckets.empty(); };
  const Status status = cluster.simulator.run_task(
      *gateway.process, delete_bucket(*gateway.connection, cluster.get_bucket(), {}, &requester));
  EXPECT_TRUE(has_error_code(status, ErrorCode::kConnectionLost));
  EXPECT_FALSE(requester.is_abandoned());
  EXPECT_TRUE(cluster.put_object("key", 1));
}

}  // namespace
}  // namespace dodeca
