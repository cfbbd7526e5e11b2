#include "runtime/linux/rocksdb_index.h"

#include <rocksdb/cache.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/listener.h>
#include <rocksdb/table.h>
#include <rocksdb/write_batch.h>

#include "runtime/linux/worker_pool.h"

namespace dodeca {
namespace {

Status convert_status(const rocksdb::Status& status, std::string_view operation,
                      const std::string& path) {
  if (status.ok()) return {};
  const ErrorCode code = status.IsNoSpace()                                 ? ErrorCode::kNoSpace
                         : status.IsCorruption() || status.IsPathNotFound() ? ErrorCode::kCorruption
                                                                            : ErrorCode::kIoError;
  return make_error(code, "{} index path={}: {}", operation, path, status.ToString());
}

// The automatic recovery from ENOSPC polls for more free space than a flush needs, and excludes a
// manual one meanwhile. Index::flush recovers instead.
class ManualRecoveryListener final : public rocksdb::EventListener {
 public:
  void OnErrorRecoveryBegin(rocksdb::BackgroundErrorReason /*reason*/, rocksdb::Status /*error*/,
                            bool* is_automatic) override {
    *is_automatic = false;
  }
};

// Sized so that hundreds of node processes fit on one machine.
rocksdb::Options make_options() {
  rocksdb::BlockBasedTableOptions table_options;
  table_options.block_cache = rocksdb::NewLRUCache(8 << 20, /*num_shard_bits=*/0);
  table_options.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));

  rocksdb::Options options;
  options.create_if_missing = true;
  options.listeners.push_back(std::make_shared<ManualRecoveryListener>());
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table_options));
  options.compression = rocksdb::kNoCompression;
  options.write_buffer_size = 4 << 20;
  options.memtable_whole_key_filtering = true;
  options.memtable_prefix_bloom_size_ratio = 0.02;
  // A write stall blocks the event loop, so there is slack for a slow flush or compaction.
  options.max_write_buffer_number = 4;
  options.level0_slowdown_writes_trigger = 40;
  options.level0_stop_writes_trigger = 60;
  options.max_bytes_for_level_base = 32 << 20;
  options.level_compaction_dynamic_level_bytes = true;
  options.max_background_jobs = 2;
  options.max_file_opening_threads = 1;
  // Also bounds the memory of the index and filter blocks, which open files hold.
  options.max_open_files = 256;
  options.table_cache_numshardbits = 0;
  options.allow_fallocate = false;
  options.max_manifest_file_size = 4 << 20;
  options.info_log_level = rocksdb::WARN_LEVEL;
  options.max_log_file_size = 256 << 10;
  options.keep_log_file_num = 2;
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  return options;
}

class RocksdbCursor final : public IndexCursor {
 public:
  RocksdbCursor(rocksdb::DB& database, std::string end_key)
      : path_(database.GetName()), end_key_(std::move(end_key)), upper_bound_(end_key_) {
    rocksdb::ReadOptions options;
    options.iterate_upper_bound = &upper_bound_;
    iterator_.reset(database.NewIterator(options));
  }

  void seek(std::string_view key) override { iterator_->Seek(key); }
  void advance() override { iterator_->Next(); }
  bool is_valid() const override { return iterator_->Valid(); }
  Status get_status() const override { return convert_status(iterator_->status(), "scan", path_); }
  std::string_view get_key() const override { return iterator_->key().ToStringView(); }
  std::string_view get_value() const override { return iterator_->value().ToStringView(); }

 private:
  const std::string& path_;
  std::string end_key_;
  rocksdb::Slice upper_bound_;
  std::unique_ptr<rocksdb::Iterator> iterator_;
};

class RocksdbIndex final : public Index {
 public:
  RocksdbIndex(std::unique_ptr<rocksdb::DB> database, CallbackQueue& completions)
      : database_(std::move(database)), flusher_(completions, 1) {}

  Result<std::optional<std::string>> get(std::string_view key) override {
    std::string value;
    const rocksdb::Status status = database_->Get(rocksdb::ReadOptions(), key, &value);
    if (status.IsNotFound()) return std::nullopt;
    DODECA_RETURN_IF_ERROR(convert_status(status, "read", database_->GetName()));
    return value;
  }

  Status apply(const std::vector<IndexUpdate>& batch) override {
    rocksdb::WriteBatch updates;
    for (const auto& [key, value] : batch) {
      DODECA_RETURN_IF_ERROR(convert_status(value ? updates.Put(key, *value) : updates.Delete(key),
                                            "update", database_->GetName()));
    }
    rocksdb::WriteOptions options;
    options.disableWAL = true;
    return convert_status(database_->Write(options, &updates), "update", database_->GetName());
  }

  std::unique_ptr<IndexCursor> create_cursor(std::string end_key) override {
    return std::make_unique<RocksdbCursor>(*database_, std::move(end_key));
  }

  Task<Status> flush() override {
    return flusher_.run_function([this] {
      rocksdb::Status status = database_->Flush(rocksdb::FlushOptions());
      if (status.IsNoSpace() && database_->Resume().ok()) {
        status = database_->Flush(rocksdb::FlushOptions());
      }
      return convert_status(status, "flush", database_->GetName());
    });
  }

  std::uint64_t get_disk_bytes() override {
    std::uint64_t size = 0;
    database_->GetIntProperty(rocksdb::DB::Properties::kTotalSstFilesSize, &size);
    return size;
  }

 private:
  std::unique_ptr<rocksdb::DB> database_;
  WorkerPool flusher_;  // Destroyed first, because its jobs use `database_`.
};

}  // namespace

Result<std::unique_ptr<Index>> open_rocksdb_index(const std::filesystem::path& path,
                                                  CallbackQueue& completions) {
  rocksdb::DB* database = nullptr;
  DODECA_RETURN_IF_ERROR(
      convert_status(rocksdb::DB::Open(make_options(), path, &database), "open", path));
  return std::make_unique<RocksdbIndex>(std::unique_ptr<rocksdb::DB>(database), completions);
}

}  // namespace dodeca
