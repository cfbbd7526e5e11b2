#include "raft/storage.h"

#include "support/simulated_disk.h"
#include "unit/raft/core_fixture.h"

namespace dodeca::raft {
namespace {

// A disk and the Storage of the process that presently uses it.
struct StorageHost {
  explicit StorageHost(std::uint64_t seed) : simulator(seed) {}

  Result<PersistentState> restart_process() {
    process.reset();
    process = std::make_unique<SimulatedProcess>(simulator, "monitor", make_host(1));
    Directory& directory = process->adopt_object(disk.open_directory(*process));
    storage = &process->create_object<Storage>(directory, process->generate_random());
    return simulator.run_task(*process, storage->load_state());
  }
  Status store_write(Write write) {
    return simulator.run_task(*process, storage->store_write(std::move(write)));
  }

  Simulator simulator;
  SimulatedDisk disk{simulator};
  std::unique_ptr<SimulatedProcess> process;
  Storage* storage = nullptr;
};

Write draw_write(Random& random, const PersistentState& state) {
  const HardState hard_state{state.hard_state.term + 1, BootId{random.draw_bits()}};
  const LogIndex index =
      state.snapshot.last.index + 1 + random.draw_below(state.entries.size() + 1);
  const Buffer bytes(random.draw_bytes(random.draw_below(20000)));
  if (random.draw_bool(0.8)) return LogUpdate{hard_state, index, {{hard_state.term, bytes}}};
  return PersistentState{hard_state, {{1, index}, make_membership(3), bytes}, make_commands({1})};
}

Task<> store_and_record(Storage& storage, Write write, bool& is_complete) {
  is_complete = (co_await storage.store_write(std::move(write))).has_value();
}

TEST(StorageTest, KeepsCompletedWritesAndMakesInterruptedWriteAtomic) {
  int lost_write_count = 0;
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    StorageHost host(seed);
    Random& random = host.simulator.get_random();
    PersistentState state = host.restart_process().value();
    for (int step = 0; step < 30; ++step) {
      const Write write = draw_write(random, state);
      const PersistentState old_state = state;
      ASSERT_TRUE(apply_write(state, write));
      if (random.draw_bool(0.6)) {
        ASSERT_TRUE(host.store_write(write));
        continue;
      }
      bool is_complete = false;
      host.process->spawn(store_and_record(*host.storage, write, is_complete));
      host.simulator.run_for(random.draw_duration(0s, 2ms));
      host.process->crash(CrashMode::kPowerLoss);
      host.disk.lose_power();
      const Result<PersistentState> loaded = host.restart_process();
      ASSERT_TRUE(loaded) << "seed=" << seed << " " << loaded.error().message;
      ASSERT_TRUE(*loaded == state || (*loaded == old_state && !is_complete)) << "seed=" << seed;
      lost_write_count += *loaded != state;
      state = *loaded;
    }
  }
  EXPECT_GT(lost_write_count, 0);
}

TEST(StorageTest, DetectsEveryCorruptByteBeforeLastRecord) {
  StorageHost host(1);
  ASSERT_TRUE(host.restart_process());
  ASSERT_TRUE(host.store_write(LogUpdate{{1}, 1, make_commands({1})}));
  const std::size_t last_record_offset = host.disk.read_file(kStorageFileName).size();
  ASSERT_TRUE(host.store_write(LogUpdate{{1}, 2, make_commands({1})}));
  const SimulatedDisk::Snapshot image = host.disk.take_snapshot();
  const std::size_t file_size = host.disk.read_file(kStorageFileName).size();

  for (std::size_t offset = 0; offset < file_size; ++offset) {
    host.process.reset();
    host.disk.restore_snapshot(image);
    host.disk.flip_bit(kStorageFileName, offset);
    const Result<PersistentState> loaded = host.restart_process();
    if (offset >= last_record_offset) {
      EXPECT_EQ(loaded.value().entries, make_commands({1})) << "offset=" << offset;
      continue;
    }
    const bool is_version_field = offset >= 8 && offset < 12;
    EXPECT_TRUE(has_error_code(
        loaded, is_version_field ? ErrorCode::kFailedPrecondition : ErrorCode::kCorruption))
        << "offset=" << offset;
    EXPECT_EQ(host.disk.read_file(kStorageFileName).size(), file_size);
  }
}

TEST(StorageTest, SnapshotTruncatesFile) {
  StorageHost host(1);
  ASSERT_TRUE(host.restart_process());
  ASSERT_TRUE(host.store_write(LogUpdate{{1}, 1, {{1, Buffer(std::string(100000, 'x'))}}}));
  ASSERT_TRUE(host.store_write(PersistentState{{1}, {{1, 1}, make_membership(3)}}));
  EXPECT_LT(host.disk.read_file(kStorageFileName).size(), 1000);
}

TEST(StorageTest, DiscardsStaleBlocksOfTheReplacedFile) {
  StorageHost host(1);
  ASSERT_TRUE(host.restart_process());
  PersistentState state{{1}, {{1, 1}, make_membership(3)}};
  ASSERT_TRUE(host.store_write(state));
  ASSERT_TRUE(host.store_write(LogUpdate{{1}, 2, make_commands({1})}));
  const Buffer old_content = host.disk.read_file(kStorageFileName);
  state.hard_state.term = 2;
  ASSERT_TRUE(host.store_write(state));
  // The size of an append became durable, and its data did not.
  const std::size_t size = host.disk.read_file(kStorageFileName).size();
  ASSERT_LT(size, old_content.size());
  Directory& directory = host.process->adopt_object(host.disk.open_directory(*host.process));
  File& file = *host.process->create_object<std::shared_ptr<File>>(
      host.simulator
          .run_task(*host.process, directory.open_file(kStorageFileName, OpenMode::kExisting))
          .value());
  ASSERT_TRUE(host.simulator.run_task(
      *host.process, file.write(size, {old_content.get_suffix(size)}, Durability::kSynced)));
  EXPECT_TRUE(host.restart_process() == state);
}

}  // namespace
}  // namespace dodeca::raft
