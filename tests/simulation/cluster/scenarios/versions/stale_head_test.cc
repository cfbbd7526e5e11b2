// Heads that lag behind a removal or a revision of their version.

#include <ranges>

#include "cluster/group_route.h"
#include "object/multipart/multipart.h"
#include "object/versioning/version_client.h"
#include "protocol/reconciliation_protocol.h"
#include "record/register_key.h"
#include "simulation/cluster/harness/scripted_cluster.h"
#include "simulation/cluster/workloads/multipart_workload.h"

namespace dodeca {
namespace {

template <class Request>
Task<Result<typename Request::Response>> call_owner(ClusterConnection& connection, ObjectKey key,
                                                    SlotIndex slot, Request request) {
  const GroupRoute route = make_route(connection, key);
  request.header = route.make_header(slot);
  co_return co_await connection.get_rpc_client().call(route.holders[slot].address, request, 10s);
}

Task<> revise_label(Machine& gateway, ObjectKey key, bool& has_finished,
                    bool changes_label = true) {
  VersionClient client(*gateway.connection, *gateway.client);
  const auto update = [&](ObjectAttributes& attributes) {
    if (changes_label) attributes.metadata["label"] = "revised";
    return true;
  };
  EXPECT_TRUE(co_await client.revise_version(std::move(key), update));
  has_finished = true;
}

Task<> delete_conditionally(Machine& gateway, ObjectKey key, WriteCondition condition) {
  std::ignore = co_await gateway.client->delete_object(std::move(key), std::move(condition));
}

class StaleHeadTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.simulator.run_for(5s);
    ASSERT_TRUE(run_task(versions_.set_versioning({key_.bucket, true})));
  }

  template <class T>
  T run_task(Task<T> task) {
    return cluster_.simulator.run_task(*machine_.process, std::move(task));
  }
  WriteRecord put_version() {
    EXPECT_TRUE(cluster_.put_object(key_.name, 100));
    return run_task(machine_.client->get_record(key_)).value();
  }
  Store& get_store(SlotIndex slot) { return cluster_.list_owners(key_)[slot]->node->get_store(); }
  std::optional<WriteRecord> find_stored_record(SlotIndex slot, const ObjectKey& key) {
    const auto write = get_store(slot).find_highest_version({GroupId{0}, slot}, key).value();
    return write ? std::optional(write->record) : std::nullopt;
  }
  std::string read_label(const ObjectKey& key) {
    return run_task(machine_.client->get_record(key)).value().version->attributes.metadata["label"];
  }
  // Returns a version of another name for each step at which its revision's gateway has crashed.
  std::vector<ObjectKey> interrupt_revisions(bool changes_label = true) {
    std::vector<ObjectKey> version_keys;
    bool has_finished = false;
    for (Duration delay = 1ms; !has_finished; delay += 1ms) {
      key_.name = std::to_string(delay / 1ms);
      version_keys.push_back(find_version_key(put_version()).value());
      gateway_.process->spawn(
          revise_label(gateway_, version_keys.back(), has_finished, changes_label));
      cluster_.simulator.run_for(delay);
      cluster_.crash_machine(gateway_, CrashMode::kKill);
      cluster_.start_machine(gateway_);
      cluster_.simulator.run_for(2s);
    }
    return version_keys;
  }
  void compare_with_heads(const std::vector<ObjectKey>& version_keys) {
    for (const ObjectKey& version_key : version_keys) {
      const std::string label = read_label(version_key);
      EXPECT_EQ(read_label(make_head_key(version_key)), label) << version_key.name;
    }
  }

  ScriptedCluster cluster_{{.group_count = 1}};
  Machine& machine_ = cluster_.get_operator();
  Machine& gateway_ = *cluster_.get_gateways()[1];
  ObjectKey key_ = cluster_.make_key("key");
  VersionClient& versions_ = machine_.process->adopt_object(
      std::make_unique<VersionClient>(*machine_.connection, *machine_.client));
};

TEST_F(StaleHeadTest, HeadShowsEachRevisionThatAReadOfTheVersionHasReturned) {
  compare_with_heads(interrupt_revisions());
}

// Otherwise the usage counts the head and the revision.
TEST_F(StaleHeadTest, ReadLinksARevisionThatHasChangedNothing) {
  for (const ObjectKey& version_key : interrupt_revisions(/*changes_label=*/false)) {
    const WriteRecord record = run_task(machine_.client->get_record(version_key)).value();
    const WriteRecord head =
        run_task(machine_.client->get_record(make_head_key(version_key))).value();
    EXPECT_EQ(head.version->extension->is_link, record.key == version_key) << version_key.name;
  }
}

TEST_F(StaleHeadTest, EightOwnersShowAVersionAsItsHeadDoes) {
  const std::vector<ObjectKey> version_keys = interrupt_revisions();
  for (Machine* node : cluster_.get_nodes() | std::views::take(4))
    cluster_.crash_machine(*node, CrashMode::kKill);
  compare_with_heads(version_keys);
}

TEST_F(StaleHeadTest, EightOwnersReadARevisedVersionBelowAnInterruptedBallot) {
  const ObjectKey version_key = find_version_key(put_version()).value();
  bool has_finished = false;
  cluster_.simulator.run_task(*gateway_.process, revise_label(gateway_, version_key, has_finished));
  const WriteCondition accept_any = [](const ConditionSubject* /*object*/) { return true; };
  ASSERT_TRUE(run_task(machine_.client->delete_object(key_, accept_any)));
  const ObjectKey promise_key = make_register_key(key_, Register::kPromise);
  cluster_.simulator.run_for(1s);
  const WriteId promise_id = find_stored_record(0, promise_key).value().id;
  gateway_.process->spawn(delete_conditionally(gateway_, key_, accept_any));
  ASSERT_TRUE(cluster_.simulator.run_until(
      [&] { return find_stored_record(0, promise_key).value().id != promise_id; }, 10s));
  cluster_.crash_machine(gateway_, CrashMode::kKill);
  cluster_.simulator.run_for(10s);
  for (Machine* node : cluster_.get_nodes() | std::views::take(4))
    cluster_.crash_machine(*node, CrashMode::kKill);
  EXPECT_EQ(read_label(version_key), "revised");
}

// A cache would otherwise count the head as clean, although that link can still replace it.
TEST_F(StaleHeadTest, LinkOfAMultipartVersionStaysStagedBelowALaterWrite) {
  ObjectClient& client = *machine_.client;
  const ObjectKey upload = make_upload_key(key_, run_task(client.create_upload(key_, {})).value());
  ASSERT_TRUE(run_task(write_part(client, make_part_key(upload, 1), 1, 100)));
  ASSERT_TRUE(run_task(complete_upload(client, upload, {1, 1}, [](const OpenUpload& listing) {
    return AssembledObject{{listing.parts.at(0).blob.value()}};
  })));
  const WriteRecord completed = run_task(client.get_record(key_)).value();
  const auto has_staged_write = [&](SlotIndex slot) {
    return get_store(slot).find_key_state({GroupId{0}, slot}, key_).value().has_staged_writes;
  };
  const auto slots = std::views::iota(0, kSlotCount);
  cluster_.simulator.run_for(1s);
  bool has_finished = false;
  gateway_.process->spawn(revise_label(gateway_, *find_version_key(completed), has_finished));
  ASSERT_TRUE(cluster_.simulator.run_until(
      [&] { return std::ranges::any_of(slots, has_staged_write); }, 10s));
  cluster_.set_paused(gateway_, true);
  cluster_.simulator.run_for(100ms);
  ASSERT_TRUE(std::ranges::all_of(slots, has_staged_write));
  put_version();
  cluster_.simulator.run_for(100ms);
  EXPECT_TRUE(std::ranges::all_of(slots, has_staged_write));
  cluster_.crash_machine(gateway_, CrashMode::kKill);
}

// A checkpoint has passed the removal of the latest version, whose link only slot 0 then misses.
// The other owners have collected the removal.
class CollectedRemovalTest : public StaleHeadTest {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(StaleHeadTest::SetUp());
    put_version();
    removed_ = put_version();
    version_key_ = find_version_key(removed_).value();
    ASSERT_TRUE(run_task(versions_.remove_version(version_key_, {}, {.defers_refresh = true})));
    const Epoch removal_epoch = cluster_.get_map().epoch;
    ASSERT_TRUE(cluster_.call_leader(SetSettingRequest{"max_write_duration", "3s"}));
    ASSERT_TRUE(cluster_.wait_until(
        [&] { return cluster_.get_map().get_group(GroupId{0}).checkpoint.horizon > removal_epoch; },
        90s));
    ASSERT_TRUE(cluster_.call_leader(SetSettingRequest{"max_write_duration", "1h"}));
    cluster_.simulator.run_for(10s);

    MachineList peers = cluster_.list_owners(key_);
    Machine* stale_owner = std::exchange(peers[0], &machine_);
    cluster_.add_partition({{stale_owner}, peers});
    ASSERT_TRUE(run_task(versions_.refresh_head(key_)));
    cluster_.simulator.run_for(5s);
    ASSERT_EQ(find_stored_record(0, key_).value().id, removed_.id);
    ASSERT_FALSE(find_stored_record(1, version_key_));
  }

  template <class Request>
  auto call_from_gateway(SlotIndex slot, Request request) {
    Machine& gateway = *cluster_.get_gateways()[0];
    return cluster_.simulator.run_task(
        *gateway.process, call_owner(*gateway.connection, key_, slot, std::move(request)));
  }

  WriteRecord removed_;
  ObjectKey version_key_;
};

TEST_F(CollectedRemovalTest, DelayedWriteBackRestoresNoVersion) {
  for (SlotIndex slot = 1; slot < kSlotCount; ++slot) {
    ASSERT_TRUE(
        call_from_gateway(slot, PutWriteRequest{.record = removed_, .is_write_back = true}));
    EXPECT_FALSE(find_stored_record(slot, version_key_));
  }
  EXPECT_TRUE(has_error_code(run_task(versions_.read_version(version_key_)), ErrorCode::kNotFound));
}

TEST_F(CollectedRemovalTest, DelayedWriteBackRestoresNoVersionOnARefilledDisk) {
  Machine& owner = *cluster_.list_owners(key_)[1];
  cluster_.replace_disk(owner, {});
  cluster_.start_machine(owner);
  ASSERT_TRUE(cluster_.wait_until(
      [&] {
        return owner.node != nullptr && get_store(1).find_shard(GroupId{0}) != nullptr &&
               get_store(1).find_shard(GroupId{0})->marks.synced_ownership_epoch > 0;
      },
      60s));
  cluster_.simulator.run_for(5s);
  ASSERT_TRUE(call_from_gateway(1, PutWriteRequest{.record = removed_, .is_write_back = true}));
  EXPECT_FALSE(find_stored_record(1, version_key_));
}

// An empty disk accepts every record, and may get no second response from this source.
TEST_F(CollectedRemovalTest, StaleOwnerSendsTheRemovalBeforeItsHead) {
  const std::vector<WriteRecord> records =
      call_from_gateway(0, GetWritesRequest{.ids = {removed_.id}}).value().records;
  ASSERT_EQ(records.size(), 2);
  EXPECT_TRUE(records[0].key == version_key_ && records[0].version->is_tombstone);
  EXPECT_EQ(records[1].id, removed_.id);
}

}  // namespace
}  // namespace dodeca
