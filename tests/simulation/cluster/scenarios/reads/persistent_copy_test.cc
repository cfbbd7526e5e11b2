#include "common/rare_path.h"
#include "simulation/cluster/harness/scripted_cluster.h"

namespace dodeca {
namespace {

constexpr int kObjectCount = 1200;
constexpr std::size_t kObjectSize = 40'000;
constexpr std::uint64_t kFastCapacity = 4 << 20;

// The pieces of a node exceed its flash, and its memory holds only a few copies.
class PersistentCopyTest : public testing::Test {
 protected:
  PersistentCopyTest() {
    rare_path_counts = &path_counts_;
    for (int index = 0; index < kObjectCount; ++index) {
      EXPECT_TRUE(run_write(index, kObjectSize));
    }
    cluster_.simulator.run_for(5s);
  }
  ~PersistentCopyTest() override { rare_path_counts = nullptr; }

  static std::string make_content(int index, std::size_t size) {
    return std::string(size, static_cast<char>(index));
  }
  Task<Status> write_object(int index, std::size_t size) {
    const auto writer = gateway_.client->begin_write(cluster_.make_key(std::to_string(index)));
    DODECA_CO_RETURN_IF_ERROR(co_await writer->append(Buffer(make_content(index, size))));
    co_return co_await writer->commit({});
  }
  Status run_write(int index, std::size_t size) {
    return cluster_.simulator.run_task(*gateway_.process, write_object(index, size));
  }
  // Returns the number of reads that a copy has served.
  int read_objects(int count, std::size_t expected_size = kObjectSize) {
    const std::uint64_t initial_count = path_counts_["owners confirm a read copy"];
    for (int index = 0; index < count; ++index) {
      const auto reader = cluster_.simulator.run_task(
          *gateway_.process,
          gateway_.client->open_object(cluster_.make_key(std::to_string(index)), {}));
      const BufferChain bytes =
          cluster_.simulator.run_task(*gateway_.process, reader.value()->read_next()).value();
      EXPECT_TRUE(join_buffers(bytes).get_view() == make_content(index, expected_size)) << index;
    }
    return path_counts_["owners confirm a read copy"] - initial_count;
  }
  std::uint64_t count_slow_reads() {
    std::uint64_t read_count = 0;
    for (const Machine* node : cluster_.get_nodes()) {
      read_count += node->disk->find_slow_disk()->get_counters().read_count;
    }
    return read_count;
  }
  static std::uint64_t count_copy_bytes(const SimulatedDisk& disk) {
    std::uint64_t byte_count = 0;
    for (const std::string& name : disk.list_file_names()) {
      if (name.find("copies") != std::string::npos) byte_count += disk.read_file(name).size();
    }
    return byte_count;
  }
  void restart_nodes(CrashMode mode) {
    for (Machine* node : cluster_.get_nodes()) cluster_.crash_machine(*node, mode);
    for (Machine* node : cluster_.get_nodes()) cluster_.start_machine(*node);
    cluster_.simulator.run_for(10s);
  }

  RarePathCounts path_counts_;
  ScriptedCluster cluster_{{.node_capacity_bytes = 128 << 20,
                            .fast_capacity_bytes = kFastCapacity,
                            .copy_cache_bytes = 128 << 10}};
  Machine& gateway_ = *cluster_.get_gateways()[0];
};

TEST_F(PersistentCopyTest, ReadTakesAtMostOneSeekAndItsRepetitionNone) {
  restart_nodes(CrashMode::kKill);
  const std::uint64_t initial_count = count_slow_reads();
  EXPECT_EQ(read_objects(kObjectCount), kObjectCount);
  EXPECT_GT(count_slow_reads() - initial_count, kObjectCount / 2);
  EXPECT_LE(count_slow_reads() - initial_count, kObjectCount);

  read_objects(kObjectCount / 20);
  const std::uint64_t warm_count = count_slow_reads();
  EXPECT_EQ(read_objects(kObjectCount / 20), kObjectCount / 20);
  EXPECT_EQ(count_slow_reads(), warm_count);
  for (const Machine* node : cluster_.get_nodes()) {
    EXPECT_LE(node->disk->get_used_bytes(), kFastCapacity);
  }
}

TEST_F(PersistentCopyTest, DownloadKeepsOnlyThePartOfACopyThatItsWindowHolds) {
  constexpr std::size_t kSize = 4 * kMaxBlockSize;
  const auto run_task = [&](auto task) {
    return cluster_.simulator.run_task(*gateway_.process, std::move(task));
  };
  ASSERT_TRUE(run_write(0, kSize));
  read_objects(1, kSize);  // Sends the copy to its home.
  cluster_.simulator.run_for(1s);
  const std::uint64_t initial_count = path_counts_["owners confirm a read copy"];
  const auto reader = run_task(gateway_.client->open_object(cluster_.make_key("0"), {})).value();
  ASSERT_GT(path_counts_["owners confirm a read copy"], initial_count);
  ASSERT_EQ(reader->limit_buffered_bytes(kMaxBlockSize), kMaxBlockSize);
  // The rest is still that of the opened version.
  ASSERT_TRUE(run_write(0, 1));
  std::string content;
  while (content.size() < kSize) {
    const Buffer bytes = join_buffers(run_task(reader->read_next()).value());
    ASSERT_EQ(bytes.size(), kMaxBlockSize);
    content += bytes.get_view();
  }
  EXPECT_TRUE(content == make_content(0, kSize));
}

TEST_F(PersistentCopyTest, SecondHomeServesTheCopiesOfAStoppedOrFrozenNode) {
  Machine& node = *cluster_.get_nodes()[3];
  cluster_.set_paused(node, true);
  EXPECT_EQ(read_objects(kObjectCount), kObjectCount);
  cluster_.crash_machine(node, CrashMode::kKill);
  EXPECT_EQ(read_objects(kObjectCount), kObjectCount);
}

TEST_F(PersistentCopyTest, DamagedAndOutdatedCopiesAreReplaced) {
  constexpr int kCount = 100;
  // The operator's client sends no copies.
  const auto writer_client = std::exchange(gateway_.client, cluster_.get_operator().client);
  for (int index = 0; index < kCount; ++index) {
    ASSERT_TRUE(cluster_.simulator.run_task(*cluster_.get_operator().process,
                                            write_object(index, kObjectSize + 1)));
  }
  gateway_.client = writer_client;
  EXPECT_EQ(read_objects(kCount, kObjectSize + 1), 0);
  cluster_.simulator.run_for(1s);
  for (const Machine* node : cluster_.get_nodes()) {
    for (int index = 0; index < 100; ++index) {
      node->disk->flip_random_bit(index % 2 == 0 ? "fast-copies" : "slow-copies");
      node->disk->find_slow_disk()->flip_random_bit("slow-copies");
    }
  }
  restart_nodes(CrashMode::kKill);
  EXPECT_LT(read_objects(kCount, kObjectSize + 1), kCount);
  EXPECT_GT(path_counts_["reader rejects a corrupt copy"], 0);
  restart_nodes(CrashMode::kPowerLoss);
  read_objects(kCount, kObjectSize + 1);
  read_objects(kCount, kObjectSize + 1);
  EXPECT_EQ(read_objects(kCount, kObjectSize + 1), kCount);
}

// The file system offers less than the quota.
TEST_F(PersistentCopyTest, PiecesEvictTheCopiesOfAFullDisk) {
  constexpr std::uint64_t kFreeBytes = 24 << 20;
  Machine& first_node = *cluster_.get_nodes()[0];
  const std::uint64_t initial_bytes = count_copy_bytes(*first_node.disk->find_slow_disk());
  ASSERT_GT(initial_bytes, 6 << 20);
  for (Machine* node : cluster_.get_nodes()) {
    node->has_faulty_slow_disk = true;
    cluster_.set_free_bytes(*node, kFreeBytes);
  }
  for (int index = kObjectCount; run_write(index, 2 << 20); ++index) {
    cluster_.simulator.run_for(100ms);
  }
  EXPECT_LT(count_copy_bytes(*first_node.disk->find_slow_disk()), initial_bytes / 8);
  read_objects(kObjectCount);
}

}  // namespace
}  // namespace dodeca
