#include "cluster/group_route.h"
#include "common/rare_path.h"
#include "protocol/decode_protocol.h"
#include "simulation/cluster/harness/scripted_cluster.h"

namespace dodeca {
namespace {

constexpr int kObjectCount = 3;
constexpr std::uint64_t kObjectSize = 64 << 20;
constexpr std::uint64_t kPieceBytes = kObjectCount * kObjectSize / kDataSlotCount;
constexpr const char* kRemoteDecoding = "another rack decodes a range";
constexpr const char* kLocalDecoding = "a repair decodes what its decoder has omitted";

// The refill of a swapped disk with large objects, from hard disks.
class LongBatchTest : public testing::Test {
 protected:
  explicit LongBatchTest(FeatureVersion version = kLatestFeatureVersion)
      : cluster_({.group_count = 1,
                  .node_capacity_bytes = 16ULL << 30,
                  .initial_feature_version = version}) {
    for (int index = 0; index < kObjectCount; ++index)
      EXPECT_TRUE(cluster_.put_object(std::to_string(index), kObjectSize));
    cluster_.simulator.run_for(1s);
    for (Machine* node : get_sources()) node->disk->get_options().device = kHardDiskModel;
    rare_path_counts = &counts_;
  }
  ~LongBatchTest() override { rare_path_counts = nullptr; }

  MachineList get_sources() const { return {owners_.begin() + 1, owners_.end()}; }
  std::uint64_t count_source_reads(std::uint64_t SimulatedDiskCounters::* counter) const {
    std::uint64_t count = 0;
    for (const Machine* node : get_sources()) count += node->disk->get_counters().*counter;
    return count;
  }
  const ShardStatus* find_refilled_shard() const {
    StorageNode* node = owners_[0]->node;
    return node == nullptr ? nullptr : node->get_store().find_shard(GroupId{0});
  }
  // Returns when a source has been asked for its first block.
  void start_refill() {
    const std::uint64_t read_count = count_source_reads(&SimulatedDiskCounters::read_count);
    cluster_.replace_disk(*owners_[0], {});
    cluster_.start_machine(*owners_[0]);
    ASSERT_TRUE(cluster_.wait_until(
        [&] {
          return find_refilled_shard() != nullptr &&
                 count_source_reads(&SimulatedDiskCounters::read_count) > read_count;
        },
        1min));
  }
  bool wait_for_refill(Duration timeout) {
    return cluster_.wait_until(
        [&] {
          const ShardStatus* shard = find_refilled_shard();
          return shard != nullptr && shard->piece_bytes == kPieceBytes;
        },
        timeout);
  }
  // Reads 64 KiB from the disk of `node` again and again, and records the longest latency.
  Task<> read_blocks(Machine& node, Duration pause) {
    Store& store = node.node->get_store();
    const ShardId shard = store.list_shards().front();
    const BlobId blob = (co_await store.fetch_highest_version(shard, key_)).value()->record.id;
    while (true) {
      const TimePoint start_time = node.process->get_time();
      EXPECT_TRUE(co_await store.read_blocks(shard, blob, 0, 1, start_time + 1min));
      max_latency_ = std::max(max_latency_, node.process->get_time() - start_time);
      co_await node.process->sleep_for(pause);
    }
  }
  void start_clients(int count_per_node, Duration pause) {
    for (Machine* node : get_sources()) {
      for (int count = 0; count < count_per_node; ++count)
        clients_.spawn(read_blocks(*node, pause));
    }
    cluster_.simulator.run_for(1s);
  }

  RarePathCounts counts_;
  ScriptedCluster cluster_;
  const ObjectKey key_ = cluster_.make_key("0");
  const MachineList owners_ = cluster_.list_owners(key_);
  Duration max_latency_{};
  TaskScope clients_;
};

TEST_F(LongBatchTest, AnotherRackDecodesFromEightLongReads) {
  const std::uint64_t read_count = count_source_reads(&SimulatedDiskCounters::read_count);
  const std::uint64_t read_bytes = count_source_reads(&SimulatedDiskCounters::read_bytes);
  ASSERT_NO_FATAL_FAILURE(start_refill());
  ASSERT_TRUE(wait_for_refill(1s));
  EXPECT_LE(count_source_reads(&SimulatedDiskCounters::read_count) - read_count,
            kDataSlotCount * kPieceBytes / (4 << 20));
  EXPECT_LT(count_source_reads(&SimulatedDiskCounters::read_bytes) - read_bytes, 8.1 * kPieceBytes);
  EXPECT_EQ(counts_[kRemoteDecoding], kObjectCount);
  EXPECT_EQ(counts_[kLocalDecoding], 0);
  ASSERT_TRUE(cluster_.wait_for_all_pieces(10s));
  EXPECT_TRUE(cluster_.run_audit().is_clean());
}

TEST_F(LongBatchTest, FrozenDecodersAndSourcesCostLessThanATimeout) {
  ASSERT_NO_FATAL_FAILURE(start_refill());
  // Every node is silent once, whichever is a decoder. The last three stay frozen.
  for (Machine* node : get_sources()) cluster_.set_paused(*node, true);
  cluster_.simulator.run_for(1s);
  EXPECT_GT(counts_["a repair replaces an overdue decoder"], 0);
  for (int slot = 1; slot <= kDataSlotCount; ++slot) cluster_.set_paused(*owners_[slot], false);
  EXPECT_TRUE(wait_for_refill(2s));
  EXPECT_EQ(counts_[kLocalDecoding], 0);
}

TEST_F(LongBatchTest, SourcesWithStalledDisksAreReplaced) {
  for (int slot = 1; slot < kSlotCount; slot += 4)
    owners_[slot]->disk->get_options().device = DeviceModel{1min, 1'000'000};
  ASSERT_NO_FATAL_FAILURE(start_refill());
  EXPECT_TRUE(wait_for_refill(3s));
  EXPECT_GT(counts_["a long batch replaces a stalled source"], 0);
}

TEST_F(LongBatchTest, ClientReadsWaitForOneShortRun) {
  start_clients(1, 37ms);
  ASSERT_NO_FATAL_FAILURE(start_refill());
  ASSERT_TRUE(wait_for_refill(2s));
  // Its own seek, and a seek and 2 MiB for the refill.
  EXPECT_LT(max_latency_, 30ms);
}

TEST_F(LongBatchTest, RefillFinishesUnderSaturatingClients) {
  start_clients(64, 0s);
  ASSERT_NO_FATAL_FAILURE(start_refill());
  EXPECT_TRUE(wait_for_refill(30s));
  EXPECT_GT(max_latency_, 500ms);
}

TEST_F(LongBatchTest, DecoderRefusesInvalidBatches) {
  const BlobReference blob{{1, 1}, kObjectSize};
  const struct {
    const char* name;
    BlockBatch batch;
  } cases[] = {
      {"no range", {}},
      {"another group", {{GroupId{1}, 0}, {{blob, 0, 1}}}},
      {"slot 12", {{GroupId{0}, kSlotCount}, {{blob, 0, 1}}}},
      {"no row", {{}, {{blob, 0, 0}}}},
      {"a row beyond the blob", {{}, {{blob, get_row_count(kObjectSize), 1}}}},
      {"too many rows in a range", {{}, {{blob, 0, kMaxBlocksPerMessage + 1}}}},
      {"too many rows in all", {{}, {kMaxRowsPerFetch + 1, {blob, 0, 1}}}},
      {"an unknown layout", {{}, {{{blob.id, blob.size, BlobLayout{200}}, 0, 1}}}},
  };
  Machine& client = cluster_.get_operator();
  const GroupRoute route = make_route(cluster_.get_map(), GroupId{0});
  for (const auto& [name, batch] : cases) {
    const auto reply = client.connection->get_rpc_client().call(
        owners_[1]->address, DecodePiecesRequest{route.make_header(1), batch}, 1s);
    ASSERT_TRUE(cluster_.wait_until([&] { return reply.is_ready(); }, 2s));
    reply.set_callback([name = name](const Result<GetPiecesResponse>& response) {
      EXPECT_TRUE(has_error_code(response, ErrorCode::kInvalidArgument)) << name;
    });
  }
}

class LongBatchBeforeUpgradeTest : public LongBatchTest {
 protected:
  LongBatchBeforeUpgradeTest() : LongBatchTest(kFeatureVersion3) {}
};

TEST_F(LongBatchBeforeUpgradeTest, DestinationDecodes) {
  ASSERT_NO_FATAL_FAILURE(start_refill());
  EXPECT_TRUE(wait_for_refill(2s));
  EXPECT_EQ(counts_[kRemoteDecoding] + counts_[kLocalDecoding], 0);
}

}  // namespace
}  // namespace dodeca
