#pragma once

#include <gtest/gtest.h>

#include "store/store.h"
#include "support/simulated_disk.h"
#include "test_data.h"

namespace dodeca {

// A simulated disk and the process that currently has a store open on it.
class SimulatedStore {
 public:
  explicit SimulatedStore(std::uint64_t seed = 1) : simulator(seed) { start_process(); }

  template <class T>
  T run_task(Task<T> task) {
    return simulator.run_task(*process, std::move(task));
  }
  Status open_store() {
    auto result = run_task(Store::open(*process, *directory, options));
    disk.get_options().forbids_blocking_index_access = true;
    DODECA_RETURN_IF_ERROR(result);
    store = &process->adopt_object(std::move(*result));
    return {};
  }
  void format_and_open() {
    DODECA_CHECK(run_task(format_store(*directory, kIdentity)));
    DODECA_CHECK(open_store());
  }
  // Formats `disk` as the fast directory. Its former content becomes the data directory.
  void add_fast_directory(std::uint64_t capacity_bytes) {
    process->crash(CrashMode::kKill);
    const SimulatedDisk::Snapshot content = disk.take_snapshot();
    disk.add_slow_disk();
    disk.restore_snapshot({.slow_disk = std::make_shared<SimulatedDisk::Snapshot>(content)});
    options.fast_capacity_bytes = capacity_bytes;
    crash_process(CrashMode::kKill);
    DODECA_CHECK(
        run_task(format_store(*options.fast_directory, {kIdentity.cluster_id, DiskId{100}})));
  }
  // Starts a new process, which has not opened the store.
  void crash_process(CrashMode mode) {
    process->crash(mode);
    store = nullptr;
    if (mode == CrashMode::kPowerLoss) disk.lose_power();
    start_process();
  }
  Status restart_store(CrashMode mode = CrashMode::kPowerLoss) {
    crash_process(mode);
    return open_store();
  }
  Status restart_without_index() {
    crash_process(CrashMode::kPowerLoss);
    DODECA_RETURN_IF_ERROR(
        run_task((options.fast_directory != nullptr ? options.fast_directory : directory)
                     ->remove_index("index")));
    return open_store();
  }

  // Stores `record` with blocks of `block_size` for all rows of its own blob.
  Result<PutWriteResult> put_write(const WriteRecord& record, std::size_t block_size = 100,
                                   WriteOptions write_options = {}) {
    return run_task(
        store->put_write(kShard, record, make_blocks(record, block_size), write_options));
  }
  Result<std::vector<Block>> read_blob(const BlobId& blob) {
    return run_task(store->read_blocks(kShard, blob, 0, 100));
  }
  // Whether the store has exactly `record`, with the blocks that put_write gave it.
  bool has_write(const WriteRecord& record, std::size_t block_size = 100) {
    const auto write = store->find_write(kShard, record.id);
    return write && *write && (*write)->record == record && (*write)->has_pieces &&
           read_blob(record.id) == make_blocks(record, block_size);
  }
  static std::vector<Block> make_blocks(const WriteRecord& record, std::size_t block_size) {
    std::vector<Block> blocks;
    const RowIndex row_count = block_size == 0 ? 0 : get_row_count(record.get_object_size());
    blocks.reserve(row_count);
    for (RowIndex row = 0; row < row_count; ++row) {
      blocks.push_back(make_block(record.id, kShard.slot, row, block_size));
    }
    return blocks;
  }

  Simulator simulator;
  SimulatedDisk disk{simulator};
  // This capacity gives segments of 64 KiB.
  StoreOptions options{.cluster_id = kIdentity.cluster_id, .capacity_bytes = 4 << 20};
  std::unique_ptr<SimulatedProcess> process;
  Directory* directory = nullptr;
  Store* store = nullptr;

 private:
  void start_process() {
    disk.get_options().forbids_blocking_index_access = false;
    process.reset();
    process = std::make_unique<SimulatedProcess>(simulator, "node", make_host(1));
    directory = &process->adopt_object(disk.open_directory(*process));
    if (SimulatedDisk* slow_disk = disk.find_slow_disk()) {
      options.fast_directory =
          std::exchange(directory, &process->adopt_object(slow_disk->open_directory(*process)));
    }
  }
};

class StoreTest : public testing::Test, public SimulatedStore {
 protected:
  StoreTest() { format_and_open(); }
};

template <class T>
Task<> capture_result(Task<T> task, std::optional<T>& result) {
  result.emplace(co_await task);
}

}  // namespace dodeca
