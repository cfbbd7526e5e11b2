#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "runtime/disk.h"
#include "support/simulated_device.h"
#include "support/simulated_file_content.h"
#include "support/simulated_index_content.h"
#include "support/simulator.h"

namespace dodeca {

// May be changed at any time.
struct SimulatedDiskOptions {
  // An operation takes effect at a random point of its latency, so concurrent operations are
  // reordered, and a crash can separate the effect from the completion.
  LatencyDistribution latency;
  Duration sync_delay{};  // Precedes each sync of a file, and each direct write.
  std::uint64_t capacity_bytes = 1ULL << 40;  // Limits file growth and index flushes: kNoSpace.
  double read_failure_probability = 0;        // File::read and Index::get return kIoError.
  double write_failure_probability = 0;       // File::write returns kIoError after a partial write.
  double sync_failure_probability = 0;        // Syncs and Index::flush return kIoError.
  // Returned for a new file: kNoSpace without a free inode, kIoError in a read-only directory.
  std::optional<ErrorCode> creation_error;
  bool is_stalled = false;             // Holds every asynchronous operation.
  bool loses_unsynced_inodes = false;  // A power loss removes the files that were never synced.
  // If set, requests also queue for one device, and there is no page cache: each read, sync, direct
  // write and index flush is a request. A sync pays for the bytes of the buffered writes.
  std::optional<DeviceModel> device;
  // The fraction of the index's reads that are not cached. Each of their pages is a disk operation,
  // and with a device, IndexAccess::kBlocking blocks the whole process meanwhile.
  double index_miss_probability = 0;
  double index_filter_miss_probability = 0;  // The same for the lookup of an absent key.
  // Aborts if the process that has opened the index makes a call that would block its event loop.
  bool forbids_blocking_index_access = false;
};

struct SimulatedDiskCounters {
  std::uint64_t read_count = 0;
  std::uint64_t read_bytes = 0;
  std::uint64_t write_count = 0;
  std::uint64_t written_bytes = 0;
  std::uint64_t sync_count = 0;  // Of files, including synced writes.
  std::uint64_t directory_sync_count = 0;
  std::uint64_t index_get_count = 0;
  std::uint64_t index_read_count = 0;  // Asynchronous reads of one key or of one page of a range.
  std::uint64_t index_page_count = 0;  // Visits of a page by a cursor, whether it is cached or not.
  std::uint64_t index_flush_count = 0;
  std::uint64_t blocking_index_read_count = 0;  // Those that were not cached.
  std::uint64_t injected_failure_count = 0;
};

// One directory. It must outlive the Directory objects that it returns.
//
// The end of a process keeps unsynced file data; lose_power does not. An Index has no write-ahead
// log, so opening it again loses a random suffix of its unflushed batches in both cases.
class SimulatedDisk {
 public:
  struct Snapshot {
    std::map<std::string, SimulatedFileContent> files;
    std::map<std::string, SimulatedIndexContent> indexes;
    std::shared_ptr<const Snapshot> slow_disk;  // Null if it is absent or empty.
  };

  explicit SimulatedDisk(Simulator& simulator) : simulator_(simulator) {}
  SimulatedDisk(const SimulatedDisk&) = delete;
  SimulatedDisk& operator=(const SimulatedDisk&) = delete;

  // Operations complete on the timers of `runtime`.
  std::unique_ptr<Directory> open_directory(Runtime& runtime);

  // Makes this disk a node's fast directory, and returns a new one as its data directory. Power
  // losses and snapshots cover both.
  SimulatedDisk& add_slow_disk() {
    return *(slow_disk_ = std::make_unique<SimulatedDisk>(simulator_));
  }
  SimulatedDisk* find_slow_disk() const { return slow_disk_.get(); }

  SimulatedDiskOptions& get_options() { return options_; }
  const SimulatedDiskCounters& get_counters() const { return counters_; }
  const SimulatedDevice& get_device() const { return device_; }
  std::uint64_t get_used_bytes() const;
  // Queues a request of another program, and returns its completion time. Requires: a device.
  TimePoint enqueue_request(const DeviceRequest& request);

  // Loses each unsynced page, file size and directory change with `loss_probability`; 1 leaves
  // exactly the synced state. Without the argument, it is drawn for each file and index.
  // Requires: the process that used the disk does not run again.
  void lose_power(std::optional<double> loss_probability = std::nullopt);
  // A snapshot includes unsynced data. Restoring it makes the files durable.
  Snapshot take_snapshot() const;
  void restore_snapshot(const Snapshot& snapshot);
  void wipe_content() { restore_snapshot({}); }

  // Immediate access for checks and for corruption. The file must exist.
  std::vector<std::string> list_file_names() const;
  Buffer read_file(const std::string& name) const;
  void flip_bit(const std::string& name, std::uint64_t offset, int bit_index = 0);
  // The page cache hides this flip from File::read until the next power loss.
  void flip_bit_under_cache(const std::string& name, std::uint64_t offset) {
    files_.at(name)->flip_bit_under_cache(offset);
  }
  void make_page_unreadable(const std::string& name, std::uint64_t offset) {
    files_.at(name)->make_page_unreadable(offset);
  }
  // Flips one bit of the files whose name starts with `name_prefix`. Returns the name of the file,
  // or nothing if they are all empty.
  std::optional<std::string> flip_random_bit(std::string_view name_prefix = "");

 private:
  class SimulatedDirectory;
  class SimulatedFile;
  class SimulatedIndex;
  using FileTable = std::map<std::string, std::shared_ptr<SimulatedFileContent>>;

  // A creation, a removal or a rename. An empty name is unused.
  struct DirectoryChange {
    void apply_to(FileTable& files) const;

    std::string removed_name;
    std::string added_name;
    std::shared_ptr<SimulatedFileContent> file;
    std::uint64_t version = 0;
  };

  // Calls `effect`, which returns a Result, during the latency of one operation, which starts when
  // the device has served `request`.
  template <class Effect>
  Task<std::invoke_result_t<Effect>> run_operation(Runtime& runtime, Effect effect,
                                                   std::optional<DeviceRequest> request = {});
  Status inject_failure(double probability, std::string_view operation_name);
  Status check_free_space(std::uint64_t additional_bytes) const;
  void change_directory(DirectoryChange change);

  Simulator& simulator_;
  SimulatedDiskOptions options_;
  SimulatedDiskCounters counters_;
  SimulatedDevice device_;
  std::unique_ptr<SimulatedDisk> slow_disk_;
  FileTable files_;
  FileTable durable_files_;
  std::deque<DirectoryChange> unsynced_changes_;
  std::uint64_t directory_version_ = 0;
  std::map<std::string, std::shared_ptr<SimulatedIndexContent>> indexes_;
};

}  // namespace dodeca
