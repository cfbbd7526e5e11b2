#include "runtime/linux/linux_directory.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <atomic>

#include "runtime/linux/direct_writer.h"
#include "runtime/linux/file_mapping.h"
#include "runtime/linux/file_system.h"
#include "runtime/linux/gather_list.h"
#include "runtime/linux/worker_pool.h"

namespace dodeca {
namespace {

constexpr std::size_t kMaxReadThreadCount = 2;
// A batch of the log must not wait for a segment's sync, creation or deletion, or for another file.
constexpr std::size_t kMaxWriteThreadCount = 6;
// Cached reads do not suspend, so the event loop gets to run after this many bytes of them.
constexpr std::size_t kMaxInlineReadBytes = 4 << 20;
constexpr std::size_t kReadOverheadBytes = 16 << 10;
constexpr std::size_t kMaxInlineWriteBytes = 512 << 10;
// A slow write is forgotten over this many later ones.
constexpr int kPeakWriteCount = 8;
constexpr std::size_t kFirstWritebackSize = 256 << 10;

ErrorCode classify_error(int error_number) {
  switch (error_number) {
    case ENOENT:
      return ErrorCode::kNotFound;
    case EEXIST:
      return ErrorCode::kAlreadyExists;
    case ENOSPC:
    case EDQUOT:
      return ErrorCode::kNoSpace;
    default:
      return ErrorCode::kIoError;
  }
}

Failure make_disk_error(std::string_view operation, const std::filesystem::path& path,
                        int error_number) {
  return make_error(classify_error(error_number), "{} path={}: {}", operation, path.string(),
                    std::system_category().message(error_number));
}

// Like make_disk_error, but kUnavailable if the error says nothing about the stored bytes.
Failure make_read_error(std::string_view operation, const std::filesystem::path& path,
                        int error_number) {
  constexpr std::array kRequestErrors{EAGAIN, EINTR, EINVAL, EMFILE, ENFILE, ENOBUFS, ENOMEM};
  Failure failure = make_disk_error(operation, path, error_number);
  if (std::ranges::count(kRequestErrors, error_number) > 0)
    failure.value().code = ErrorCode::kUnavailable;
  return failure;
}

// An open file or directory, with blocking operations that any thread may call.
struct OpenFile {
  // Converts the result of a system call.
  Status check_result(long result, std::string_view operation) const {
    if (result >= 0) return {};
    return make_disk_error(operation, path, errno);
  }
  Status check_result(long result, std::string_view operation, const std::string& name) const {
    const int error_number = errno;
    if (result >= 0) return {};
    return make_disk_error(operation, path / name, error_number);
  }

  // Fills `buffer`, whose first `filled_size` bytes are read already.
  Result<Buffer> read_remainder(std::uint64_t offset, Buffer buffer,
                                std::size_t filled_size) const {
    while (filled_size < buffer.size()) {
      const ssize_t size = pread(descriptor.get(), buffer.get_mutable_data() + filled_size,
                                 buffer.size() - filled_size, offset + filled_size);
      if (size < 0) return make_read_error("read", path, errno);
      if (size == 0) break;
      filled_size += size;
    }
    return buffer.get_slice(0, filled_size);
  }

  Result<Buffer> read_uncached(std::uint64_t offset, std::size_t size) const {
    const std::size_t alignment = get_direct_io_alignment(descriptor.get());
    const std::string link = fmt::format("/proc/self/fd/{}", descriptor.get());
    const FileDescriptor direct_descriptor(open(link.c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC));
    const std::size_t head_size = offset % alignment;
    const std::size_t aligned_size = (head_size + size + alignment - 1) / alignment * alignment;
    if (!direct_descriptor.is_valid() && errno == EINVAL) {
      // The file system lacks O_DIRECT. It may keep dirty and mapped pages.
      posix_fadvise(descriptor.get(), offset - head_size, aligned_size, POSIX_FADV_DONTNEED);
      return read_remainder(offset, Buffer::allocate(size), 0);
    }
    if (const Status status = check_result(direct_descriptor.get(), "open"); !status) {
      return Failure(Error{ErrorCode::kUnavailable, status.error().message});
    }
    Buffer buffer = Buffer::allocate(aligned_size + alignment);
    const std::size_t padding = -reinterpret_cast<std::uintptr_t>(buffer.data()) % alignment;
    const ssize_t count = pread(direct_descriptor.get(), buffer.get_mutable_data() + padding,
                                aligned_size, offset - head_size);
    if (count < 0) return make_read_error("read", path, errno);
    return buffer.get_slice(padding + head_size,
                            std::min(size, count - std::min<std::size_t>(count, head_size)));
  }

  Status write_chain(std::uint64_t offset, std::span<const Buffer> data) const {
    for (GatherList unwritten(data); !unwritten.empty();) {
      const std::span<iovec> vectors = unwritten.get_vectors();
      const ssize_t size = pwritev(descriptor.get(), vectors.data(), vectors.size(), offset);
      DODECA_RETURN_IF_ERROR(check_result(size, "write"));
      unwritten.consume_bytes(size);
      offset += size;
    }
    return {};
  }

  // Lets the disk write the first parts of a large chain while the later ones are copied. The parts
  // double in size, because each costs a request to the device.
  Status write_with_early_writeback(std::uint64_t offset, std::span<const Buffer> data) const {
    for (std::size_t min_size = kFirstWritebackSize; get_total_size(data) >= 2 * min_size;
         min_size *= 2) {
      std::size_t count = 0;
      std::uint64_t end_offset = offset;
      while (end_offset < offset + min_size) end_offset += data[count++].size();
      DODECA_RETURN_IF_ERROR(write_chain(offset, data.first(count)));
      // The last, partial page is left to the next part. The next sync reports any failure.
      sync_file_range(descriptor.get(), offset, end_offset / kPageSize * kPageSize - offset,
                      SYNC_FILE_RANGE_WRITE);
      offset = end_offset;
      data = data.subspan(count);
    }
    return write_chain(offset, data);
  }

  Status write_data(std::uint64_t offset, const BufferChain& data, Durability durability) const {
    const std::uint64_t end_offset = offset + get_total_size(data);
    // After this write, the size would no longer show a truncation.
    if (round_up_to_page(end_offset) >= *known_size)
      DODECA_RETURN_IF_ERROR(check_intact(/*requires_link=*/false));
    if (durability == Durability::kDirect) {
      DODECA_RETURN_IF_ERROR(check_result(direct_writer->write_pages(offset, data), "write"));
    } else {
      DODECA_RETURN_IF_ERROR(write_with_early_writeback(offset, data));
    }
    for (std::uint64_t size = *known_size; size < end_offset && end_offset > offset &&
                                           !known_size->compare_exchange_weak(size, end_offset);) {
    }
    if (durability == Durability::kDirect) return check_sync_result(direct_writer->sync_pages());
    return durability == Durability::kSynced ? sync_data() : Status{};
  }

  Status truncate_data(std::uint64_t size) const {
    DODECA_RETURN_IF_ERROR(check_intact(/*requires_link=*/false));
    *known_size = std::min<std::uint64_t>(*known_size, size);
    return check_result(ftruncate(descriptor.get(), size), "truncate");
  }

  Status sync_data() const {
    // Only fsync is documented to make the entries of a directory durable.
    return check_sync_result((direct_writer ? fdatasync : fsync)(descriptor.get()));
  }

  // Never returns kNoSpace: a failed sync may have lost data, which freeing space does not repair.
  Status check_sync_result(int result) const {
    Status status = check_result(result, "sync");
    if (status) status = check_intact(/*requires_link=*/true);
    if (!status) status.error().code = ErrorCode::kIoError;
    return status;
  }

  // A deleted file accepts writes and syncs, but its data ends with the process. A truncated one
  // accepts them too, but lacks the earlier bytes by which the next start finds them.
  Status check_intact(bool requires_link) const {
    const std::uint64_t expected_size = *known_size;
    struct stat attributes{};
    DODECA_RETURN_IF_ERROR(check_result(fstat(descriptor.get(), &attributes), "stat"));
    if (requires_link && attributes.st_nlink == 0)
      return make_error(ErrorCode::kIoError, "sync path={}: the file was deleted", path.string());
    return check_size(attributes, expected_size, ErrorCode::kIoError);
  }

  // `expected_size` is known_size before `attributes` were read. Another thread may change both.
  Status check_size(const struct stat& attributes, std::uint64_t expected_size,
                    ErrorCode error_code) const {
    if (std::cmp_greater_equal(attributes.st_size, std::min(expected_size, known_size->load())))
      return {};
    return make_error(error_code, "another program has truncated path={} from size={} to size={}",
                      path.string(), expected_size, attributes.st_size);
  }

  Result<std::vector<std::string>> list_names() const {
    dirent** entries = nullptr;
    const int entry_count = scandirat(descriptor.get(), ".", &entries, nullptr, nullptr);
    DODECA_RETURN_IF_ERROR(check_result(entry_count, "list"));
    std::vector<std::string> names;
    for (dirent* entry : std::span(entries, entry_count)) {
      const std::string_view name = entry->d_name;
      if (name != "." && name != "..") names.emplace_back(name);
      std::free(entry);
    }
    std::free(static_cast<void*>(entries));
    std::ranges::sort(names);
    return names;
  }

  FileDescriptor descriptor;
  std::filesystem::path path;
  std::unique_ptr<DirectWriter> direct_writer;  // Null for a directory.
  // The size at the open, changed by the completed writes and the truncations through this object.
  std::unique_ptr<std::atomic_uint64_t> known_size = std::make_unique<std::atomic_uint64_t>(0);
};

// The threads of one disk. Reads have their own, so that a slow sync does not delay them.
struct DiskWorkers {
  DiskWorkers(Runtime& runtime, Poller& poller, FileDescriptor event_descriptor)
      : runtime(runtime), completions(poller, std::move(event_descriptor)) {}

  Runtime& runtime;
  CallbackQueue completions;
  WorkerPool readers{completions, kMaxReadThreadCount};
  // For reads without a deadline. Those of clients can queue for longer than the timeout of a move.
  WorkerPool background_readers{completions, kMaxReadThreadCount};
  WorkerPool verifiers{completions, kMaxReadThreadCount};  // No client waits for their reads.
  // Opens and lists files. A write that begins with that must not wait in the queue of `readers`.
  WorkerPool name_readers{completions, kMaxReadThreadCount};
  WorkerPool writers{completions, kMaxWriteThreadCount};
  std::size_t inline_read_bytes = 0;
};

class LinuxFile final : public File {
 public:
  LinuxFile(DiskWorkers& workers, OpenFile file)
      : workers_(workers), file_(std::make_shared<OpenFile>(std::move(file))) {}

  const OpenFile& get_open_file() const { return *file_; }

  Task<Result<Buffer>> read(std::uint64_t offset, std::size_t size) override {
    return read_before(offset, size, kNoDeadline);
  }
  Task<Result<Buffer>> read_before(std::uint64_t offset, std::size_t size,
                                   TimePoint deadline) override {
    return read_range(workers_, file_, offset, size, deadline);
  }
  Task<Result<Buffer>> read_uncached(std::uint64_t offset, std::size_t size) override {
    return workers_.verifiers.run_function(
        [file = file_, offset, size] { return file->read_uncached(offset, size); });
  }
  Buffer map_cached_range(std::uint64_t offset, std::size_t size) override {
    return mapping_.map_cached_range({file_, &file_->descriptor}, offset, size);
  }
  Task<Status> write(std::uint64_t offset, BufferChain data, Durability durability) override {
    return workers_.writers.run_function(
        [file = file_, offset, data = std::move(data), durability] {
          return file->write_data(offset, data, durability);
        });
  }
  Task<Status> sync() override {
    return workers_.writers.run_function([file = file_] { return file->sync_data(); });
  }
  Task<Status> truncate(std::uint64_t size) override {
    return workers_.writers.run_function(
        [file = file_, size] { return file->truncate_data(size); });
  }
  Task<Result<std::uint64_t>> get_size() override {
    struct stat attributes{};
    DODECA_CO_RETURN_IF_ERROR(
        file_->check_result(fstat(file_->descriptor.get(), &attributes), "stat"));
    co_return attributes.st_size;
  }
  Task<Status> allocate_space(std::uint64_t size) override {
    return workers_.writers.run_function([file = file_, size]() -> Status {
      const int error_number = posix_fallocate(file->descriptor.get(), 0, size);
      return error_number == 0 ? Status() : make_disk_error("allocate", file->path, error_number);
    });
  }
  Status verify_path() override {
    struct stat attributes{};
    if (!inode_) {
      DODECA_RETURN_IF_ERROR(
          file_->check_result(fstat(file_->descriptor.get(), &attributes), "stat"));
      inode_.emplace(attributes.st_dev, attributes.st_ino);
    }
    const std::uint64_t expected_size = *file_->known_size;
    DODECA_RETURN_IF_ERROR(file_->check_result(stat(file_->path.c_str(), &attributes), "stat"));
    if (inode_ == std::pair(attributes.st_dev, attributes.st_ino))
      return file_->check_size(attributes, expected_size, ErrorCode::kCorruption);
    return make_error(ErrorCode::kNotFound, "path={} is another file", file_->path.string());
  }

 private:
  static Task<Result<Buffer>> read_range(DiskWorkers& workers, std::shared_ptr<const OpenFile> file,
                                         std::uint64_t offset, std::size_t size,
                                         TimePoint deadline) {
    Buffer buffer = Buffer::allocate(size);
    std::size_t cached_size = 0;
    if (size <= kMaxInlineReadBytes) {
      workers.inline_read_bytes += size + kReadOverheadBytes;
      if (workers.inline_read_bytes > kMaxInlineReadBytes) {
        workers.inline_read_bytes = 0;
        co_await workers.runtime.yield_to_event_loop();
      }
      // The blocking read repeats and reports any failure of this one.
      const iovec vector{buffer.get_mutable_data(), size};
      cached_size =
          std::max<ssize_t>(preadv2(file->descriptor.get(), &vector, 1, offset, RWF_NOWAIT), 0);
      if (cached_size == size) co_return buffer;
    }
    WorkerPool& pool = deadline == kNoDeadline ? workers.background_readers : workers.readers;
    co_return co_await pool.run_function(
        [file, offset, buffer, cached_size, deadline]() -> Result<Buffer> {
          if (std::chrono::steady_clock::now() > deadline) return make_expired_read_error();
          return file->read_remainder(offset, buffer, cached_size);
        });
  }

  DiskWorkers& workers_;
  std::shared_ptr<const OpenFile> file_;  // Shared with the operations in progress.
  std::optional<std::pair<dev_t, ino_t>> inode_;
  FileMapping mapping_;
};

WriteProgress run_writes(std::span<const FileWrite> writes) {
  WriteProgress progress;
  for (const FileWrite& write : writes) {
    const OpenFile& file = static_cast<const LinuxFile&>(*write.file).get_open_file();
    progress.status = file.write_data(write.offset, write.data, write.durability);
    // A later write may make this one durable, without a sync that would notice a deletion.
    if (progress.status && write.durability == Durability::kBuffered) {
      progress.status = file.check_intact(/*requires_link=*/true);
    }
    if (!progress.status) break;
    ++progress.completed_count;
  }
  return progress;
}

class LinuxDirectory final : public Directory {
 public:
  LinuxDirectory(Runtime& runtime, Poller& poller, InlineExecutor& inline_executor,
                 OpenFile directory, FileDescriptor event_descriptor)
      : inline_executor_(inline_executor),
        directory_(std::move(directory)),
        workers_(runtime, poller, std::move(event_descriptor)) {}
  ~LinuxDirectory() override { inline_executor_.finish_jobs(); }

  Task<Result<std::shared_ptr<File>>> open_file(std::string name, OpenMode mode) override {
    const bool creates = mode == OpenMode::kCreateNew;
    return (creates ? workers_.writers : workers_.name_readers)
        .run_function([this, name, mode, creates]() -> Result<std::shared_ptr<File>> {
          const int flags = (mode == OpenMode::kReadOnly ? O_RDONLY : O_RDWR) | O_CLOEXEC |
                            (creates ? O_CREAT | O_EXCL : 0);
          FileDescriptor file(openat(get_descriptor(), name.c_str(), flags, 0600));
          if (const int error_number = errno; !file.is_valid()) {
            return (creates ? make_disk_error : make_read_error)("open", directory_.path / name,
                                                                 error_number);
          }
          auto direct_writer = std::make_unique<DirectWriter>(file.get());
          OpenFile open_file{std::move(file), directory_.path / name, std::move(direct_writer)};
          struct stat attributes{};
          if (fstat(open_file.descriptor.get(), &attributes) == 0)
            *open_file.known_size = attributes.st_size;
          return std::make_shared<LinuxFile>(workers_, std::move(open_file));
        });
  }
  Task<WriteProgress> write_files(std::vector<FileWrite> writes) override {
    std::size_t size = 0;
    for (const FileWrite& write : writes) size += get_total_size(write.data);
    const bool is_small = size <= kMaxInlineWriteBytes;
    Executor& executor = is_small && inline_executor_.accepts_job(peak_write_duration_)
                             ? static_cast<Executor&>(inline_executor_)
                             : workers_.writers;
    const TimePoint start_time = workers_.runtime.get_time();
    WriteProgress progress =
        co_await executor.run_function([writes = std::move(writes)] { return run_writes(writes); });
    if (is_small) {
      peak_write_duration_ =
          std::max(workers_.runtime.get_time() - start_time,
                   peak_write_duration_ - peak_write_duration_ / kPeakWriteCount);
    }
    co_return progress;
  }
  Task<Result<std::vector<std::string>>> list_names() override {
    return workers_.name_readers.run_function([this] { return directory_.list_names(); });
  }
  Task<Status> remove_file(std::string name) override {
    return workers_.writers.run_function([this, name] {
      return directory_.check_result(unlinkat(get_descriptor(), name.c_str(), 0), "remove", name);
    });
  }
  Task<Status> rename_file(std::string old_name, std::string new_name) override {
    return workers_.writers.run_function([this, old_name, new_name] {
      return directory_.check_result(
          renameat(get_descriptor(), old_name.c_str(), get_descriptor(), new_name.c_str()),
          "rename", old_name);
    });
  }
  Task<Status> sync() override {
    return workers_.writers.run_function([this] { return directory_.sync_data(); });
  }
  Task<Result<std::uint64_t>> get_free_bytes() override {
    struct statvfs attributes{};
    DODECA_CO_RETURN_IF_ERROR(
        directory_.check_result(fstatvfs(get_descriptor(), &attributes), "statvfs"));
    co_return attributes.f_bavail* attributes.f_frsize;
  }

  Task<Result<std::unique_ptr<Index>>> open_index(std::string name, IndexOpener opener) override {
    return workers_.writers.run_function([=, this]() -> Result<std::unique_ptr<Index>> {
      // RocksDB creates world-readable files, so the subdirectory restricts the access.
      const Status creation =
          directory_.check_result(mkdirat(get_descriptor(), name.c_str(), 0700), "create", name);
      if (!has_error_code(creation, ErrorCode::kAlreadyExists)) {
        DODECA_RETURN_IF_ERROR(creation);
      }
      DODECA_RETURN_IF_ERROR(directory_.sync_data());
      return opener(get_index_path(name), workers_.completions);
    });
  }
  Task<Status> remove_index(std::string name) override {
    return workers_.writers.run_function([path = get_index_path(name)]() -> Status {
      std::error_code error;
      const std::uintmax_t removed_count = std::filesystem::remove_all(path, error);
      if (error) return make_disk_error("remove", path, error.value());
      if (removed_count == 0) return make_disk_error("remove", path, ENOENT);
      return {};
    });
  }

 private:
  int get_descriptor() const { return directory_.descriptor.get(); }
  // RocksDB opens its files by path. This one stays on the opened directory if another replaces it.
  std::filesystem::path get_index_path(const std::string& name) const {
    return fmt::format("/proc/self/fd/{}/{}", get_descriptor(), name);
  }

  InlineExecutor& inline_executor_;
  Duration peak_write_duration_{};  // Of the recent small calls of write_files.
  const OpenFile directory_;
  DiskWorkers workers_;  // Destroyed first, because its jobs use `directory_`.
};

}  // namespace

Result<std::unique_ptr<Directory>> open_linux_directory(Runtime& runtime, Poller& poller,
                                                        InlineExecutor& inline_executor,
                                                        const std::filesystem::path& path) {
  FileDescriptor descriptor(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!descriptor.is_valid()) return make_disk_error("open", path, errno);
  if (flock(descriptor.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return make_disk_error("lock", path, errno);
    return make_error(ErrorCode::kFailedPrecondition, "path={} is locked by another process",
                      path.string());
  }
  FileDescriptor event_descriptor = create_event_descriptor();
  if (!event_descriptor.is_valid()) return make_disk_error("open", path, errno);
  return std::make_unique<LinuxDirectory>(runtime, poller, inline_executor,
                                          OpenFile{std::move(descriptor), path},
                                          std::move(event_descriptor));
}

}  // namespace dodeca
