#pragma once

#include <set>

#include "cluster/checksummed_record.h"
#include "cluster/cluster_connection.h"
#include "store/store.h"

namespace dodeca {

// The copy of the cluster map on a node's disk: a snapshot followed by deltas. The epoch fence does
// not need it. It lets the monitors be recovered from the nodes, so a node makes a map durable
// before it acts on it irreversibly, and otherwise only now and then. The access keys are only in
// the snapshot, and encrypted. A file of format 1 has them in clear text, and is erased when
// replaced.
class MapArchive {
 public:
  static constexpr const char* kFileName = "map.journal";
  static constexpr FileFormat kFormat{"DODEMAPJ", kFeatureVersion2};

  // Loads the intact prefix of `content`, the file as read at the start, into the map history.
  MapArchive(ClusterConnection& connection, Directory& directory, ClusterCredentials credentials,
             std::string_view content);

  // Returns the content for the constructor, which is empty without a readable map. Sets a file
  // without an intact map aside, and fails for one of a later format version. `store` counts a read
  // error.
  static Task<Result<Buffer>> read_content(Directory& directory, Store& store);
  // Reads the file from the disk, and replaces it if it is damaged or deleted. `store` counts a
  // read error.
  Task<Status> scrub_file(Store& store);

  Epoch get_durable_epoch() const { return durable_epoch_; }
  bool is_durable(Epoch epoch) const { return durable_epoch_ >= epoch; }
  // Makes a map of at least `epoch` durable, together with the seal of the map history. Concurrent
  // calls share a write. Requires: the map history has reached `epoch`.
  Task<Status> persist_epoch(Epoch epoch);

  // Returns whether a durable map is known to contain the bucket of `record`, or to be newer.
  bool covers_write(const WriteRecord& record) const {
    return is_durable(record.begin_epoch) || durable_buckets_.contains(record.key.bucket);
  }
  // Makes covers_write true.
  Task<Status> cover_write(const WriteRecord& record);
  // How long the present write has been pending. Records that wait for it never reach the store.
  Duration get_stall_duration() const;
  const Status& get_last_status() const { return last_status_; }  // Of a write.

 private:
  struct Record {
    MapUpdate update;
    Epoch seal_epoch = 0;
    std::string encrypted_keys;  // Of the snapshot, in format 2. Empty if they were unknown.
  };

  Status load_record(Record record);
  Record make_record(bool may_use_deltas);
  Task<Status> erase_plaintext_leftovers();
  bool is_write_due(Epoch epoch) const;
  Task<> run_requested_writes();
  Task<> run_lazy_writes();
  Task<Status> sync_loaded_file(Epoch epoch);
  Task<Status> write_present_map();
  Task<Status> replace_archive(Buffer record);

  ClusterConnection& connection_;
  MapHistory& history_;
  Directory& directory_;
  const ClusterCredentials credentials_;
  std::uint32_t file_version_ = 0;           // 0 without an intact header.
  std::uint64_t file_key_change_count_ = 0;  // See MapHistory::get_key_change_count.
  bool has_alternate_secret_ = false;        // The loaded keys were encrypted with that secret.
  std::shared_ptr<File> file_;               // Null if the next write must replace the file.
  std::uint64_t snapshot_size_ = 0;
  std::uint64_t file_size_ = 0;
  bool is_damaged_ = false;  // Set by scrub_file until the file is replaced.

  Epoch loaded_epoch_ = 0;  // Of an intact file that this process has not yet synced.
  Epoch durable_epoch_ = 0;
  Epoch durable_seal_epoch_ = 0;
  std::set<BucketId> durable_buckets_;

  Epoch requested_epoch_ = 0;
  TimePoint write_start_time_;
  Status last_status_;
  Notifier write_finished_;
  TaskScope writer_;
  TaskScope lazy_writer_;
};

}  // namespace dodeca
