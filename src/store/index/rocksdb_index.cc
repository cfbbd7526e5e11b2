#include "store/index/rocksdb_index.h"

#include <rocksdb/cache.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/listener.h>
#include <rocksdb/slice_transform.h>
#include <rocksdb/sst_file_reader.h>
#include <rocksdb/table.h>
#include <rocksdb/utilities/table_properties_collectors.h>
#include <rocksdb/write_batch.h>
#include <sys/resource.h>

#include "common/log.h"
#include "runtime/linux/thread_scheduling.h"
#include "runtime/linux/worker_pool.h"
#include "store/index/index_environment.h"
#include "store/unreadable_index.h"

#if __has_feature(thread_sanitizer)
// Debian's RocksDB is not instrumented, so the sanitizer sees its memcpy and memcmp calls, but not
// the atomic operations that publish a memtable entry. Its accesses to our buffers stay checked.
extern "C" const char* __tsan_default_suppressions() { return "race:rocksdb::MemTable::Add\n"; }
#endif

namespace dodeca {
namespace {

using ValueList = std::vector<std::optional<std::string>>;

constexpr std::size_t kMaxReadThreadCount = 16;
constexpr std::size_t kMinCacheBytes = 8 << 20;
// A cursor on the event loop passes at most this many deletion markers per row.
constexpr std::uint64_t kMaxSkippedKeyCount = 1024;

// Whether the disk has failed to read a file of the index. RocksDB keeps the operation and errno
// only in its message.
bool is_read_error(const rocksdb::Status& status) {
  if (!status.IsIOError()) return false;
  const std::string message = status.ToString();
  const auto contains_text = [&](std::string_view text) {
    return message.find(text) != std::string::npos;
  };
  return std::ranges::any_of(std::array{"While pread", "for random read", "reading",
                                        "while stat a file", "While opendir", "While readdir"},
                             contains_text) &&
         std::ranges::any_of(std::array{EIO, ENODATA, EILSEQ, EUCLEAN, EBADMSG}, [&](int number) {
           return contains_text(std::system_category().message(number));
         });
}

Status convert_status(const rocksdb::Status& status, std::string_view operation,
                      const std::string& path) {
  if (status.ok()) return {};
  if (status.IsIncomplete()) return Failure(Error{ErrorCode::kUnavailable, "not cached"});
  const ErrorCode code = status.IsNoSpace()                                 ? ErrorCode::kNoSpace
                         : status.IsCorruption() || status.IsPathNotFound() ? ErrorCode::kCorruption
                                                                            : ErrorCode::kIoError;
  return make_error(code, "{}{} index path={}: {}",
                    is_read_error(status) ? kUnreadableIndexPrefix : "", operation, path,
                    status.ToString());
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

// RocksDB's own log file is on the index's disk, and a second failed write to it aborts the
// process.
class WarningLogger final : public rocksdb::Logger {
 public:
  WarningLogger() : Logger(rocksdb::WARN_LEVEL) {}

  using Logger::Logv;
  void Logv(const char* format, va_list arguments) override {
    std::array<char, 512> text{};
    std::vsnprintf(text.data(), text.size(), format, arguments);
    log_warning("index: {}", text.data());
  }
  void LogHeader(const char* /*format*/, va_list /*arguments*/) override {}
};

// RocksDB's threads would otherwise keep the priority of the thread that started them.
class ThreadPriorityListener final : public rocksdb::EventListener {
 public:
  void OnFlushBegin(rocksdb::DB* /*database*/, const rocksdb::FlushJobInfo& /*job*/) override {
    set_thread_priority(ThreadPriority::kBackground);
  }
  void OnCompactionBegin(rocksdb::DB* /*database*/,
                         const rocksdb::CompactionJobInfo& /*job*/) override {
    set_thread_priority(ThreadPriority::kBackground);
  }
};

rocksdb::ReadOptions make_read_options(IndexAccess access) {
  rocksdb::ReadOptions options;
  if (access == IndexAccess::kCached) {
    options.read_tier = rocksdb::kBlockCacheTier;
    options.max_skippable_internal_keys = kMaxSkippedKeyCount;
  }
  return options;
}

// A file is opened at its first use. RocksDB reduces this only to the whole limit of the process,
// which would leave no descriptor for a segment or a connection.
int get_max_open_file_count() {
  constexpr rlim_t kMaxFileCount = 2048;  // For 128 GiB of index.
  rlimit limit{};
  DODECA_CHECK(getrlimit(RLIMIT_NOFILE, &limit) == 0);
  return static_cast<int>(std::min(kMaxFileCount, limit.rlim_cur / 4));
}

// Sized so that hundreds of node processes fit on one machine.
rocksdb::Options make_options(std::shared_ptr<rocksdb::Cache> cache) {
  rocksdb::BlockBasedTableOptions table_options;
  table_options.block_cache = std::move(cache);
  table_options.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  // Filters and block indexes are read in parts, which the cache bounds, and evicts last.
  table_options.cache_index_and_filter_blocks = true;
  table_options.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  table_options.partition_filters = true;
  table_options.metadata_block_size = 16 << 10;
  table_options.optimize_filters_for_memory = true;

  rocksdb::Options options;
  options.create_if_missing = true;
  options.listeners.push_back(std::make_shared<ManualRecoveryListener>());
  options.listeners.push_back(std::make_shared<ThreadPriorityListener>());
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table_options));
  options.compression = rocksdb::kNoCompression;
  options.bottommost_compression = rocksdb::kZSTD;  // That level has nine tenths of the rows.
  options.bottommost_compression_opts.level = 1;
  options.bottommost_compression_opts.enabled = true;
  // A file with a long run of deletion markers is compacted, until they reach the last level and
  // vanish. Otherwise each scan across a deleted range would pass them all.
  options.table_properties_collector_factories.push_back(
      rocksdb::NewCompactOnDeletionCollectorFactory(/*sliding_window_size=*/4096,
                                                    /*deletion_trigger=*/3072));
  options.write_buffer_size = 16 << 20;
  options.memtable_whole_key_filtering = true;
  // A batch is sorted, so the search for a key starts at the previous one of its table.
  options.memtable_insert_with_hint_prefix_extractor.reset(rocksdb::NewCappedPrefixTransform(1));
  options.allow_concurrent_memtable_write = false;
  options.memtable_prefix_bloom_size_ratio = 0.01;
  // A write stall blocks the event loop, so there is slack for a slow flush.
  options.max_write_buffer_number = 4;
  // Neither a write nor a flush may wait for a compaction. On a full file system that never ends,
  // because the store frees space only after a flush.
  options.level0_slowdown_writes_trigger = options.level0_stop_writes_trigger = 1 << 20;
  options.soft_pending_compaction_bytes_limit = options.hard_pending_compaction_bytes_limit = 0;
  options.level0_file_num_compaction_trigger = 8;
  options.max_bytes_for_level_base = 128 << 20;
  options.level_compaction_dynamic_level_bytes = true;
  options.max_background_jobs = 2;
  options.max_file_opening_threads = 1;
  // Otherwise the destruction of a cursor can delete files on the event loop.
  options.avoid_unnecessary_blocking_io = true;
  options.max_open_files = get_max_open_file_count();
  options.table_cache_numshardbits = 0;
  options.allow_fallocate = false;
  options.max_manifest_file_size = 4 << 20;
  options.info_log = std::make_shared<WarningLogger>();
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  return options;
}

rocksdb::Status open_uncached_file(const std::string& path,
                                   std::unique_ptr<rocksdb::SequentialFile>& file) {
  const rocksdb::Status status = rocksdb::Env::Default()->NewSequentialFile(path, &file, {});
  return status.ok() ? file->InvalidateCache(0, 0) : status;
}

rocksdb::Status verify_table_file(const std::string& path) {
  std::unique_ptr<rocksdb::SequentialFile> file;
  rocksdb::SstFileReader reader{rocksdb::Options()};  // It has its own block cache.
  rocksdb::Status status = open_uncached_file(path, file);
  if (status.ok()) status = reader.Open(path);
  return status.ok() ? reader.VerifyChecksum() : status;
}

// Returns the first file of `database` whose number is at least `min_file_number`.
std::optional<rocksdb::LiveFileMetaData> find_live_file(rocksdb::DB& database,
                                                        std::uint64_t min_file_number) {
  std::vector<rocksdb::LiveFileMetaData> files;
  database.GetLiveFilesMetaData(&files);
  std::erase_if(files, [&](const auto& file) { return file.file_number < min_file_number; });
  if (files.empty()) return std::nullopt;
  return std::ranges::min(files, {}, &rocksdb::LiveFileMetaData::file_number);
}

std::uint64_t get_last_file_number(rocksdb::DB& database) {
  std::vector<rocksdb::LiveFileMetaData> files;
  database.GetLiveFilesMetaData(&files);
  std::uint64_t number = 0;
  for (const rocksdb::LiveFileMetaData& file : files) number = std::max(number, file.file_number);
  return number;
}

// A batch that RocksDB may not have yet. Reads see it on top of the database.
class PendingBatch {
 public:
  explicit PendingBatch(IndexBatch batch) : batch_(std::move(batch)) { batch_.sort_updates(); }

  const IndexBatch& get_batch() const { return batch_; }
  // Thread-safe. Whether a call of write_once has ended.
  bool was_attempted() const { return was_attempted_.load(); }
  // Thread-safe. Does nothing once a call has succeeded.
  rocksdb::Status write_once(rocksdb::DB& database) {
    const std::lock_guard lock(mutex_);
    rocksdb::Status status = is_written_ ? rocksdb::Status::OK() : write_updates(database);
    is_written_ = status.ok();
    was_attempted_.store(true);
    return status;
  }

 private:
  rocksdb::Status write_updates(rocksdb::DB& database) const {
    rocksdb::WriteBatch updates;
    for (const auto& [key, value] : batch_.get_updates()) {
      rocksdb::Status status = value ? updates.Put(key, *value) : updates.Delete(key);
      if (!status.ok()) return status;
    }
    rocksdb::WriteOptions options;
    options.disableWAL = true;
    return database.Write(options, &updates);
  }

  IndexBatch batch_;
  std::mutex mutex_;
  bool is_written_ = false;
  std::atomic<bool> was_attempted_ = false;
};

class RocksdbCursor final : public IndexCursor {
 public:
  // `pending_batch` may be null.
  RocksdbCursor(rocksdb::DB& database, const PendingBatch* pending_batch, std::string end_key,
                IndexAccess access)
      : path_(database.GetName()),
        pending_batch_(pending_batch),
        end_key_(std::move(end_key)),
        upper_bound_(end_key_) {
    rocksdb::ReadOptions options = make_read_options(access);
    options.iterate_upper_bound = &upper_bound_;
    iterator_.reset(database.NewIterator(options));
  }

  void seek(std::string_view key) override {
    iterator_->Seek(key);
    if (pending_batch_ != nullptr) updates_ = pending_batch_->get_batch().get_updates_from(key);
    skip_removed_keys();
  }
  void advance() override {
    skip_key();
    skip_removed_keys();
  }
  bool is_valid() const override { return iterator_->Valid() || is_at_update(); }
  Status get_status() const override { return convert_status(iterator_->status(), "scan", path_); }
  std::string_view get_key() const override {
    return is_at_update() ? updates_.front().key : iterator_->key().ToStringView();
  }
  std::string_view get_value() const override {
    return is_at_update() ? *updates_.front().value : iterator_->value().ToStringView();
  }

 private:
  bool is_at_update() const {
    if (updates_.empty() || updates_.front().key >= end_key_) return false;
    return iterator_->Valid() ? updates_.front().key <= iterator_->key().ToStringView()
                              : iterator_->status().ok();
  }
  void skip_key() {
    const bool was_at_update = is_at_update();
    if (iterator_->Valid() && iterator_->key().ToStringView() == get_key()) iterator_->Next();
    if (was_at_update) updates_ = updates_.subspan(1);
  }
  void skip_removed_keys() {
    while (is_at_update() && !updates_.front().value) skip_key();
  }

  const std::string& path_;
  const PendingBatch* pending_batch_;
  std::span<const IndexUpdate> updates_;  // Those of `pending_batch_` from the position on.
  std::string end_key_;
  rocksdb::Slice upper_bound_;
  std::unique_ptr<rocksdb::Iterator> iterator_;
};

// Inserting into the memtable is two thirds of the cost of a write-back, and can wait for a flush,
// so a thread does it. If that fails, the next apply or flush repeats it.
class RocksdbIndex final : public CompactableIndex {
 public:
  RocksdbIndex(std::unique_ptr<rocksdb::DB> database, std::shared_ptr<rocksdb::Cache> cache,
               CallbackQueue& completions)
      : database_(std::move(database)),
        cache_(std::move(cache)),
        workers_(completions, 2, ThreadPriority::kBackground),
        readers_(completions, kMaxReadThreadCount),
        compactor_(completions, 1, ThreadPriority::kBackground) {}
  ~RocksdbIndex() override { database_->DisableManualCompaction(); }

  Result<std::optional<std::string>> get(std::string_view key, IndexAccess access) override {
    return read_value(pending_batch_.get(), key, access);
  }
  std::unique_ptr<IndexCursor> create_cursor(std::string end_key, IndexAccess access) override {
    return std::make_unique<RocksdbCursor>(*database_, pending_batch_.get(), std::move(end_key),
                                           access);
  }

  Task<Result<ValueList>> read_values(std::vector<std::string> keys) override {
    auto read = [this, batch = pending_batch_, keys = std::move(keys)]() -> Result<ValueList> {
      ValueList values;
      for (const std::string& key : keys) {
        auto value = read_value(batch.get(), key, IndexAccess::kBlocking);
        DODECA_RETURN_IF_ERROR(value);
        values.push_back(std::move(*value));
      }
      return values;
    };
    co_return co_await readers_.run_function(std::move(read));
  }
  Task<Result<IndexPage>> read_page(std::string first_key, std::string end_key,
                                    std::size_t max_row_count) override {
    co_return co_await readers_.run_function([=, this, batch = pending_batch_] {
      RocksdbCursor cursor(*database_, batch.get(), end_key, IndexAccess::kBlocking);
      return read_cursor_page(cursor, first_key, end_key, max_row_count);
    });
  }
  void set_cache_size(std::size_t byte_count) override {
    cache_->SetCapacity(std::max(byte_count, kMinCacheBytes));
  }

  Status apply(IndexBatch batch) override {
    DODECA_RETURN_IF_ERROR(
        convert_status(write_batch(pending_batch_), "update", database_->GetName()));
    pending_batch_ = std::make_shared<PendingBatch>(std::move(batch));
    tasks_.spawn(write_in_background(pending_batch_));
    return {};
  }

  bool is_busy() const override { return pending_batch_ && !pending_batch_->was_attempted(); }
  Task<> wait_for_batch() override {
    if (is_busy()) co_await batch_attempted_.wait();
  }

  Task<Status> flush() override {
    return workers_.run_function([this, batch = std::weak_ptr(pending_batch_)] {
      const auto write_and_flush = [&] {
        const rocksdb::Status status = write_batch(batch);
        return status.ok() ? database_->Flush(rocksdb::FlushOptions()) : status;
      };
      rocksdb::Status status = write_and_flush();
      if (status.IsNoSpace() && resume_database().ok()) status = write_and_flush();
      return convert_status(status, "flush", database_->GetName());
    });
  }

  std::uint64_t get_disk_bytes() override {
    std::uint64_t size = 0;
    database_->GetIntProperty(rocksdb::DB::Properties::kTotalSstFilesSize, &size);
    return size;
  }

  void request_compaction(IndexCompactionRequest request) override {
    if (!std::exchange(is_compacting_, true)) tasks_.spawn(run_compaction(request));
  }
  bool is_compaction_due(IndexCompactionRequest request) override {
    return is_compacting_ || should_compact(request);
  }
  Task<> wait_for_compaction() override {
    if (is_compacting_) co_await compaction_finished_.wait();
  }

  Task<Result<std::uint64_t>> verify_next_file(std::uint64_t& file_number,
                                               std::uint64_t& last_file_number) override {
    if (last_file_number == 0) {
      last_file_number =
          co_await readers_.run_function([this] { return get_last_file_number(*database_); });
    }
    const auto file = co_await readers_.run_function(
        [this, file_number] { return find_live_file(*database_, file_number + 1); });
    if (!file || file->file_number > last_file_number) co_return 0;
    DODECA_CO_RETURN_IF_ERROR(
        co_await readers_.run_function([this, file] { return verify_live_file(*file); }));
    file_number = file->file_number;
    co_return file->size;
  }

 private:
  struct FailedCompaction {
    std::uint64_t flushed_bytes;  // The size of level 0 that it has left.
    std::uint64_t free_bytes;
  };

  // Thread-safe.
  Status verify_live_file(const rocksdb::LiveFileMetaData& file) const {
    const rocksdb::Status status = verify_table_file(file.directory + "/" + file.relative_filename);
    // A compaction may have removed the file meanwhile.
    const auto live_file = find_live_file(*database_, file.file_number);
    if (!live_file || live_file->file_number != file.file_number) return {};
    return convert_status(status, "scrub", database_->GetName());
  }
  // Thread-safe. If a compaction fails during DB::Resume, RocksDB drops the flush that Resume has
  // scheduled but keeps it marked as queued, and the next Resume waits for it forever. A stopped
  // database starts no compaction, except for DB::CompactFiles.
  rocksdb::Status resume_database() {
    const std::lock_guard lock(resume_mutex_);
    rocksdb::Status status = database_->PauseBackgroundWork();
    if (status.ok()) status = database_->ContinueBackgroundWork();
    return status.ok() ? database_->Resume() : status;
  }
  Task<> run_compaction(IndexCompactionRequest request) {
    const Status status = co_await compactor_.run_function([this, request] {
      return convert_status(compact_files(request), "compact", database_->GetName());
    });
    if (!status) log_warning("index compaction failed: {}", status.error().message);
    is_compacting_ = false;
    compaction_finished_.notify_all();
  }
  rocksdb::ColumnFamilyMetaData get_metadata() const {
    rocksdb::ColumnFamilyMetaData metadata;
    database_->GetColumnFamilyMetaData(&metadata);
    return metadata;
  }
  std::uint64_t get_flushed_bytes() const { return get_metadata().levels.front().size; }
  bool should_compact(IndexCompactionRequest request) {
    const std::uint64_t flushed_bytes = get_flushed_bytes();
    if (!failed_compaction_) return flushed_bytes >= request.min_flushed_bytes;
    auto& [failed_flushed_bytes, failed_free_bytes] = *failed_compaction_;
    failed_flushed_bytes = std::min(failed_flushed_bytes, flushed_bytes);
    return flushed_bytes >= failed_flushed_bytes + request.min_flushed_bytes ||
           request.free_bytes >= failed_free_bytes + request.min_flushed_bytes;
  }
  // The next two run on `compactor_`.
  rocksdb::Status compact_files(IndexCompactionRequest request) {
    if (!should_compact(request)) return rocksdb::Status::OK();
    if (request.free_bytes < get_disk_bytes()) merge_upper_levels();
    rocksdb::CompactRangeOptions options;
    options.exclusive_manual_compaction = false;
    rocksdb::Status status = database_->CompactRange(options, nullptr, nullptr);
    failed_compaction_.reset();
    if (!status.ok())
      failed_compaction_ = FailedCompaction{get_flushed_bytes(), request.free_bytes};
    return status;
  }
  // Drops the rows that were replaced since the last compaction, and needs room only for the
  // others.
  void merge_upper_levels() {
    const std::lock_guard lock(resume_mutex_);
    const rocksdb::ColumnFamilyMetaData metadata = get_metadata();
    const auto levels = std::span(metadata.levels).first(metadata.levels.size() - 1);
    std::vector<std::string> names;
    for (const rocksdb::LevelMetaData& level : levels) {
      for (const rocksdb::SstFileMetaData& file : level.files) names.push_back(file.name);
    }
    rocksdb::CompactionOptions options;
    options.compression = rocksdb::kZSTD;
    options.output_file_size_limit = database_->GetOptions().target_file_size_base;
    // It fails if an automatic compaction has one of the files.
    database_->CompactFiles(options, names, levels.back().level).PermitUncheckedError();
  }
  // Thread-safe. `batch` may be null.
  Result<std::optional<std::string>> read_value(const PendingBatch* batch, std::string_view key,
                                                IndexAccess access) const {
    if (const IndexUpdate* update = batch ? batch->get_batch().find_update(key) : nullptr) {
      return std::optional<std::string>(update->value);
    }
    std::string value;
    rocksdb::Status status = database_->Get(make_read_options(access), key, &value);
    if (status.IsNotFound()) return std::nullopt;
    // RocksDB 7.8 reports a file that is not open yet as a success with an empty value, which its
    // pull request 12443 corrects. A value that is really empty only costs a blocking read.
    if (status.ok() && value.empty() && access == IndexAccess::kCached) {
      status = rocksdb::Status::Incomplete();
    }
    DODECA_RETURN_IF_ERROR(convert_status(status, "read", database_->GetName()));
    return value;
  }
  // Thread-safe. A batch expires only after it is written.
  rocksdb::Status write_batch(const std::weak_ptr<PendingBatch>& weak_batch) {
    const std::shared_ptr<PendingBatch> batch = weak_batch.lock();
    return batch ? batch->write_once(*database_) : rocksdb::Status::OK();
  }
  Task<> write_in_background(std::weak_ptr<PendingBatch> batch) {
    const bool is_written =
        co_await workers_.run_function([this, batch] { return write_batch(batch).ok(); });
    if (is_written && batch.lock() == pending_batch_) pending_batch_.reset();
    batch_attempted_.notify_all();
  }

  std::unique_ptr<rocksdb::DB> database_;
  std::shared_ptr<rocksdb::Cache> cache_;
  std::shared_ptr<PendingBatch> pending_batch_;
  Notifier batch_attempted_;
  bool is_compacting_ = false;
  Notifier compaction_finished_;
  std::optional<FailedCompaction> failed_compaction_;  // `compactor_` owns it while is_compacting_.
  std::mutex resume_mutex_;
  // Their jobs use the members above.
  WorkerPool workers_;
  WorkerPool readers_;
  WorkerPool compactor_;
  TaskScope tasks_;
};

rocksdb::Status read_all_files(const std::string& path) {
  rocksdb::Env& environment = *rocksdb::Env::Default();
  std::vector<std::string> names;
  rocksdb::Status status = environment.GetChildren(path, &names);
  std::string buffer(1 << 20, '\0');
  for (const std::string& name : names) {
    std::unique_ptr<rocksdb::SequentialFile> file;
    if (status.ok()) status = open_uncached_file(fmt::format("{}/{}", path, name), file);
    for (rocksdb::Slice bytes = buffer; status.ok() && !bytes.empty();)
      status = file->Read(buffer.size(), &bytes, buffer.data());
  }
  return status;
}

}  // namespace

Result<std::unique_ptr<Index>> read_and_open_rocksdb_index(const std::string& path,
                                                           CallbackQueue& completions) {
  DODECA_RETURN_IF_ERROR(convert_status(read_all_files(path), "verify", path));
  return open_rocksdb_index(path, completions);
}

Result<std::unique_ptr<Index>> open_rocksdb_index(const std::string& path,
                                                  CallbackQueue& completions) {
  static const auto kEnvironment = make_index_environment(rocksdb::FileSystem::Default());
  return open_rocksdb_index_in(*kEnvironment, path, completions);
}

Result<std::unique_ptr<Index>> open_rocksdb_index_in(rocksdb::Env& environment,
                                                     const std::string& path,
                                                     CallbackQueue& completions) {
  const std::shared_ptr<rocksdb::Cache> cache =
      rocksdb::NewLRUCache(kMinCacheBytes, /*num_shard_bits=*/0, /*strict_capacity_limit=*/false,
                           /*high_pri_pool_ratio=*/0.8);
  rocksdb::Options options = make_options(cache);
  options.env = &environment;
  rocksdb::DB* database = nullptr;
  DODECA_RETURN_IF_ERROR(convert_status(rocksdb::DB::Open(options, path, &database), "open", path));
  return std::make_unique<RocksdbIndex>(std::unique_ptr<rocksdb::DB>(database), cache, completions);
}

}  // namespace dodeca
