#include "object/multipart/multipart.h"
#include "simulation/cluster/harness/scripted_cluster.h"
#include "simulation/cluster/harness/test_requester.h"
#include "simulation/cluster/workloads/multipart_workload.h"

namespace dodeca {
namespace {

// The parameter says whether a completion or an abort closes the upload.
class DelayedClosingTest : public testing::TestWithParam<bool> {
 protected:
  template <class T>
  T run_task(Task<T> task) {
    return cluster_.simulator.run_task(*machine_.process, std::move(task));
  }
  Status close_upload(const ObjectKey& upload, TimePoint arrival_time) {
    TestRequester requester(arrival_time);
    if (!GetParam()) return run_task(abort_upload(*machine_.client, upload, &requester));
    const auto assemble = [](const OpenUpload& listing) {
      return AssembledObject{{listing.parts.at(0).blob.value()}, listing.parts.at(0).attributes};
    };
    return run_task(complete_upload(*machine_.client, upload, {1, 1}, assemble, {}, &requester))
        .map([](const AssembledObject&) {});
  }

  ScriptedCluster cluster_{{.group_count = 1}};
  Machine& machine_ = cluster_.get_operator();
};

TEST_P(DelayedClosingTest, KeepsALaterPart) {
  ObjectClient& client = *machine_.client;
  const ObjectKey key = cluster_.make_key("key");
  const ObjectKey upload = make_upload_key(key, run_task(client.create_upload(key, {})).value());
  ASSERT_TRUE(run_task(write_part(client, make_part_key(upload, 1), 1, 1000)));
  const TimePoint early_time = machine_.process->get_time();
  cluster_.simulator.run_for(1s);
  ASSERT_TRUE(run_task(write_part(client, make_part_key(upload, 2), 2, 1000)));
  const TimePoint late_time = machine_.process->get_time();
  cluster_.simulator.run_for(1s);

  EXPECT_TRUE(has_error_code(close_upload(upload, early_time), ErrorCode::kSuperseded));
  const Result<OpenUpload> listing = run_task(read_open_upload(client, upload, {}));
  ASSERT_TRUE(listing);
  EXPECT_EQ(listing->parts.size(), 2);
  EXPECT_TRUE(close_upload(upload, late_time));
}

Task<> run_abort(Machine& gateway, ObjectKey upload, bool& has_finished) {
  TestRequester requester(gateway.process->get_time());
  std::ignore = co_await abort_upload(*gateway.client, std::move(upload), &requester);
  has_finished = true;
}

TEST_P(DelayedClosingTest, AbortThatAPartHasPreemptedKeepsIt) {
  if (GetParam()) return;
  cluster_.simulator.run_for(5s);
  ObjectClient& client = *machine_.client;
  Machine& gateway = *cluster_.get_gateways()[0];
  bool is_running = true;
  for (Duration delay = 0s; is_running; delay += 200us) {
    const ObjectKey key = cluster_.make_key(std::to_string(delay / 1us));
    const ObjectKey upload = make_upload_key(key, run_task(client.create_upload(key, {})).value());
    bool has_finished = false;
    gateway.process->spawn(run_abort(gateway, upload, has_finished));
    cluster_.simulator.run_for(delay);
    is_running = !has_finished;
    const auto partition = cluster_.add_partition({{&gateway}, cluster_.get_nodes()});
    cluster_.simulator.run_for(600ms);
    const bool is_acknowledged =
        run_task(write_part(client, make_part_key(upload, 1), 1, 1000)) &&
        run_task(check_upload_incomplete(client, upload, PendingCompletionPolicy::kFinish));
    cluster_.remove_partition(partition);
    ASSERT_TRUE(cluster_.wait_until([&] { return has_finished; }, 60s));
    if (is_acknowledged)
      EXPECT_TRUE(run_task(read_open_upload(client, upload, {}))) << "delay_us=" << delay / 1us;
  }
}

TEST_P(DelayedClosingTest, KeepsALaterPartOfAGatewayThatFollowsTheSlowHalfOfTheClocks) {
  Machine& slow_gateway = *cluster_.get_gateways()[0];
  const auto write_next_part = [&](const ObjectKey& upload, std::uint32_t number) {
    return cluster_.simulator.run_task(
        *slow_gateway.process,
        write_part(*slow_gateway.client, make_part_key(upload, number), number, 1000));
  };
  const auto shift_clocks = [&](int node_count, Duration change) {
    for (int index = 0; index < node_count; ++index)
      cluster_.get_nodes()[index]->process->shift_wall_clock(change);
  };
  const ObjectKey key = cluster_.make_key("key");
  const ObjectKey upload =
      make_upload_key(key, run_task(machine_.client->create_upload(key, {})).value());
  ASSERT_TRUE(write_next_part(upload, 1));
  cluster_.simulator.run_for(10s);
  const TimePoint early_time = machine_.process->get_time();
  cluster_.simulator.run_for(1s);
  // Only this part samples the slow majority, so the closing request keeps the right time.
  shift_clocks(kSlotCount, -5s);
  ASSERT_TRUE(write_next_part(upload, 2));
  shift_clocks(kSlotCount / 2 + 1, 5s);
  EXPECT_TRUE(has_error_code(close_upload(upload, early_time), ErrorCode::kSuperseded));

  // The clocks of one failure domain refuse nothing.
  shift_clocks(kSlotCount, 5s);
  shift_clocks(kSlotCount / 2 + 1, -5s);
  shift_clocks(4, -1min);
  const TimePoint late_time = machine_.process->get_time();
  cluster_.simulator.run_for(1s);
  EXPECT_TRUE(close_upload(upload, late_time));
}

TEST_P(DelayedClosingTest, OneSlowClockBesideDistantOwnersRefusesOnlyAnEarlierRequest) {
  ObjectClient& client = *machine_.client;
  const ObjectKey key = cluster_.make_key("key");
  const ObjectKey upload = make_upload_key(key, run_task(client.create_upload(key, {})).value());
  const TimePoint early_time = machine_.process->get_time();
  cluster_.simulator.run_for(300ms);
  ASSERT_TRUE(run_task(write_part(client, make_part_key(upload, 1), 1, 1000)));
  const TimePoint late_time = machine_.process->get_time();
  cluster_.get_nodes()[0]->process->shift_wall_clock(-10min);
  for (const Machine* node : std::span(cluster_.get_nodes()).last(4))
    cluster_.simulator.get_network().set_host_delay(node->address.host, 120ms);
  cluster_.simulator.run_for(1s);
  EXPECT_TRUE(has_error_code(close_upload(upload, early_time), ErrorCode::kSuperseded));
  EXPECT_TRUE(close_upload(upload, late_time));
}

INSTANTIATE_TEST_SUITE_P(Requests, DelayedClosingTest, testing::Bool());

}  // namespace
}  // namespace dodeca
