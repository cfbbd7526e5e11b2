// Clients keep writing after some owners are full, or while too few owners are up.

#include "object/versioning/version_client.h"
#include "protocol/list_protocol.h"
#include "protocol/upgrade_protocol.h"
#include "simulation/cluster/harness/scripted_cluster.h"
#include "support/known_bug.h"

namespace dodeca {
namespace {

std::string make_long_name(int number) { return fmt::format("{:0900}", number); }

class FullClusterTest : public testing::Test {
 protected:
  void restart_node(Machine& node) {
    cluster_.crash_machine(node, CrashMode::kKill);
    cluster_.start_machine(node);
  }
  void set_quotas(int node_count, std::uint64_t capacity_bytes) {
    for (Machine* node : std::span(cluster_.get_nodes()).first(node_count)) {
      node->capacity_bytes = capacity_bytes;
      restart_node(*node);
      cluster_.simulator.run_for(3s);
    }
    ASSERT_TRUE(cluster_.wait_for_all_pieces(1min));
  }
  void put_until_refused(std::size_t size, int refusal_count) {
    while (refusal_count > 0) {
      const std::string name = make_long_name(++put_count_);
      const Status status = cluster_.put_object(name, size);
      if (status) saved_names_.push_back(name);
      refusal_count -= has_error_code(status, ErrorCode::kNoSpace);
      ASSERT_LT(put_count_, 20'000);
    }
    cluster_.simulator.run_for(20s);
  }
  void delete_saved_objects() {
    for (const std::string& name : std::exchange(saved_names_, {})) {
      const Status status = cluster_.delete_object(name);
      ASSERT_TRUE(status) << status.error().message;
    }
  }
  bool collect_garbage() {
    EXPECT_TRUE(cluster_.call_leader(SetSettingRequest{"max_write_duration", "5s"}));
    const auto has_garbage = [](const Machine* node) {
      const Store& store = node->node->get_store();
      return std::ranges::any_of(store.list_shards(), [&](ShardId shard) {
        return store.find_shard(shard.group)->garbage_records.count > 0;
      });
    };
    return cluster_.wait_until(
        [&] { return std::ranges::none_of(cluster_.get_nodes(), has_garbage); }, 2min);
  }
  // Each of the first three nodes misses saved writes, and returns with no room for them.
  void make_three_full_owners_with_backlogs() {
    for (int count = 0; count < 24; ++count) put_saved_object();
    for (Machine* node : std::span(cluster_.get_nodes()).first(3)) {
      cluster_.crash_machine(*node, CrashMode::kKill);
      snapshots_.push_back(node->disk->take_snapshot());
      cluster_.start_machine(*node);
      cluster_.simulator.run_for(5s);
    }
    for (int count = 0; count < 8; ++count) put_saved_object();
    cluster_.simulator.run_for(10s);
    for (int index = 0; index < 3; ++index) {
      Machine& node = *cluster_.get_nodes()[index];
      cluster_.replace_disk(node, snapshots_[index]);
      node.capacity_bytes = 2 << 20;
      cluster_.start_machine(node);
    }
    cluster_.simulator.run_for(20s);
    ASSERT_FALSE(cluster_.wait_for_all_pieces(1s));
  }
  void exceed_file_systems_with_refused_records() {
    set_quotas(6, 2 << 20);
    put_until_refused(kRowSize, 1);
    for (Machine* node : std::span(cluster_.get_nodes()).first(6))
      cluster_.set_free_bytes(*node, 384 << 10);
    put_until_refused(0, 400);
    for (Machine* node : cluster_.get_nodes()) restart_node(*node);
    cluster_.simulator.run_for(20s);
  }
  void put_saved_object() {
    ASSERT_TRUE(
        cluster_.put_object(saved_names_.emplace_back(make_long_name(++put_count_)), kRowSize));
  }

  ScriptedCluster cluster_{{.group_count = 1, .node_capacity_bytes = 8 << 20}};
  std::vector<SimulatedDisk::Snapshot> snapshots_;
  std::vector<std::string> saved_names_;
  int put_count_ = 0;
};

TEST_F(FullClusterTest, ReadsListsAndDeletesAfterARestart) {
  set_quotas(6, 2 << 20);
  put_until_refused(kRowSize, 1);
  put_until_refused(0, 200);
  for (Machine* node : cluster_.get_nodes()) restart_node(*node);
  cluster_.simulator.run_for(20s);
  ASSERT_EQ(cluster_.read_object(saved_names_.front()), kRowSize);
  EXPECT_EQ(cluster_.list_names(), saved_names_);
  delete_saved_objects();
}

// The parameter says whether the file systems are nearly as small as the quotas.
class FullVersionedClusterTest : public FullClusterTest,
                                 public testing::WithParamInterface<bool> {};

TEST_P(FullVersionedClusterTest, RemovesVersionsAfterDeleteMarkersHaveTakenAllTheirSpace) {
  Machine& machine = cluster_.get_operator();
  const auto run_task = [&](auto task) {
    return cluster_.simulator.run_task(*machine.process, std::move(task));
  };
  VersionClient& versions = machine.process->adopt_object(
      std::make_unique<VersionClient>(*machine.connection, *machine.client));
  set_quotas(6, 2 << 20);
  ASSERT_TRUE(run_task(versions.set_versioning({cluster_.get_bucket(), true})));
  put_until_refused(kRowSize, 1);
  for (Machine* node : std::span(cluster_.get_nodes()).first(GetParam() ? 6 : 0))
    cluster_.set_free_bytes(*node, 384 << 10);
  const ObjectKey key = cluster_.make_key(saved_names_.front());
  const WriteRecord object = run_task(machine.client->get_record(key)).value();
  std::vector<ObjectKey> marker_keys;
  Version marker;
  while (marker_keys.size() < 1000 &&
         run_task(machine.client->delete_object(key, {}, nullptr, &marker))) {
    marker_keys.push_back(make_version_key(key, get_version_id(*marker.extension)));
  }
  ASSERT_FALSE(marker_keys.empty());
  EXPECT_LT(marker_keys.size(), 1000);
  for (const ObjectKey& version_key : {marker_keys.back(), find_version_key(object).value()}) {
    const auto removed = run_task(versions.remove_version(version_key));
    EXPECT_TRUE(removed) << removed.error().message;
  }
}

TEST_P(FullVersionedClusterTest, SuspendedBucketTakesTheReserveOnlyToReplaceAnObject) {
  Machine& machine = cluster_.get_operator();
  VersionClient& versions = machine.process->adopt_object(
      std::make_unique<VersionClient>(*machine.connection, *machine.client));
  set_quotas(6, 2 << 20);
  for (const bool is_enabled : {true, false}) {
    ASSERT_TRUE(cluster_.simulator.run_task(
        *machine.process, versions.set_versioning({cluster_.get_bucket(), is_enabled})));
    if (is_enabled) ASSERT_TRUE(cluster_.put_object(make_long_name(0), 1));
  }
  put_until_refused(kRowSize, 1);
  for (Machine* node : std::span(cluster_.get_nodes()).first(GetParam() ? 6 : 0))
    cluster_.set_free_bytes(*node, 384 << 10);
  put_until_refused(0, 50);
  EXPECT_TRUE(has_error_code(cluster_.delete_object(make_long_name(0)), ErrorCode::kNoSpace));
  const Status status = cluster_.delete_object(saved_names_.front());
  EXPECT_TRUE(status) << status.error().message;
}

INSTANTIATE_TEST_SUITE_P(, FullVersionedClusterTest, testing::Bool());

TEST_F(FullClusterTest, ReadsAfterARestartIfTheRefusedRecordsExceedTheFileSystem) {
  exceed_file_systems_with_refused_records();
  EXPECT_EQ(cluster_.read_object(saved_names_.front()), kRowSize);
  EXPECT_EQ(cluster_.list_names(), saved_names_);
  delete_saved_objects();
  cluster_.simulator.run_for(2min);
  put_saved_object();
}

// Otherwise a gateway would mark its cached version as clean, and miss the commit of the write.
TEST_F(FullClusterTest, OwnersReportStagedWritesUntilACheckpointCoversTheOmittedOnes) {
  exceed_file_systems_with_refused_records();
  const ObjectKey key = cluster_.make_key(make_long_name(put_count_));
  const auto count_owners_with_stages = [&] {
    const GroupRoute route = make_route(cluster_.get_map(), GroupId{0});
    Machine& machine = cluster_.get_operator();
    int count = 0;
    for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
      const auto reply = machine.connection->get_rpc_client().call(
          route.holders[slot].address, GetTagRequest{route.make_header(slot), key}, 1s);
      reply.set_callback([&count](const Result<GetTagResponse>& response) {
        count += response.value().has_staged_writes;
      });
    }
    cluster_.simulator.run_for(2s);
    return count;
  };
  EXPECT_EQ(count_owners_with_stages(), kSlotCount);
  cluster_.simulator.run_for(3min);
  EXPECT_EQ(count_owners_with_stages(), 0);
}

TEST_F(FullClusterTest, GrantsALeaseIfTheRefusedRecordsExceedTheFileSystem) {
  exceed_file_systems_with_refused_records();
  const RequestMaintenanceRequest request{.selector = {.racks = {cluster_.get_nodes()[11]->rack}},
                                          .duration = 1h};
  EXPECT_FALSE(cluster_.call_leader(request, 2min).value().refusal);
}

TEST_F(FullClusterTest, IdleFullNodeReportsAStalledDisk) {
  set_quotas(3, 2 << 20);
  put_until_refused(kRowSize, 1);
  cluster_.simulator.run_for(2min);
  cluster_.set_disk_stalled(*cluster_.get_nodes()[0], true);
  cluster_.simulator.run_for(22s);
  EXPECT_EQ(cluster_.get_health_check("DISK_STALLED").code, "DISK_STALLED");
}

TEST_F(FullClusterTest, RefusedWritesDoNotTakeTheSpaceThatDeletionsFree) {
  set_quotas(3, 2 << 20);
  put_until_refused(kRowSize, 60);
  delete_saved_objects();
  cluster_.simulator.run_for(45s);
  for (int count = 0; count < 8; ++count) put_saved_object();
  EXPECT_TRUE(collect_garbage());
}

TEST_F(FullClusterTest, CollectsTombstonesThatTheFullOwnersHaveRefused) {
  set_quotas(2, 2 << 20);
  for (int number = 0; number < 700; ++number)
    ASSERT_TRUE(cluster_.delete_object(make_long_name(number)));
  cluster_.simulator.run_for(20s);
  ASSERT_FALSE(cluster_.wait_for_all_pieces(1s));
  EXPECT_TRUE(collect_garbage());
  EXPECT_TRUE(cluster_.wait_for_all_pieces(1min));
}

TEST_F(FullClusterTest, DeletesObjectsThatTheFullOwnersHaveRefusedWhileAnotherOwnerIsDown) {
  set_quotas(2, 2 << 20);
  for (int number = 0; number < 700; ++number)
    ASSERT_TRUE(cluster_.delete_object(make_long_name(++put_count_)));
  for (int count = 0; count < 5; ++count) put_saved_object();
  cluster_.crash_machine(*cluster_.get_nodes()[11], CrashMode::kKill);
  cluster_.simulator.run_for(10s);
  EXPECT_TRUE(has_error_code(cluster_.delete_object(make_long_name(0)), ErrorCode::kNoSpace));
  Machine& gateway = cluster_.get_operator();
  const auto is_present = [](const ObjectAttributes* attributes) { return attributes != nullptr; };
  EXPECT_TRUE(cluster_.simulator.run_task(
      *gateway.process,
      gateway.client->delete_object(cluster_.make_key(saved_names_.back()), is_present)));
  delete_saved_objects();
}

TEST_F(FullClusterTest, DeletionsThatThreeOwnersRefuseDoNotAccumulateOnTheOthers) {
  for (int number = 0; number < 100; ++number)
    ASSERT_TRUE(cluster_.put_object(saved_names_.emplace_back(make_long_name(number)), 2000));
  const auto set_free_bytes = [&](std::uint64_t free_bytes) {
    for (Machine* node : std::span(cluster_.get_nodes()).first(3))
      cluster_.set_free_bytes(*node, free_bytes);
    cluster_.simulator.run_for(5s);
  };
  set_free_bytes(0);
  for (const std::string& name : saved_names_)
    ASSERT_TRUE(has_error_code(cluster_.delete_object(name), ErrorCode::kNoSpace));
  const Store& store = cluster_.get_nodes()[11]->node->get_store();
  EXPECT_EQ(store.find_shard(GroupId{0})->garbage_records.count, 1);
  set_free_bytes(8 << 20);
  delete_saved_objects();
}

TEST_F(FullClusterTest, MovesTheSlotsOfThreeOwnersThatHaveNoRoomForTheirBacklogs) {
  ASSERT_NO_FATAL_FAILURE(make_three_full_owners_with_backlogs());
  for (const char* rack : {"r13", "r14", "r15"}) cluster_.add_node(rack);
  cluster_.simulator.run_for(5s);
  for (int index = 0; index < 3; ++index)
    ASSERT_TRUE(cluster_.change_node(NodeAction::kDrain, *cluster_.get_nodes()[index]));
  ASSERT_TRUE(cluster_.wait_for_all_pieces(2min));
  EXPECT_TRUE(cluster_.run_audit().is_clean());
}

TEST_F(FullClusterTest, OwnerWithoutRoomForItsMapReportsTheWritesThatItMisses) {
  put_saved_object();
  cluster_.add_node("r13");
  cluster_.simulator.run_for(1min);
  cluster_.set_free_bytes(*cluster_.get_nodes()[0], 0);
  ASSERT_TRUE(cluster_.change_node(NodeAction::kDrain, *cluster_.get_nodes()[11]));
  cluster_.simulator.run_for(1min);
  ASSERT_TRUE(cluster_.wait_for_all_pieces(1s));
  put_saved_object();
  cluster_.simulator.run_for(30s);
  EXPECT_FALSE(cluster_.wait_for_all_pieces(1s));
}

TEST_F(FullClusterTest, OwnerWithoutRoomForASavedNoticeStaysAvailable) {
  put_saved_object();
  cluster_.simulator.run_for(10s);
  const ObjectKey key = cluster_.make_key(saved_names_.front());
  const MachineList owners = cluster_.list_owners(key);
  const auto find_record = [&] {
    return owners[0]->node->get_store().find_highest_version({GroupId{0}, 0}, key)->value().record;
  };
  WriteRecord notice = find_record();
  notice.is_saved = true;
  cluster_.set_free_bytes(*owners[0], 0);
  cluster_.simulator.run_for(5s);
  ASSERT_TRUE(cluster_.simulator.run_task(
      *owners[1]->process,
      owners[1]->node->get_store().put_write({GroupId{0}, 1}, notice, {}, WriteOptions{})));
  cluster_.simulator.run_for(30s);
  ASSERT_FALSE(find_record().is_saved);
  EXPECT_TRUE(cluster_.wait_for_all_pieces(1s));
  cluster_.set_free_bytes(*owners[0], 8 << 20);
  EXPECT_TRUE(cluster_.wait_until([&] { return find_record().is_saved; }, 1min));
}

// Release 0.2.0 can leave this state: no reserve file, nothing to compact, and 240 KiB free. So can
// another program that also takes the space of the reserve file.
class InheritedFullFileSystemTest : public testing::Test {
 protected:
  void fill_file_systems(FeatureVersion version) {
    ScriptedCluster& cluster = cluster_.emplace(ClusterOptions{.group_count = 1,
                                                               .node_capacity_bytes = 16 << 20,
                                                               .reserve_file_bytes = 1 << 20,
                                                               .initial_feature_version = version});
    for (int number = 0; number < 500; ++number)
      ASSERT_TRUE(cluster.put_object(make_long_name(number), 2000));
    // The nodes release their reserve files after the first round.
    for (int round = 0; round < 2; ++round) {
      for (Machine* node : cluster.get_nodes()) cluster.set_free_bytes(*node, 240 << 10);
      cluster.simulator.run_for(1min);
    }
    ASSERT_EQ(cluster.read_object(make_long_name(0)), 2000);
  }

  std::optional<ScriptedCluster> cluster_;
};

TEST_F(InheritedFullFileSystemTest, DeletionsFreeSpace) {
  fill_file_systems(kLatestFeatureVersion);
  EXPECT_KNOWN_BUG("H1", cluster_->delete_object(make_long_name(0)));
}

TEST_F(InheritedFullFileSystemTest, UpgradeNamesTheNodesUntilTheyGetSpace) {
  fill_file_systems(kFeatureVersion3);
  ScriptedCluster& cluster = *cluster_;
  const Refusal refusal =
      cluster.call_leader(RaiseFeatureVersionRequest{}).value().refusal.value_or(Refusal{});
  EXPECT_EQ(refusal.code, "NO_FREE_SPACE");
  EXPECT_THAT(refusal.message, testing::HasSubstr(cluster.get_nodes()[0]->name));
  ASSERT_EQ(cluster.get_map().header.feature_version, kFeatureVersion3);

  for (Machine* node : cluster.get_nodes()) cluster.set_free_bytes(*node, 4 << 20);
  cluster.simulator.run_for(10s);
  EXPECT_FALSE(cluster.call_leader(RaiseFeatureVersionRequest{}).value().refusal);
  for (int number = 0; number < 500; ++number)
    ASSERT_TRUE(cluster.delete_object(make_long_name(number))) << number;
}

TEST_F(FullClusterTest, WritesResumeAfterAllSmallObjectsAreDeletedWhileAnOwnerIsDown) {
  set_quotas(kSlotCount, 2 << 20);
  put_until_refused(8, 1);
  Machine& owner = *cluster_.get_nodes().front();
  cluster_.crash_machine(owner, CrashMode::kKill);
  delete_saved_objects();
  cluster_.simulator.run_for(3min);
  EXPECT_KNOWN_BUG("H114", cluster_.put_object("new", kRowSize));
  cluster_.start_machine(owner);
  cluster_.simulator.run_for(3min);
  EXPECT_TRUE(cluster_.put_object("new", kRowSize));
}

// Each also stores two registers, which stay until a checkpoint.
TEST_F(FullClusterTest, ConditionalDeletionsSucceedOnFullFileSystems) {
  for (Machine* node : cluster_.get_nodes()) cluster_.set_free_bytes(*node, 4 << 20);
  cluster_.simulator.run_for(2s);
  put_until_refused(1000, 1);
  Machine& gateway = cluster_.get_operator();
  const auto is_present = [](const ObjectAttributes* attributes) { return attributes != nullptr; };
  Status status;
  for (auto name = saved_names_.begin(); status && name != saved_names_.end(); ++name) {
    status = cluster_.simulator.run_task(
        *gateway.process, gateway.client->delete_object(cluster_.make_key(*name), is_present));
  }
  ASSERT_TRUE(status || has_error_code(status, ErrorCode::kNoSpace)) << status.error().message;
  EXPECT_KNOWN_BUG("H1", status);
}

class RefusedWritesTest : public testing::Test {
 protected:
  static constexpr int kRefusedCount = 1500;

  // Each write is staged on the 7 owners that are up.
  RefusedWritesTest() {
    EXPECT_TRUE(cluster_.put_object("saved", 16));
    const MachineList owners = cluster_.list_owners(cluster_.make_key("saved"));
    for (std::uint64_t number = 1; number <= kRefusedCount; ++number) {
      WriteRecord record{.id = {number, number},
                         .begin_epoch = cluster_.get_map().epoch,
                         .key = cluster_.make_key(std::to_string(number))};
      record.blobs.push_back({record.id, 16});
      const auto blocks = encode_row(record.id, 0, Buffer(std::string(16, 'x')));
      for (SlotIndex slot = 0; slot < kDataSlotCount - 1; ++slot) {
        owners[slot]->process->spawn(
            store_write(owners[slot]->node->get_store(), slot, record, blocks[slot]));
      }
    }
    cluster_.simulator.run_for(1min);
  }

  static Task<> store_write(Store& store, SlotIndex slot, WriteRecord record, Block block) {
    std::vector<Block> blocks{std::move(block)};
    const auto result = co_await store.put_write({GroupId{0}, slot}, std::move(record),
                                                 std::move(blocks), WriteOptions{});
    EXPECT_TRUE(result);
  }

  bool request_lease(const Machine& node) {
    const RequestMaintenanceRequest request{.selector = {.racks = {node.rack}}, .duration = 1h};
    return !cluster_.call_leader(request).value().refusal;
  }
  // Sends the requests at once, to a node whose index is neither cached nor fast.
  std::vector<Result<ListResponse>> list_on_slow_node(std::size_t request_count) {
    Machine& node = *cluster_.get_nodes()[0];
    EXPECT_TRUE(cluster_.simulator.run_task(*node.process, node.node->get_store().flush_index()));
    node.disk->get_options().index_miss_probability = 1;
    node.disk->get_options().latency = {.minimum = 600ms, .maximum = 600ms};
    return cluster_.simulator.run_task(*cluster_.get_operator().process,
                                       send_list_requests(node.address, request_count));
  }
  Task<std::vector<Result<ListResponse>>> send_list_requests(Address address,
                                                             std::size_t request_count) {
    const ListRequest request{.epoch = cluster_.get_map().epoch,
                              .bucket = cluster_.get_bucket(),
                              .max_version_count = 10};
    RpcClient& client = cluster_.get_operator().connection->get_rpc_client();
    std::vector<Future<Result<ListResponse>>> calls(request_count);
    for (auto& call : calls) call = client.call(address, request, 1min);
    std::vector<Result<ListResponse>> responses;
    responses.reserve(request_count);
    for (const auto& call : calls) responses.push_back(co_await call);
    co_return responses;
  }

  ScriptedCluster cluster_{{.group_count = 1,
                            .network = {.latency = {.minimum = 50ms, .maximum = 50ms}},
                            .index_cache_bytes = 64 << 10}};
};

TEST_F(RefusedWritesTest, LeaseReadsNeitherTheirPiecesNorTheirRecords) {
  const MachineList owners = cluster_.list_owners(cluster_.make_key("saved"));
  const auto count_reads = [&] {
    return owners[0]->disk->get_counters().read_count +
           owners[8]->disk->get_counters().index_get_count;
  };
  const std::uint64_t read_count = count_reads();
  EXPECT_TRUE(request_lease(*owners[11]));
  EXPECT_LT(count_reads() - read_count, kRefusedCount / 10);
}

TEST_F(RefusedWritesTest, LeaseRepairsOneThatWasSavedAfterItsProof) {
  const MachineList owners = cluster_.list_owners(cluster_.make_key("saved"));
  WriteRecord record =
      owners[0]->node->get_store().find_write({GroupId{0}, 0}, {7, 7}).value()->record;
  record.version = Version{.tag = {record.begin_epoch, 1, record.id}};
  const auto blocks = encode_row(record.id, 0, Buffer(std::string(16, 'x')));
  for (SlotIndex slot = 0; slot < kWriteQuorum; ++slot)
    owners[slot]->process->spawn(
        store_write(owners[slot]->node->get_store(), slot, record, blocks[slot]));
  ASSERT_TRUE(request_lease(*owners[0]));
  for (SlotIndex slot = kWriteQuorum; slot < kSlotCount; ++slot)
    EXPECT_TRUE(owners[slot]
                    ->node->get_store()
                    .find_write({GroupId{0}, slot}, record.id)
                    .value()
                    ->has_pieces);
}

TEST_F(RefusedWritesTest, CatchUpKeepsItsProofsAcrossFailedPasses) {
  const MachineList owners = cluster_.list_owners(cluster_.make_key("saved"));
  cluster_.crash_machine(*owners[11], CrashMode::kKill);
  cluster_.simulator.run_for(10s);
  cluster_.start_machine(*owners[11]);
  // Each proof needs this owner's reply, and a whole pass takes longer than a connection lasts.
  bool has_caught_up = false;
  for (int count = 0; count < 40 && !has_caught_up; ++count) {
    cluster_.reset_connections(*owners[10]);
    has_caught_up = cluster_.wait_for_all_pieces(800ms);
  }
  EXPECT_TRUE(has_caught_up);
}

TEST_F(RefusedWritesTest, ListingOfANodeWithASlowDiskStopsAmongTheirKeys) {
  const ListResponse response = list_on_slow_node(1).front().value();
  EXPECT_TRUE(response.versions.empty());
  EXPECT_TRUE(response.next_name);
  EXPECT_EQ(cluster_.list_names(), std::vector<std::string>{"saved"});
}

TEST_F(RefusedWritesTest, NodeServesSomeListingsOfABurstAndRefusesTheExcess) {
  const std::vector<Result<ListResponse>> responses = list_on_slow_node(1000);
  EXPECT_TRUE(responses.front());
  EXPECT_TRUE(has_error_code(responses.back(), ErrorCode::kOverloaded));
}

}  // namespace
}  // namespace dodeca
