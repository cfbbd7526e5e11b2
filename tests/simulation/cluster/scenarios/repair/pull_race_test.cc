// A source supersedes a write while another owner walks its hash tree.

#include <gtest/gtest.h>

#include "cluster/group_route.h"
#include "common/rare_path.h"
#include "node/reconciliation/saved_key_log.h"
#include "protocol/reconciliation_protocol.h"
#include "record/index_name.h"
#include "simulation/cluster/harness/checked_cluster.h"

namespace dodeca {
namespace {

// An id of this age is in another leaf than a present one, so their listings are separate.
constexpr Duration kOtherLeafAge = 1h;

// All writes are saved tombstones, which every owner receives but the puller.
class PullRaceTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.simulator.run_for(5s);
    slot_ = cluster_.list_owners(key_)[0]->rack == "r01" ? 1 : 0;
    rare_path_counts = &counts_;
  }
  void TearDown() override {
    rare_path_counts = nullptr;
    cluster_.check_final_state();
    EXPECT_EQ(cluster_.report.violation, "");
  }

  Machine& get_gateway() { return *cluster_.get_gateways()[0]; }
  Machine& get_puller() { return *cluster_.list_owners(key_)[slot_]; }
  GroupRoute get_route() { return make_route(*get_gateway().connection, key_); }
  template <class Request>
  auto start_call(SlotIndex slot, Request request) {
    const GroupRoute route = get_route();
    request.header = route.make_header(slot);
    return get_gateway().connection->get_rpc_client().call(route.holders[slot].address, request,
                                                           10s);
  }
  template <class T>
  T wait_for_reply(Future<T> call) {
    const auto await_call = [](Future<T> future) -> Task<T> { co_return co_await future; };
    return cluster_.simulator.run_task(*get_gateway().process, await_call(std::move(call)));
  }
  template <class Request>
  Result<typename Request::Response> call_owner(SlotIndex slot, Request request) {
    return wait_for_reply(start_call(slot, std::move(request)));
  }
  SlotIndex get_source_slot() const { return slot_ + 1; }

  // Returns the tag, which is above all earlier ones.
  Tag send_write(const ObjectKey& key, Duration id_age = {}) {
    const WallTime id_time = get_gateway().process->get_wall_time() - id_age;
    const WriteId id{std::uint64_t(id_time.time_since_epoch() / 1us), ++tag_counter_};
    const Tag tag{cluster_.get_map().epoch, tag_counter_, id};
    const WriteRecord record{
        id, tag.epoch, key, {}, Version{tag, /*is_tombstone=*/true}, /*is_saved=*/true};
    // Unlike a notice, a write-back is not deferred.
    const PutWriteRequest request{.record = record, .is_write_back = true};
    for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
      if (slot != slot_) std::ignore = start_call(slot, request);
    }
    return tag;
  }
  Tag store_write(const ObjectKey& key) {
    const Tag tag = send_write(key);
    cluster_.simulator.run_for(100ms);
    return tag;
  }
  void overwrite_until_stopped() {
    if (!is_overwriting_) return;
    send_write(key_, kOtherLeafAge * (1 + tag_counter_ % 1000));
    cluster_.simulator.schedule_event(100us, [this] { overwrite_until_stopped(); });
  }
  bool has_version_from(const Tag& tag) {
    return get_puller()
               .node->get_store()
               .find_key_state({GroupId{0}, slot_}, key_)
               .value()
               .highest_tag >= tag;
  }

  void run_barrier() {
    const RequestMaintenanceRequest request{{.racks = {"r01"}}, 10min};
    ASSERT_FALSE(cluster_.call_leader(request).value().refusal);
    ASSERT_TRUE(cluster_.call_leader(ReleaseMaintenanceRequest{{.racks = {"r01"}}}));
  }
  // A lease request first waits for heartbeats, so its pulls begin only with the barrier.
  void schedule_in_barrier(Duration delay, const std::function<void()>& callback) {
    if (cluster_.get_map().barrier) {
      cluster_.simulator.schedule_event(delay, callback);
    } else {
      cluster_.simulator.schedule_event(
          250us, [this, delay, callback] { schedule_in_barrier(delay, callback); });
    }
  }
  // Runs `supersede` at each multiple of a step after the start of `run_pull`, or of its barrier.
  // A barrier's pull begins after a random delay, so several steps must fit in one round trip.
  void check_each_interleaving(Duration max_delay, const std::function<void()>& run_pull,
                               const std::function<void()>& supersede, bool has_barrier = false) {
    const Duration step = has_barrier ? 100us : 500us;
    for (Duration delay{}; delay < max_delay; delay += step) {
      const Tag tag = store_write(key_);
      if (has_barrier) {
        schedule_in_barrier(delay, supersede);
      } else {
        cluster_.simulator.schedule_event(delay, supersede);
      }
      run_pull();
      EXPECT_TRUE(has_version_from(tag)) << "delay_us=" << delay / 1us;
      cluster_.simulator.run_for(200ms);
    }
    EXPECT_GT(counts_["pull gets a version that was saved during it"], 0);
  }

  RarePathCounts counts_;
  // The disks are fast enough to supersede a write within each round trip.
  CheckedCluster cluster_{1, {.group_count = 1, .disk_latency = {10us, 20us}}};
  const ObjectKey key_{cluster_.get_bucket(), "missed"};
  SlotIndex slot_ = 0;  // Of the puller, which takes part in run_barrier.
  std::uint64_t tag_counter_ = 0;
  bool is_overwriting_ = false;
};

TEST_F(PullRaceTest, BarrierGetsSuccessorOfWriteThatIsRemovedBeforeItsFetch) {
  check_each_interleaving(
      100ms, [&] { run_barrier(); }, [&] { send_write(key_); }, /*has_barrier=*/true);
}

TEST_F(PullRaceTest, BarrierGetsSuccessorOfWriteThatIsRemovedBeforeItsListing) {
  check_each_interleaving(
      100ms, [&] { run_barrier(); }, [&] { send_write(key_, kOtherLeafAge * tag_counter_); },
      /*has_barrier=*/true);
}

TEST_F(PullRaceTest, AuditGetsSuccessorThatFollowsAFullResponse) {
  check_each_interleaving(
      5ms, [&] { ASSERT_TRUE(call_owner(slot_, AuditRequest{})); },
      [&] {
        for (int index = 0; index < 300; ++index) {
          send_write({cluster_.get_bucket(), fmt::format("other{}", index)});
        }
        send_write(key_, kOtherLeafAge * tag_counter_);
      });
}

TEST_F(PullRaceTest, BarrierFinishesWithAVersionOfAKeyThatIsOverwrittenEndlessly) {
  const Tag tag = store_write(key_);
  is_overwriting_ = true;
  overwrite_until_stopped();
  run_barrier();
  is_overwriting_ = false;
  EXPECT_TRUE(has_version_from(tag));
}

TEST_F(PullRaceTest, SyncFinishesWithAVersionOfAKeyThatIsOverwrittenEndlessly) {
  cluster_.crash_machine(get_puller(), CrashMode::kKill);
  const Tag tag = store_write(key_);
  is_overwriting_ = true;
  overwrite_until_stopped();
  cluster_.start_machine(get_puller());
  GetTagResponse response;
  for (int count = 0; count < 1000 && !response.is_synced; ++count) {
    cluster_.simulator.run_for(1ms);
    response = call_owner(slot_, GetTagRequest{.key = key_}).value_or(response);
  }
  is_overwriting_ = false;
  ASSERT_TRUE(response.is_synced);
  EXPECT_GE(response.highest_tag, tag);
}

TEST_F(PullRaceTest, SuccessorOfAPartIsTheTombstoneOfItsUploadEvenAfterTheInterval) {
  const ObjectKey upload_key = make_upload_key(key_, {{1, 1}, cluster_.get_map().epoch});
  store_write(make_part_key(upload_key, 1));
  const auto end = call_owner(get_source_slot(), ListChildrenRequest{}).value().log_position;
  const Tag tag = store_write(upload_key);
  const auto records =
      call_owner(get_source_slot(), GetSuccessorsRequest{.interval = {0, end}}).value().records;
  ASSERT_EQ(records.size(), 1);
  EXPECT_EQ(records[0].id, tag.write_id);
}

TEST_F(PullRaceTest, ExpiredAndInvalidIntervalsAreRefused) {
  store_write(key_);
  const auto is_served = [&](LogInterval interval) {
    return call_owner(get_source_slot(), GetSuccessorsRequest{.interval = interval}).has_value();
  };
  EXPECT_TRUE(is_served({0}));
  cluster_.simulator.run_for(SavedKeyLog::kRetention);
  store_write(key_);
  const auto end = call_owner(get_source_slot(), ListChildrenRequest{}).value().log_position;
  EXPECT_FALSE(is_served({0}));
  EXPECT_TRUE(is_served({end - 1}));
  EXPECT_FALSE(is_served({end + 1}));
  EXPECT_FALSE(is_served({end, end + 1}));
}

TEST_F(PullRaceTest, PositionOfAnEarlierProcessIsFenced) {
  const GroupRoute route = get_route();
  Machine& source = *cluster_.list_owners(key_)[get_source_slot()];
  cluster_.crash_machine(source, CrashMode::kKill);
  cluster_.start_machine(source);
  cluster_.simulator.run_for(5s);
  const GetSuccessorsRequest request{route.make_header(get_source_slot())};
  const auto response =
      wait_for_reply(get_gateway().connection->get_rpc_client().call(source.address, request, 1s));
  EXPECT_TRUE(has_error_code(response, ErrorCode::kStaleEpoch));
}

TEST(SavedKeyLogTest, DropsOldestEntriesBeyondMaxByteCount) {
  SavedKeyLog log;
  const ObjectKey key{BucketId{1}, std::string(1024, 'k')};
  constexpr std::uint64_t kEntryCount = SavedKeyLog::kMaxByteCount / 1024;
  for (std::uint64_t index = 0; index < kEntryCount; ++index) log.append_key(GroupId{1}, key, {});
  EXPECT_FALSE(log.check_interval(0, kEntryCount));
  EXPECT_TRUE(log.check_interval(kEntryCount / 2, kEntryCount));
  EXPECT_EQ(*log.find_key(GroupId{1}, kEntryCount - 1), key);
  EXPECT_EQ(log.find_key(GroupId{2}, kEntryCount - 1), nullptr);
}

}  // namespace
}  // namespace dodeca
