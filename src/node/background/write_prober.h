#pragma once

#include "node/map_archive.h"
#include "store/store.h"

namespace dodeca {

// Finds a disk that can no longer store pieces, also while no client writes to it.
//
// Every kInterval it creates and removes a file, and writes and syncs that file if the log has been
// idle. A requested probe also appends a record to the log, by the path of a client's piece.
class WriteProber {
 public:
  static constexpr Duration kInterval = 10s;
  static constexpr const char* kFileName = "write-probe";

  WriteProber(ClusterConnection& connection, std::vector<Directory*> directories, Store& store,
              MapArchive& archive);

  // `observer` runs when a requested probe has ended, or when the status has changed.
  void set_observer(std::function<void()> observer) { observer_ = std::move(observer); }
  // Does nothing while a requested probe runs, or within a heartbeat interval of its start.
  void request_probe();
  void stop_probes() { tasks_.cancel_all(); }
  // Of the last probe. After a failure, the probes repeat until one succeeds.
  const Status& get_status() const { return status_; }
  // The time since the end of the last requested probe.
  Duration get_probe_age() const { return runtime_.get_time() - end_time_; }
  // For how long the running probe of a file has been overdue. It reveals a data directory that has
  // stopped answering while the log is in the fast directory.
  Duration get_stall_duration() const;

 private:
  Task<> run_probes();
  Task<Status> probe_disk(bool includes_log);
  Task<> record_file_probe(bool includes_sync, Status& status, Notifier& finished);
  Task<Status> probe_file(Directory& directory, bool includes_sync);
  Task<Status> probe_log();
  std::uint64_t count_commits() const { return store_.get_commit_latency().count_samples(); }

  ClusterConnection& connection_;
  Runtime& runtime_;
  const std::vector<Directory*> directories_;
  Store& store_;
  MapArchive& archive_;
  std::function<void()> observer_;
  Status status_;
  bool is_requested_ = false;
  TimePoint next_request_time_;
  TimePoint end_time_;
  std::optional<TimePoint> file_probe_start_time_;  // Empty unless one is running.
  std::uint64_t commit_count_ = 0;                  // At the last probe.
  Notifier requested_;
  TaskScope tasks_;
};

}  // namespace dodeca
