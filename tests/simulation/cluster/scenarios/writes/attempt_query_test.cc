#include <gtest/gtest.h>

#include "monitor/services/attempt_service.h"
#include "simulation/cluster/harness/scripted_cluster.h"

namespace dodeca {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

Task<Result<bool>> query_later_attempt(Machine& gateway, RequestAttempt attempt) {
  AttemptQuery query{.attempt = attempt, .arrival_time = gateway.process->get_time()};
  gateway.connection->submit_attempt_query(query);
  DODECA_CO_RETURN_IF_ERROR(
      co_await gateway.connection->wait_for_attempt_query(query, query.arrival_time + 900ms));
  co_return query.has_later_attempt;
}

Task<> expect_repetition(Machine& gateway, RequestAttempt attempt, bool is_expected) {
  const Result<bool> is_repeated = co_await query_later_attempt(gateway, attempt);
  EXPECT_TRUE(is_repeated == is_expected) << attempt.invocation_hash;
}

class AttemptQueryTest : public testing::Test {
 protected:
  void SetUp() override {
    // A gateway authenticates no request before it has a map.
    for (Machine* gateway : {&writer_, &reader_}) {
      ASSERT_TRUE(
          cluster_.wait_until([&] { return gateway->connection->get_map()->epoch > 0; }, 10s));
    }
  }
  void check_answer(Machine& gateway, RequestAttempt attempt, bool is_expected) {
    cluster_.simulator.run_task(*gateway.process, expect_repetition(gateway, attempt, is_expected));
  }

  ScriptedCluster cluster_{{.group_count = 1}};
  Machine& writer_ = *cluster_.get_gateways()[0];
  Machine& reader_ = *cluster_.get_gateways()[1];
  MachineList monitors_ = cluster_.get_monitors();
};

TEST_F(AttemptQueryTest, RepetitionIsKnownToAnyMajorityAndAQueryFailsWithoutOne) {
  cluster_.add_partition({{&writer_}, {monitors_[0], monitors_[1]}});
  cluster_.add_partition({{&reader_}, {monitors_[3], monitors_[4]}});
  check_answer(writer_, {7, 3}, false);

  TaskScope calls;
  for (const std::uint64_t number : {1, 2, 3}) {
    calls.spawn(expect_repetition(reader_, {8, 1}, false));
    calls.spawn(expect_repetition(reader_, {7, number}, number < 3));
    cluster_.simulator.run_for(1us);
  }
  cluster_.simulator.run_task(*reader_.process, calls.join_all());

  cluster_.add_partition({{&reader_}, monitors_});
  const TimePoint start_time = cluster_.simulator.get_time();
  EXPECT_TRUE(has_error_code(
      cluster_.simulator.run_task(*reader_.process, query_later_attempt(reader_, {9, 2})),
      ErrorCode::kNoMajority));
  EXPECT_LT(cluster_.simulator.get_time() - start_time, 1s);
}

TEST_F(AttemptQueryTest, ProbeOfAWriteCarriesTheQuery) {
  check_answer(writer_, {7, 2}, false);
  AttemptQuery query{.attempt = {7, 1}};
  reader_.connection->submit_attempt_query(query);
  ASSERT_TRUE(cluster_.simulator.run_task(*reader_.process,
                                          reader_.client->delete_object(cluster_.make_key("key"))));
  cluster_.add_partition({{&reader_}, monitors_});
  EXPECT_TRUE(cluster_.simulator.run_task(
      *reader_.process,
      reader_.connection->wait_for_attempt_query(query, cluster_.simulator.get_time())));
  EXPECT_TRUE(query.has_later_attempt);
}

TEST_F(AttemptQueryTest, RepetitionSurvivesTheRestartOfAnyTwoMonitors) {
  for (std::uint64_t hash = 0; hash < 10; ++hash) {
    std::ranges::rotate(monitors_, monitors_.begin() + 1);
    if (hash == 5)
      monitors_ = {monitors_[0], monitors_[2], monitors_[4], monitors_[1], monitors_[3]};
    check_answer(writer_, {hash, 2}, false);
    cluster_.simulator.run_for(50ms);
    for (Machine* monitor : {monitors_[0], monitors_[1]}) {
      cluster_.crash_machine(*monitor, CrashMode::kKill);
      cluster_.start_machine(*monitor);
    }
    cluster_.simulator.run_for(10s);
    const auto partition = cluster_.add_partition({{&reader_}, {monitors_[3], monitors_[4]}});
    check_answer(reader_, {hash, 1}, true);
    cluster_.remove_partition(partition);
  }
}

TEST(AttemptServiceTest, KeepsOnlyTheLatestRepetitions) {
  AttemptService service;
  std::vector<RequestAttempt> attempts;
  for (std::uint64_t hash = 0; hash <= AttemptService::kCapacity; ++hash)
    attempts.push_back({hash, 2});
  ASSERT_TRUE(service.exchange_attempts(attempts, {}).empty());
  attempts = {{0, 1}, {1, 1}, {1, 3}, {1, 2}};
  EXPECT_THAT(service.exchange_attempts(attempts, {}),
              ElementsAre(FieldsAre(1, 2, WallTime(), 0s), FieldsAre(1, 3, WallTime(), 0s)));
}

TEST(AttemptServiceTest, RetryOfAForkedProcessDoesNotRenewARecordWithAHigherNumber) {
  AttemptService service;
  const auto exchange_attempt = [&](std::uint64_t number, Duration time) {
    const RequestAttempt attempt{7, number, WallTime(time), 1s};
    return service.exchange_attempts({&attempt, 1}, TimePoint(time));
  };
  exchange_attempt(3, 10s);
  EXPECT_THAT(exchange_attempt(2, 20s), ElementsAre(FieldsAre(7, 3, WallTime(10s), 11s)));
  EXPECT_THAT(exchange_attempt(1, 30s), ElementsAre(FieldsAre(7, 3, WallTime(10s), 21s),
                                                    FieldsAre(7, 2, WallTime(20s), 11s)));
}

}  // namespace
}  // namespace dodeca
