#include <gtest/gtest.h>

#include "cluster/checksummed_record.h"
#include "simulation/cluster/harness/checked_cluster.h"
#include "simulation/cluster/workloads/multipart_workload.h"
#include "store/log/log_format.h"

namespace dodeca {
namespace {

constexpr int kKeyCount = 16;
constexpr std::size_t kObjectSize = 800;

template <class T>
T run_on_machine(SimulatedCluster& cluster, Machine& machine, Task<T> task) {
  return cluster.simulator.run_task(*machine.process, std::move(task));
}

// One group, so that each node holds a piece of every object. Each piece is one block.
class RebuildInputScenarioTest : public testing::Test {
 protected:
  struct Piece {
    BlobId blob;
    Block block;
  };

  Machine& get_owner(SlotIndex slot) {
    return *cluster_.list_owners(cluster_.workload.get_key(0)).at(slot);
  }
  void put_objects() {
    for (int index = 0; index < kKeyCount; ++index) {
      ASSERT_TRUE(cluster_.run_operation(
          {OperationKind::kPut, cluster_.get_gateways()[0], index, kObjectSize}));
    }
    cluster_.simulator.run_for(1s);
  }
  // Returns the pieces of the latest versions, by key index.
  std::vector<Piece> read_pieces(SlotIndex slot) {
    Machine& node = get_owner(slot);
    Store& store = node.node->get_store();
    const ShardId shard{GroupId{0}, slot};
    std::vector<Piece> pieces;
    for (int index = 0; index < kKeyCount; ++index) {
      const auto write = store.find_highest_version(shard, cluster_.workload.get_key(index));
      const BlobId blob = write.value().value().record.id;
      pieces.push_back(
          {blob,
           run_on_machine(cluster_, node, store.read_blocks(shard, blob, 0, 1)).value().at(0)});
    }
    return pieces;
  }
  // Replaces the checksums and the data of `block` on the disk of a running node.
  void overwrite_block(SlotIndex slot, const Block& block, const Block& replacement) {
    const std::string old_bytes = encode_block(block);
    const std::string new_bytes = encode_block(replacement);
    const std::string file_name = "segment-000000000001";
    SimulatedDisk& disk = *get_owner(slot).disk;
    const std::size_t offset = disk.read_file(file_name).get_view().find(old_bytes);
    ASSERT_NE(offset, std::string_view::npos);
    for (std::size_t bit = 0; bit < 8 * old_bytes.size(); ++bit) {
      if (((old_bytes[bit / 8] ^ new_bytes[bit / 8]) >> (bit % 8) & 1) != 0) {
        disk.flip_bit(file_name, offset + bit / 8, bit % 8);
      }
    }
  }
  bool is_discarded(SlotIndex slot, const BlobId& blob) {
    return get_owner(slot).node->get_store().has_discarded_rows({GroupId{0}, slot}, blob);
  }
  static std::string encode_block(const Block& block) {
    store::LogRecord record;
    const store::EncodedRecord encoded =
        store::encode_record(record, {block}, kLatestFeatureVersion);
    std::string bytes;
    for (const Buffer& buffer : encoded.bytes) bytes += buffer.get_view();
    return bytes.substr(encoded.head_size);
  }

  CheckedCluster cluster_{1, {.group_count = 1}, {.key_count = kKeyCount}, 0};
};

TEST_F(RebuildInputScenarioTest, RejectsFlippedPieceAndValidPieceOfAnotherVersion) {
  constexpr SlotIndex kRebuiltSlot = 0;
  constexpr SlotIndex kFlippedSlot = 3;
  constexpr SlotIndex kStaleSlot = 6;
  put_objects();
  const std::vector<Piece> old_pieces = read_pieces(kStaleSlot);
  put_objects();
  const std::vector<Piece> expected_pieces = read_pieces(kRebuiltSlot);
  const std::vector<Piece> flipped_pieces = read_pieces(kFlippedSlot);
  const std::vector<Piece> stale_pieces = read_pieces(kStaleSlot);
  for (int index = 0; index < kKeyCount; ++index) {
    Block flipped_block = flipped_pieces[index].block;
    std::string data(flipped_block.data.get_view());
    data[index] ^= 1;
    flipped_block.data = Buffer(std::move(data));
    overwrite_block(kFlippedSlot, flipped_pieces[index].block, flipped_block);
    ASSERT_NE(old_pieces[index].block.data, stale_pieces[index].block.data);
    overwrite_block(kStaleSlot, stale_pieces[index].block, old_pieces[index].block);
  }
  for (const SlotIndex slot : {kRebuiltSlot, kFlippedSlot, kStaleSlot}) {
    cluster_.damage.record_damage(get_owner(slot), slot != kRebuiltSlot);
  }

  cluster_.replace_disk(get_owner(kRebuiltSlot), {});
  // A rebuild reads only 8 of the 11 other slots. Without two of them, it has to read both bad
  // inputs of every object.
  constexpr std::array<SlotIndex, 2> kStoppedSlots = {9, 10};
  for (const SlotIndex slot : kStoppedSlots)
    cluster_.crash_machine(get_owner(slot), CrashMode::kPowerLoss);
  cluster_.start_machine(get_owner(kRebuiltSlot));
  cluster_.simulator.run_for(5s);
  for (const SlotIndex slot : kStoppedSlots) cluster_.start_machine(get_owner(slot));
  cluster_.simulator.run_for(15s);
  EXPECT_TRUE(std::ranges::all_of(expected_pieces, [&](const Piece& piece) {
    return is_discarded(kFlippedSlot, piece.blob) && is_discarded(kStaleSlot, piece.blob);
  }));
  const std::vector<Piece> rebuilt_pieces = read_pieces(kRebuiltSlot);
  for (int index = 0; index < kKeyCount; ++index) {
    EXPECT_EQ(rebuilt_pieces[index].block, expected_pieces[index].block) << "key_index=" << index;
  }
  cluster_.check_final_state();
  EXPECT_EQ(cluster_.report.violation, "");
}

TEST(StreamedUploadScenarioTest, SucceedsOnlyIfEightOwnersKeepTheAcceptedBlocks) {
  for (const int crash_count : {4, 5}) {
    SCOPED_TRACE(crash_count);
    CheckedCluster cluster(1, {});
    Machine& gateway = *cluster.get_gateways()[0];
    const ObjectKey key{cluster.get_bucket(), "upload"};
    const std::unique_ptr<ObjectWriter> writer = gateway.client->begin_write(key);
    ASSERT_TRUE(
        run_on_machine(cluster, gateway, writer->append(Buffer(std::string(3 * kRowSize, 'x')))));
    cluster.simulator.run_for(100ms);  // Each owner has accepted two rows, and has synced neither.
    const MachineList owners = cluster.list_owners(key);
    for (int slot = 0; slot < crash_count; ++slot) {
      cluster.crash_machine(*owners.at(slot), CrashMode::kPowerLoss);
      cluster.start_machine(*owners.at(slot));
    }
    cluster.simulator.run_for(5s);
    const Status status = run_on_machine(cluster, gateway, writer->commit({}));
    ASSERT_EQ(status.has_value(), crash_count == 4);
    const auto complete_count = std::ranges::count_if(owners, [&](const Machine* owner) {
      Store& store = owner->node->get_store();
      return std::ranges::any_of(store.list_shards(), [&](ShardId shard) {
        const std::optional<StoredWrite> write = store.find_highest_version(shard, key).value();
        return write && write->has_pieces;
      });
    });
    EXPECT_EQ(complete_count >= kWriteQuorum, status.has_value());
    const auto record = run_on_machine(cluster, gateway, gateway.client->get_record(key));
    EXPECT_TRUE(status ? record.has_value() : has_error_code(record, ErrorCode::kNotFound));
    ASSERT_TRUE(run_on_machine(cluster, gateway, gateway.client->delete_object(key)));
    cluster.check_final_state();
    EXPECT_EQ(cluster.report.violation, "");
  }
}

TEST(FullClusterScenarioTest, AbortOfUploadsFreesSpaceAndWritesResume) {
  constexpr std::uint64_t kCapacityBytes = 4 << 20;
  CheckedCluster cluster(1, {.node_capacity_bytes = kCapacityBytes});
  Machine& gateway = *cluster.get_gateways()[0];
  ObjectClient& client = *gateway.client;
  ASSERT_TRUE(cluster.run_operation({OperationKind::kPut, &gateway, 0, kRowSize}));
  std::vector<ObjectKey> uploads;
  for (const char* name : {"a", "b", "c"}) {
    const ObjectKey key{cluster.get_bucket(), name};
    uploads.push_back(make_upload_key(
        key, run_on_machine(cluster, gateway, client.create_upload(key, {})).value()));
  }
  const auto write_row = [&](const ObjectKey& key) {
    return run_on_machine(cluster, gateway, write_part(client, key, 1, kRowSize));
  };
  Status status;
  for (std::uint32_t number = 1; status && number <= kCapacityBytes / kMaxBlockSize; ++number) {
    status = write_row(make_part_key(uploads[number % uploads.size()], number));
  }
  ASSERT_TRUE(has_error_code(status, ErrorCode::kNoSpace));

  // Open uploads keep their space, and the refusal is immediate.
  cluster.simulator.run_for(2 * kBlobRetention);
  const ObjectKey key{cluster.get_bucket(), "object"};
  const TimePoint start_time = cluster.simulator.get_time();
  ASSERT_TRUE(has_error_code(write_row(key), ErrorCode::kNoSpace));
  EXPECT_LT(cluster.simulator.get_time() - start_time, 1s);
  EXPECT_TRUE(cluster.run_operation({OperationKind::kGet, &gateway, 0}));
  EXPECT_TRUE(cluster.run_operation({OperationKind::kList, &gateway, 0}));

  for (const ObjectKey& upload : uploads) {
    ASSERT_TRUE(run_on_machine(cluster, gateway, abort_upload(client, upload)));
  }
  cluster.simulator.run_for(kBlobRetention + 10s);
  for (const Machine* node : cluster.get_nodes()) {
    EXPECT_LT(node->node->get_store().get_usage().used_bytes, kCapacityBytes / 4) << node->name;
  }
  for (int index = 0; index < cluster.workload.get_key_count(); ++index) {
    EXPECT_TRUE(cluster.run_operation({OperationKind::kPut, &gateway, index, kRowSize}));
  }
  cluster.check_final_state();
  EXPECT_EQ(cluster.report.violation, "");
}

TEST(FullClusterScenarioTest, DeleteSucceedsWhereOtherRecordsAreRefused) {
  CheckedCluster cluster(1, {.node_capacity_bytes = 4 << 20}, {.key_count = kKeyCount});
  Machine& gateway = *cluster.get_gateways()[0];
  for (int index = 0; index < kKeyCount; ++index) {
    ASSERT_TRUE(cluster.run_operation({OperationKind::kPut, &gateway, index, kRowSize}));
  }
  cluster.simulator.run_for(40s);
  // Of the reserve of 384 KiB, a deletion must leave 64 KiB free, and any other record 128 KiB.
  for (Machine* node : cluster.get_nodes()) cluster.set_free_bytes(*node, 96 << 10);
  cluster.simulator.run_for(5s);

  const Store& store = cluster.get_nodes()[0]->node->get_store();
  const std::uint64_t used_bytes = store.get_usage().used_bytes;
  const Result<UploadId> upload = run_on_machine(
      cluster, gateway, gateway.client->create_upload({cluster.get_bucket(), "a"}, {}));
  EXPECT_TRUE(has_error_code(upload, ErrorCode::kNoSpace));
  EXPECT_EQ(store.get_usage().used_bytes, used_bytes);
  EXPECT_TRUE(cluster.run_operation({OperationKind::kDelete, &gateway, 0}))
      << cluster.workload.get_last_error();
  for (Machine* node : cluster.get_nodes()) cluster.set_free_bytes(*node, std::nullopt);
  cluster.simulator.run_for(5s);
  cluster.check_final_state();
  EXPECT_EQ(cluster.report.violation, "");
}

TEST(FullClusterScenarioTest, NodeStopsWithoutErrorIfItsIndexCannotBeFlushed) {
  CheckedCluster cluster(1, {});
  ASSERT_TRUE(cluster.run_operation({OperationKind::kPut, cluster.get_gateways()[0], 0, kRowSize}));
  cluster.simulator.run_for(10ms);
  Machine& node = *cluster.get_nodes()[0];
  node.disk->get_options().capacity_bytes = 0;
  cluster.stop_node(node);
  ASSERT_TRUE(cluster.wait_until([&] { return !node.process; }, 10s)) << cluster.report.violation;
  cluster.set_free_bytes(node, std::nullopt);
  cluster.start_machine(node);
  cluster.check_final_state();
  EXPECT_EQ(cluster.report.violation, "");
}

TEST(LeftoverFileScenarioTest, StartWithOldMapAndNoMonitorDeletesNothing) {
  CheckedCluster cluster(1, {}, {.key_count = kKeyCount});
  Machine& node = *cluster.get_nodes()[0];
  const Buffer old_journal = node.disk->read_file("map.journal");
  for (int index = 0; index < kKeyCount; ++index) {
    ASSERT_TRUE(
        cluster.run_operation({OperationKind::kPut, cluster.get_gateways()[0], index, 900}));
  }
  cluster.simulator.run_for(5s);
  cluster.stop_node(node);
  ASSERT_TRUE(cluster.wait_until([&] { return !node.process; }, 10s));
  const Buffer segment = node.disk->read_file("segment-000000000001");
  const Buffer unreadable_bytes = segment.get_slice(store::kFileHeaderSize + 1, 500);
  const Buffer truncated_journal = node.disk->read_file("map.journal").get_slice(0, 20);
  const auto restart_with_files = [&](const std::map<std::string, Buffer>& files) {
    cluster.crash_machine(node, CrashMode::kKill);
    SimulatedDisk::Snapshot contents = node.disk->take_snapshot();
    for (const auto& [name, bytes] : files) {
      contents.files[name] = {};
      contents.files[name].write_bytes(0, bytes.get_view());
    }
    cluster.replace_disk(node, contents);
    cluster.start_machine(node);
    cluster.simulator.run_for(2min);
    EXPECT_EQ(node.disk->read_file("segment-000000000001"), segment);
  };

  const auto partition = cluster.add_partition({{&node}});
  restart_with_files({{"map.journal", old_journal},
                      {"map.journal.tmp", truncated_journal},
                      {"segment-000000000000", unreadable_bytes},
                      {"segment-000000000010", unreadable_bytes},
                      {"segment-000000000011", {}}});
  restart_with_files({{"map.journal", truncated_journal}, {"segment-000000000000", {}}});
  cluster.remove_partition(partition);
  cluster.check_final_state();
  EXPECT_EQ(cluster.report.violation, "");
  EXPECT_EQ(cluster.call_leader(GetStatusRequest{}).value().traffic, TrafficCounters{});
  EXPECT_EQ(node.disk->read_file("doubtful-1-segment-000000000000"), unreadable_bytes);
  EXPECT_EQ(node.disk->read_file("doubtful-2-segment-000000000000"), Buffer());
  EXPECT_EQ(node.disk->read_file("doubtful-1-segment-000000000010"), unreadable_bytes);
  EXPECT_EQ(node.disk->read_file("doubtful-1-map.journal"), truncated_journal);
}

TEST(LeftoverFileScenarioTest, FileOfAnUnknownFormatVersionStaysAndPreventsTheStart) {
  for (const auto& [name, format] :
       {std::pair("map.journal", FileFormat{"DODEMAPJ", 3}), {"owner", {"DODEOWNR", 2}}}) {
    Simulator simulator(1);
    SimulatedDisk disk(simulator);
    SimulatedProcess process(simulator, "node", make_host(1));
    Directory& directory = process.adopt_object(disk.open_directory(process));
    ASSERT_TRUE(simulator.run_task(process, format_store(directory, {ClusterId{1}, DiskId{1}})));
    const Buffer content(encode_format_header(format));
    ASSERT_TRUE(simulator.run_task(process, replace_file(directory, name, {content})));
    NodeOptions options{.name = "node", .capacity_bytes = 4 << 20};
    options.credentials.cluster_id = ClusterId{1};
    const auto node = simulator.run_task(process, StorageNode::start(process, directory, options));
    ASSERT_TRUE(has_error_code(node, ErrorCode::kFailedPrecondition));
    EXPECT_EQ(node.error().message,
              fmt::format("file={}: format_version={} is not the supported {}", name,
                          format.version, format.version - 1));
    EXPECT_EQ(disk.read_file(name), content);
  }
}

TEST(SlowRebalanceScenarioTest, CancelDuringOverwritesAndDeletesLosesNothing) {
  CheckedCluster cluster(1, {.group_count = 16},
                         {.key_count = 64, .hot_key_probability = 0.2, .write_probability = 0.7});
  for (int index = 0; index < cluster.workload.get_key_count(); ++index) {
    ASSERT_TRUE(
        cluster.run_operation({OperationKind::kPut, cluster.get_gateways()[0], index, kRowSize}));
  }
  const MachineList new_nodes = {&cluster.add_node("r13"), &cluster.add_node("r14")};
  cluster.simulator.run_for(2s);
  new_nodes[0]->disk->get_options().latency = {20ms, 60ms};
  new_nodes[1]->disk->get_options().latency = {200ms, 600ms};
  cluster.workload.set_enabled(true);
  const ClusterMap initial_map = cluster.get_map();
  const int planned_count = cluster.call_leader(ControlRebalanceRequest{}).value().total_move_count;
  const auto count_switched_slots = [&] {
    return std::ranges::count_if(list_map_shards(initial_map), [&](ShardId shard) {
      return cluster.get_map().get_slot(shard).owner != initial_map.get_slot(shard).owner;
    });
  };
  ASSERT_TRUE(cluster.wait_until([&] { return count_switched_slots() >= planned_count / 4; }, 60s));
  ASSERT_TRUE(cluster.call_leader(ControlRebalanceRequest{RebalanceAction::kCancel}));
  const int switched_count = count_switched_slots();
  EXPECT_LT(switched_count, planned_count);
  cluster.simulator.run_for(20s);
  EXPECT_EQ(cluster.get_map().header.rebalance_state, RebalanceState::kIdle);
  EXPECT_EQ(count_switched_slots(), switched_count);
  EXPECT_GT(cluster.report.event_counts["operation: DELETE"], 0);
  EXPECT_EQ(cluster.workload.get_failure_count(), 0) << cluster.workload.get_last_error();
  // It also requires that the destinations have removed their unfinished copies.
  cluster.check_final_state();
  EXPECT_EQ(cluster.report.violation, "");
}

}  // namespace
}  // namespace dodeca
