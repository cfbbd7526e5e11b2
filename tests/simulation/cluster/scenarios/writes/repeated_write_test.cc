// A gateway repeats a write under a newer map, on an owner that already holds a part of it.

#include <gtest/gtest.h>

#include "cluster/group_route.h"
#include "simulation/cluster/harness/simulated_cluster.h"

namespace dodeca {
namespace {

// Only the owner of slot 0 gets the write, so it cannot repair a missing piece.
class RepeatedWriteTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.bootstrap_cluster());
    cluster_.simulator.run_for(5s);
    const WallTime time = cluster_.get_operator().process->get_wall_time();
    const WriteId id{std::uint64_t(time.time_since_epoch() / 1us), 1};
    const Buffer content(std::string(1000, 'x'));
    staged_record_ = {id, cluster_.get_map().epoch, key_, {{id, content.size()}}};
    committed_record_ = staged_record_;
    committed_record_.version = Version{{staged_record_.begin_epoch, 1, id}};
    block_ = encode_row(id, 0, content)[0];
  }

  GroupRoute get_route() { return make_route(*cluster_.get_operator().connection, key_); }
  Store& get_store() { return cluster_.list_owners(key_)[0]->node->get_store(); }

  // Sets `has_log_record_`.
  PutWriteResponse put_write(PutWriteRequest request) {
    Machine& machine = cluster_.get_operator();
    const GroupRoute route = get_route();
    request.header = route.make_header(0);
    const std::uint64_t client_bytes = get_store().get_usage().client_bytes;
    const auto await_call = [](auto call) -> Task<Result<PutWriteResponse>> {
      co_return co_await call;
    };
    const Result<PutWriteResponse> response = cluster_.simulator.run_task(
        *machine.process, await_call(machine.connection->get_rpc_client().call(
                              route.holders[0].address, request, 1s)));
    has_log_record_ = get_store().get_usage().client_bytes > client_bytes;
    return response.value();
  }
  PutWriteResponse repeat_write(const WriteRecord& record, std::vector<Block> blocks = {}) {
    return put_write({.record = record, .blocks = std::move(blocks), .is_repeated = true});
  }
  void advance_fence(SlotIndex restarted_slot, CrashMode mode = CrashMode::kKill) {
    const Epoch changed_epoch = get_route().changed_epoch;
    Machine& owner = *cluster_.list_owners(key_)[restarted_slot];
    cluster_.crash_machine(owner, mode);
    cluster_.start_machine(owner);
    cluster_.simulator.run_for(5s);
    ASSERT_GT(get_route().changed_epoch, changed_epoch);
  }

  SimulatedCluster cluster_{1, {.group_count = 1}};
  const ObjectKey key_{cluster_.get_bucket(), "key"};
  WriteRecord staged_record_;
  WriteRecord committed_record_;
  Block block_;
  bool has_log_record_ = false;
};

TEST_F(RepeatedWriteTest, CompleteWriteIsConfirmedWithoutALogRecord) {
  put_write({.record = committed_record_, .blocks = {block_}});
  EXPECT_TRUE(has_log_record_);
  // Of another owner, and then of the owner itself.
  for (const SlotIndex restarted_slot : {1, 0}) {
    advance_fence(restarted_slot);
    for (const WriteRecord& record : {staged_record_, committed_record_}) {
      const PutWriteResponse response = repeat_write(record, {block_});
      EXPECT_FALSE(has_log_record_);
      EXPECT_TRUE(response.is_synced);
      EXPECT_TRUE(response.has_pieces);
      EXPECT_EQ(response.highest_tag, committed_record_.version->tag);
    }
  }
}

TEST_F(RepeatedWriteTest, MissingPieceIsNotConfirmedUntilItIsStored) {
  put_write({.record = staged_record_});
  advance_fence(1);
  EXPECT_FALSE(repeat_write(staged_record_).has_pieces);
  EXPECT_TRUE(repeat_write(staged_record_, {block_}).has_pieces);
  EXPECT_TRUE(has_log_record_);
  advance_fence(0, CrashMode::kPowerLoss);
  EXPECT_EQ(get_store().find_write({}, staged_record_.id).value().value().has_pieces, true);
}

TEST_F(RepeatedWriteTest, MissingCommitIsStored) {
  put_write({.record = staged_record_, .blocks = {block_}});
  advance_fence(1);
  EXPECT_EQ(repeat_write(staged_record_).highest_tag, std::nullopt);
  EXPECT_FALSE(has_log_record_);
  EXPECT_TRUE(repeat_write(committed_record_).has_pieces);
  EXPECT_TRUE(has_log_record_);
  advance_fence(0, CrashMode::kPowerLoss);
  EXPECT_EQ(get_store().find_key_state({}, key_).value().highest_tag,
            committed_record_.version->tag);
}

}  // namespace
}  // namespace dodeca
