// The RocksDB index on a file system that returns ENOSPC.

#include <rocksdb/env.h>

#include <thread>

#include "simulated_store.h"
#include "store/index/index_environment.h"
#include "store/index/rocksdb_index.h"
#include "support/linux_disk_fixture.h"
#include "support/random.h"

namespace dodeca {
namespace {

// Called on RocksDB's threads with the size that a table file is about to reach.
using SizeCheck = std::function<rocksdb::Status(std::uint64_t file_size)>;

class CheckedFile final : public rocksdb::WritableFileWrapper {
 public:
  CheckedFile(std::unique_ptr<rocksdb::WritableFile> file, SizeCheck check_size)
      : WritableFileWrapper(file.get()),
        file_(std::move(file)),
        check_size_(std::move(check_size)) {}

  rocksdb::Status Append(const rocksdb::Slice& data) override {
    const rocksdb::Status status = check_size_(size_ += data.size());
    return status.ok() ? file_->Append(data) : status;
  }
  rocksdb::Status Append(const rocksdb::Slice& data,
                         const rocksdb::DataVerificationInfo& /*info*/) override {
    return Append(data);
  }

 private:
  std::unique_ptr<rocksdb::WritableFile> file_;
  SizeCheck check_size_;
  std::uint64_t size_ = 0;
};

class CheckedEnvironment final : public rocksdb::EnvWrapper {
 public:
  explicit CheckedEnvironment(SizeCheck check_size)
      : EnvWrapper(Env::Default()), check_size_(std::move(check_size)) {}

  rocksdb::Status NewWritableFile(const std::string& path,
                                  std::unique_ptr<rocksdb::WritableFile>* file,
                                  const rocksdb::EnvOptions& options) override {
    rocksdb::Status status = target()->NewWritableFile(path, file, options);
    if (status.ok() && path.ends_with(".sst"))
      *file = std::make_unique<CheckedFile>(std::move(*file), check_size_);
    return status;
  }
  // Each flush starts late, as on a loaded machine.
  void Schedule(void (*function)(void*), void* argument, Priority priority, void* tag,
                void (*unschedule)(void*)) override {
    if (priority == HIGH)
      target()->Schedule([](void* /*argument*/) { std::this_thread::sleep_for(20ms); }, nullptr,
                         HIGH);
    target()->Schedule(function, argument, priority, tag, unschedule);
  }

 private:
  SizeCheck check_size_;
};

// Forwards to `target`, but reports that only `free_bytes` are free.
class NearlyFullDirectory final : public Directory {
 public:
  NearlyFullDirectory(Directory& target, std::uint64_t free_bytes)
      : target_(target), free_bytes_(free_bytes) {}

  Task<Result<std::uint64_t>> get_free_bytes() override { co_return free_bytes_; }
  Task<Result<std::shared_ptr<File>>> open_file(std::string name, OpenMode mode) override {
    return target_.open_file(std::move(name), mode);
  }
  Task<WriteProgress> write_files(std::vector<FileWrite> writes) override {
    return target_.write_files(std::move(writes));
  }
  Task<Result<std::vector<std::string>>> list_names() override { return target_.list_names(); }
  Task<Status> remove_file(std::string name) override {
    return target_.remove_file(std::move(name));
  }
  Task<Status> rename_file(std::string old_name, std::string new_name) override {
    return target_.rename_file(std::move(old_name), std::move(new_name));
  }
  Task<Status> sync() override { return target_.sync(); }
  Task<Result<std::unique_ptr<Index>>> open_index(std::string name, IndexOpener opener) override {
    return target_.open_index(std::move(name), opener);
  }
  Task<Status> remove_index(std::string name) override {
    return target_.remove_index(std::move(name));
  }

 private:
  Directory& target_;
  const std::uint64_t free_bytes_;
};

// Reports that `free_bytes` are free.
struct NearlyFullFileSystem final : rocksdb::FileSystemWrapper {
  NearlyFullFileSystem() : FileSystemWrapper(FileSystem::Default()) {}

  const char* Name() const override { return "NearlyFullFileSystem"; }
  rocksdb::IOStatus GetFreeSpace(const std::string& /*path*/, const rocksdb::IOOptions& /*options*/,
                                 std::uint64_t* result,
                                 rocksdb::IODebugContext* /*context*/) override {
    *result = free_bytes;
    return rocksdb::IOStatus::OK();
  }

  std::atomic<std::uint64_t> free_bytes = 0;
};

class FullIndexTest : public LinuxDiskTest {
 protected:
  // `environment` must outlive the index.
  std::unique_ptr<Index> open_index(rocksdb::Env& environment) {
    static rocksdb::Env* current_environment = nullptr;  // An IndexOpener has no state.
    current_environment = &environment;
    const IndexOpener opener = [](const std::string& path, CallbackQueue& completions) {
      return open_rocksdb_index_in(*current_environment, path, completions);
    };
    auto index = run_task(directory_->open_index("index", opener)).value();
    current_environment = nullptr;
    return index;
  }
  // Each file overlaps all others.
  Status flush_row(Index& index, const std::string& key, std::size_t size) {
    DODECA_RETURN_IF_ERROR(index.apply({{"a", "1"}, {key, random_.draw_bytes(size)}, {"z", "1"}}));
    return run_task(index.flush());
  }
  // Returns the resulting size of `index`.
  std::uint64_t run_compaction(CompactableIndex& index, IndexCompactionRequest request) {
    index.request_compaction(request);
    run_task(index.wait_for_compaction());
    return index.get_disk_bytes();
  }

  Random random_{1};
};

TEST_F(FullIndexTest, FlushRecoversAfterACompactionHasFailedDuringAnEarlierRecovery) {
  constexpr std::size_t kRowBytes = 10'000;
  std::atomic<bool> has_compaction_started = false;
  std::atomic<bool> has_flush_failed = false;
  std::atomic<bool> is_full = false;
  CheckedEnvironment environment([&](std::uint64_t file_size) {
    if (file_size > 2 * kRowBytes && !has_compaction_started.exchange(true)) {
      has_compaction_started.notify_all();
      has_flush_failed.wait(false);
      std::this_thread::sleep_for(300ms);  // RocksDB delays the recovery by 1 s.
      return rocksdb::Status::NoSpace();
    }
    if (!is_full) return rocksdb::Status::OK();
    has_flush_failed = true;
    has_flush_failed.notify_all();
    return rocksdb::Status::NoSpace();
  });
  const auto index = open_index(environment);
  for (int number = 0; number < 8; ++number)
    ASSERT_TRUE(flush_row(*index, fmt::format("key{}", number), kRowBytes));
  has_compaction_started.wait(false);
  is_full = true;
  ASSERT_TRUE(has_error_code(flush_row(*index, "last", 1), ErrorCode::kNoSpace));
  run_task(runtime_->sleep_for(100ms));  // Longer than the delay of a flush.
  is_full = false;
  EXPECT_TRUE(run_task(index->flush()));
}

TEST_F(FullIndexTest, CompactionWithoutRoomDropsRecentGarbageAndIsRepeatedWithMoreRoom) {
  constexpr std::uint64_t kRowBytes = 100'000;
  std::atomic<std::uint64_t> free_bytes = 100 * kRowBytes;
  CheckedEnvironment environment([&](std::uint64_t file_size) {
    return file_size <= free_bytes ? rocksdb::Status::OK() : rocksdb::Status::NoSpace();
  });
  const auto opened_index = open_index(environment);
  auto& index = dynamic_cast<CompactableIndex&>(*opened_index);
  const auto compact_index = [&] {
    return run_compaction(index, {kRowBytes, free_bytes}) / kRowBytes;
  };
  ASSERT_TRUE(flush_row(index, "live", 10 * kRowBytes));
  ASSERT_TRUE(flush_row(index, "replaced", kRowBytes));
  ASSERT_EQ(compact_index(), 11);
  free_bytes = 2 * kRowBytes;
  for (int count = 0; count < 5; ++count) ASSERT_TRUE(flush_row(index, "replaced", kRowBytes));
  EXPECT_EQ(compact_index(), 12);
  EXPECT_FALSE(index.is_compaction_due({kRowBytes, free_bytes}));
  free_bytes = 12 * kRowBytes;
  EXPECT_EQ(compact_index(), 11);
}

TEST_F(FullIndexTest, OnlyAFlushMayTakeTheLastFreeBytes) {
  constexpr std::uint64_t kRowBytes = 10'000;
  const auto file_system = std::make_shared<NearlyFullFileSystem>();
  const auto environment = make_index_environment(file_system);
  const auto opened_index = open_index(*environment);
  auto& index = dynamic_cast<CompactableIndex&>(*opened_index);
  for (int count = 0; count < 2; ++count) ASSERT_TRUE(flush_row(index, "replaced", kRowBytes));
  file_system->free_bytes = 2 * kRowBytes;
  EXPECT_EQ(run_compaction(index, {kRowBytes, file_system->free_bytes}) / kRowBytes, 2);
  file_system->free_bytes = 1 << 20;
  EXPECT_EQ(run_compaction(index, {kRowBytes, file_system->free_bytes}) / kRowBytes, 1);
}

TEST_F(FullIndexTest, StoreCompactsAnIndexThatExceedsTheFreeSpace) {
  ASSERT_TRUE(run_task(format_store(*directory_, kIdentity)));
  {
    const auto index = open_index(*rocksdb::Env::Default());
    ASSERT_TRUE(flush_row(*index, "replaced", 4 << 20));
    ASSERT_TRUE(flush_row(*index, "replaced", 1));
  }
  NearlyFullDirectory directory(*directory_, 1 << 20);
  const auto store = run_task(Store::open(*runtime_, directory,
                                          {.cluster_id = kIdentity.cluster_id,
                                           .capacity_bytes = 16 << 20,
                                           .reserve_file_bytes = 1 << 20}))
                         .value();
  const TimePoint deadline = runtime_->get_time() + 30s;
  while (store->get_usage().used_bytes > (1 << 20)) {
    ASSERT_LT(runtime_->get_time(), deadline);
    run_task(runtime_->sleep_for(20ms));
  }
}

// Like the real directory, NearlyFullDirectory measures its space without a suspension. Tasks that
// only wake each other would stop the simulated time.
TEST_F(StoreTest, BurstOfDeletionsThatWaitsForRoomDoesNotBlockTheEventLoop) {
  crash_process(CrashMode::kKill);
  directory = &process->adopt_object(std::make_unique<NearlyFullDirectory>(*directory, 512 << 10));
  ASSERT_TRUE(open_store());
  simulator.run_for(1s);
  std::vector<std::optional<Result<PutWriteResult>>> results(300);
  for (std::size_t index = 0; index < results.size(); ++index) {
    const WriteRecord record =
        make_write(index + 1, fmt::format("{:0600}", index), WriteState::kSaved, 0);
    process->spawn(
        capture_result(store->put_write(kShard, record, {}, WriteOptions{}), results[index]));
  }
  simulator.run_for(10s);
  EXPECT_TRUE(results.front().value());
  EXPECT_TRUE(results.back().has_value());
}

}  // namespace
}  // namespace dodeca
