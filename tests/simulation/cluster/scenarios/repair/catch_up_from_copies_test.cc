// A returning node gets the pieces of small objects from the homes of their read copies.

#include "common/rare_path.h"
#include "object/cache/home_client.h"
#include "object/cache/read_copy.h"
#include "record/group_range.h"
#include "simulation/cluster/harness/scripted_cluster.h"

namespace dodeca {
namespace {

constexpr int kObjectCount = 48;

class CatchUpFromCopiesTest : public testing::TestWithParam<SlotIndex> {
 protected:
  explicit CatchUpFromCopiesTest(FeatureVersion version = kLatestFeatureVersion)
      : cluster_(
            {.group_count = 1, .copy_cache_bytes = 8 << 20, .initial_feature_version = version}) {
    EXPECT_FALSE(cluster_.call_leader(RequestMaintenanceRequest{{.nodes = {node_.name}}, 1h})
                     .value()
                     .refusal);
    cluster_.stop_node(node_);
    cluster_.simulator.run_for(1s);
    // From 1 byte to kMaxVolatileCopySize, mostly with padded blocks.
    for (int index = 0; index < kObjectCount; ++index)
      write_object(index, 1 + index * (kMaxVolatileCopySize - 1) / (kObjectCount - 1));
    rare_path_counts = &counts_;
  }
  ~CatchUpFromCopiesTest() override { rare_path_counts = nullptr; }

  ObjectKey make_key(int index) const { return cluster_.make_key(std::to_string(index)); }
  void write_object(int index, std::size_t size) {
    std::string content(size, '\0');
    for (char& byte : content)
      byte = static_cast<char>(cluster_.simulator.get_random().draw_below(256));
    Machine& gateway = *cluster_.get_gateways()[0];
    const std::unique_ptr<ObjectWriter> writer = gateway.client->begin_write(make_key(index));
    EXPECT_TRUE(
        cluster_.simulator.run_task(*gateway.process, writer->append(Buffer(std::move(content)))));
    EXPECT_TRUE(cluster_.simulator.run_task(*gateway.process, writer->commit({})));
    cluster_.simulator.run_for(10ms);
  }
  Machine& get_home(int index) const {
    const auto [first, second] = get_home_slots(compute_long_key_hash(make_key(index)));
    return *owners_[first == GetParam() ? second : first];
  }
  static std::optional<StoredWrite> find_version(const Machine& node, const ObjectKey& key) {
    if (node.node == nullptr) return std::nullopt;
    Store& store = node.node->get_store();
    return store.find_highest_version(store.list_shards().front(), key).value();
  }
  Block read_block(Machine& node, int index) {
    Store& store = node.node->get_store();
    const BlobId blob = find_version(node, make_key(index))->record.blobs.front().id;
    return cluster_.simulator
        .run_task(*node.process,
                  store.read_blocks(store.list_shards().front(), blob, 0, 1, kNoDeadline))
        .value()
        .at(0);
  }
  // Each block must have the checksums that the writer has stored on the other owners.
  void check_catch_up(int expected_copy_count) {
    cluster_.start_machine(node_);
    int index = 0;
    ASSERT_TRUE(cluster_.wait_until(
        [&] {
          while (index < kObjectCount &&
                 find_version(node_, make_key(index)).value_or(StoredWrite{}).has_pieces)
            ++index;
          return index == kObjectCount;
        },
        2s));
    EXPECT_EQ(counts_["a home encodes a missing piece"], expected_copy_count);
    Machine& peer = **std::ranges::find_if(
        owners_, [&](const Machine* owner) { return owner != &node_ && owner->is_running(); });
    for (index = 0; index < kObjectCount; ++index)
      EXPECT_EQ(read_block(node_, index).checksums, read_block(peer, index).checksums) << index;
  }
  int count_copies_at(const Machine& home) const {
    int count = 0;
    for (int index = 0; index < kObjectCount; ++index) count += &get_home(index) == &home;
    return count;
  }

  RarePathCounts counts_;
  ScriptedCluster cluster_;
  const MachineList owners_ = cluster_.list_owners(make_key(0));
  Machine& node_ = *owners_[GetParam()];
};

TEST_P(CatchUpFromCopiesTest, HomesEncodeAllSmallPieces) {
  write_object(0, kMaxVolatileCopySize + 1);
  check_catch_up(kObjectCount - 1);
  EXPECT_TRUE(cluster_.run_audit().is_clean());
}

TEST_P(CatchUpFromCopiesTest, FrozenHomeCostsLessThanATimeout) {
  cluster_.set_paused(get_home(0), true);
  check_catch_up(kObjectCount - count_copies_at(get_home(0)));
}

TEST_P(CatchUpFromCopiesTest, CorruptAndOutdatedCopiesAreNotUsed) {
  // The operator's client sends no copies.
  ASSERT_TRUE(cluster_.put_object("0", 1));
  const WriteRecord record = find_version(get_home(1), make_key(1))->record;
  ReadCopy copy = encode_copy(record, {Buffer(std::string(record.get_object_size(), 'x'))});
  copy.content_checksum ^= 1;
  const Tag tag = record.version->tag;
  const auto reply = cluster_.get_operator().connection->get_rpc_client().call(
      get_home(1).address,
      PutCopyRequest{.key_hash = compute_long_key_hash(record.key),
                     .invalid_tag = tag,
                     .tag = tag,
                     .copy = copy},
      1s);
  ASSERT_TRUE(cluster_.wait_until([&] { return reply.is_ready(); }, 2s));
  check_catch_up(kObjectCount - 2);
}

INSTANTIATE_TEST_SUITE_P(DataAndParitySlot, CatchUpFromCopiesTest, testing::Values(7, 10));

class CatchUpBeforeUpgradeTest : public CatchUpFromCopiesTest {
 protected:
  CatchUpBeforeUpgradeTest() : CatchUpFromCopiesTest(kFeatureVersion4) {}
};

TEST_P(CatchUpBeforeUpgradeTest, AsksNoHome) { check_catch_up(0); }

INSTANTIATE_TEST_SUITE_P(DataSlot, CatchUpBeforeUpgradeTest, testing::Values(0));

}  // namespace
}  // namespace dodeca
