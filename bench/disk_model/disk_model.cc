// An LD_PRELOAD library that delays the file I/O of a local cluster's node like a hard disk in its
// data directory, and like flash in its fast directory. Both share a modelled page cache of
// DISK_MODEL_CACHE_BYTES. The hard disk serves one request at a time, in the order of arrival.
// If DISK_MODEL_COUNTER_DIRECTORY is set, a file in it, named by the process id, has DiskCounters.

#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <list>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <utility>

namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr std::size_t kPageSize = 4096;
constexpr Clock::duration kSeekDuration = 8ms;
constexpr Clock::duration kDurationPerByte = 5ns;  // 200 MB/s.
constexpr Clock::duration kFlashReadDuration = 100us;

struct ModelledFile {
  ino_t inode = 0;
  bool is_on_hard_disk = false;
};

// A node's directories are named like "r01n01" and "r01n01-fast".
std::optional<ModelledFile> find_file(int descriptor) {
  std::array<char, 4096> buffer{};
  const std::string link = "/proc/self/fd/" + std::to_string(descriptor);
  struct stat attributes{};
  if (readlink(link.c_str(), buffer.data(), buffer.size() - 2) < 0 ||
      fstat(descriptor, &attributes) != 0)
    return std::nullopt;
  const std::string path = std::string(buffer.data()) + '/';
  for (std::size_t start = path.find("/r"); start != std::string::npos;
       start = path.find("/r", start + 1)) {
    const std::size_t end = path.find_first_not_of("n0123456789", start + 2);
    const std::string_view rest = std::string_view(path).substr(end);
    if (end - start == 7 && (rest.starts_with('/') || rest.starts_with("-fast/"))) {
      return ModelledFile{attributes.st_ino, rest.starts_with('/')};
    }
  }
  return std::nullopt;
}

// Of the hard disk.
struct DiskCounters {
  std::uint64_t busy_nanoseconds = 0;
  std::uint64_t seek_count = 0;
  std::uint64_t byte_count = 0;
};

DiskCounters* map_counters() {
  const char* directory = std::getenv("DISK_MODEL_COUNTER_DIRECTORY");
  if (directory == nullptr) return new DiskCounters;
  const std::string path = std::string(directory) + '/' + std::to_string(getpid());
  const int descriptor = open(path.c_str(), O_RDWR | O_CREAT | O_TRUNC | O_CLOEXEC, 0600);
  if (descriptor < 0 || ftruncate(descriptor, sizeof(DiskCounters)) != 0) std::abort();
  void* address =
      mmap(nullptr, sizeof(DiskCounters), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) std::abort();
  close(descriptor);
  return static_cast<DiskCounters*>(address);
}

class DiskModel {
 public:
  bool is_cached(const ModelledFile& file, std::size_t offset, std::size_t size) {
    const std::scoped_lock lock(mutex_);
    for (std::size_t page = offset / kPageSize; page * kPageSize < offset + size; ++page) {
      const auto entry = pages_.find({file.inode, page});
      if (entry == pages_.end() || entry->second.ready_time > Clock::now()) return false;
    }
    insert_pages(file, offset, size, {});
    return true;
  }

  // Each returns the time at which the operation completes.
  Clock::time_point model_read(const ModelledFile& file, std::size_t offset, std::size_t size,
                               bool is_direct) {
    const std::scoped_lock lock(mutex_);
    Clock::time_point end_time;
    std::size_t page = offset / kPageSize;
    for (; !is_direct && page * kPageSize < offset + size; ++page) {
      const auto entry = pages_.find({file.inode, page});
      if (entry == pages_.end()) break;
      end_time = std::max(end_time, entry->second.ready_time);
    }
    if (page * kPageSize < offset + size) {
      end_time =
          file.is_on_hard_disk
              ? enqueue_request(file.inode, std::max(offset, page * kPageSize), offset + size)
              : Clock::now() + kFlashReadDuration;
    }
    if (!is_direct) insert_pages(file, offset, size, end_time);
    return end_time;
  }
  Clock::time_point model_sync(const ModelledFile& file) {
    const std::scoped_lock lock(mutex_);
    if (!file.is_on_hard_disk) return {};
    return enqueue_request(0, 0, std::exchange(dirty_bytes_[file.inode], 0));
  }

  void model_write(const ModelledFile& file, std::size_t offset, std::size_t size) {
    const std::scoped_lock lock(mutex_);
    if (file.is_on_hard_disk) dirty_bytes_[file.inode] += size;
    insert_pages(file, offset, size, {});
  }

 private:
  using PageId = std::pair<ino_t, std::size_t>;
  struct Page {
    Clock::time_point ready_time;
    std::list<PageId>::iterator position;
  };

  // A request with the inode 0 always seeks.
  Clock::time_point enqueue_request(ino_t inode, std::size_t offset, std::size_t end_offset) {
    const bool is_sequential = inode != 0 && inode == head_.first && offset >= head_.second &&
                               offset <= head_.second + kPageSize;
    head_ = {inode, end_offset};
    const std::chrono::nanoseconds duration =
        (is_sequential ? 0s : kSeekDuration) +
        kDurationPerByte * static_cast<Clock::rep>(end_offset - offset);
    counters_->busy_nanoseconds += duration.count();
    counters_->seek_count += is_sequential ? 0 : 1;
    counters_->byte_count += end_offset - offset;
    idle_time_ = std::max(idle_time_, Clock::now()) + duration;
    return idle_time_;
  }
  void insert_pages(const ModelledFile& file, std::size_t offset, std::size_t size,
                    Clock::time_point ready_time) {
    for (std::size_t page = offset / kPageSize; page * kPageSize < offset + size; ++page) {
      const auto [entry, is_new] = pages_.try_emplace({file.inode, page}, Page{ready_time});
      if (!is_new) eviction_order_.erase(entry->second.position);
      entry->second.position = eviction_order_.insert(eviction_order_.end(), entry->first);
    }
    for (; pages_.size() > max_page_count_; eviction_order_.pop_front())
      pages_.erase(eviction_order_.front());
  }

  const char* const cache_size_ = std::getenv("DISK_MODEL_CACHE_BYTES");
  const std::size_t max_page_count_ =
      cache_size_ != nullptr ? std::stoull(cache_size_) / kPageSize : 0;
  DiskCounters* const counters_ = map_counters();
  std::mutex mutex_;
  std::map<PageId, Page> pages_;
  std::list<PageId> eviction_order_;
  std::map<ino_t, std::size_t> dirty_bytes_;
  std::pair<ino_t, std::size_t> head_;
  Clock::time_point idle_time_;
};

// Never destroyed, because other threads may run during the exit.
DiskModel& get_model() {
  static auto* const kModel = new DiskModel;
  return *kModel;
}

template <class Function>
Function* find_original(Function* /*wrapper*/, const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

// The baseline, release 0.3.0, can follow a direct write with the sync of a directory outside of
// the node's own, which only flushes the device.
thread_local std::optional<ModelledFile> last_written_file;

ssize_t record_write(int descriptor, off_t offset, ssize_t size) {
  if (size <= 0) return size;
  last_written_file = find_file(descriptor);
  if (last_written_file) get_model().model_write(*last_written_file, offset, size);
  return size;
}

int delay_sync(int descriptor, int result) {
  if (result != 0) return result;
  std::optional<ModelledFile> file = std::exchange(last_written_file, std::nullopt);
  if (const auto synced_file = find_file(descriptor)) file = synced_file;
  if (file) std::this_thread::sleep_until(get_model().model_sync(*file));
  return 0;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): glibc's names are reserved.
extern "C" {

ssize_t pread(int descriptor, void* data, size_t size, off_t offset) {
  static auto* const kOriginal = find_original(pread, "pread");
  const ssize_t result = kOriginal(descriptor, data, size, offset);
  if (const auto file = result > 0 ? find_file(descriptor) : std::nullopt) {
    const bool is_direct = (fcntl(descriptor, F_GETFL) & O_DIRECT) != 0;
    std::this_thread::sleep_until(get_model().model_read(*file, offset, result, is_direct));
  }
  return result;
}

// A node calls it with one vector and RWF_NOWAIT.
ssize_t preadv2(int descriptor, const iovec* vectors, int count, off_t offset, int flags) {
  static auto* const kOriginal = find_original(preadv2, "preadv2");
  const auto file = find_file(descriptor);
  if (!file || get_model().is_cached(*file, offset, vectors->iov_len))
    return kOriginal(descriptor, vectors, count, offset, flags);
  errno = EAGAIN;
  return -1;
}

// The real page cache must not serve a read through sendfile.
int mincore(void* /*address*/, size_t /*size*/, unsigned char* /*pages*/) {
  errno = EAGAIN;
  return -1;
}

// The model does not see the writes through a mapping. After this failure, a node uses pwrite.
ssize_t process_vm_readv(pid_t /*process*/, const iovec* /*destinations*/, unsigned long /*count*/,
                         const iovec* /*sources*/, unsigned long /*source_count*/,
                         unsigned long /*flags*/) {
  errno = ENOSYS;
  return -1;
}

ssize_t pwrite(int descriptor, const void* data, size_t size, off_t offset) {
  static auto* const kOriginal = find_original(pwrite, "pwrite");
  return record_write(descriptor, offset, kOriginal(descriptor, data, size, offset));
}

ssize_t pwritev(int descriptor, const iovec* vectors, int count, off_t offset) {
  static auto* const kOriginal = find_original(pwritev, "pwritev");
  return record_write(descriptor, offset, kOriginal(descriptor, vectors, count, offset));
}

int fdatasync(int descriptor) {
  static auto* const kOriginal = find_original(fdatasync, "fdatasync");
  return delay_sync(descriptor, kOriginal(descriptor));
}

int fsync(int descriptor) {
  static auto* const kOriginal = find_original(fsync, "fsync");
  return delay_sync(descriptor, kOriginal(descriptor));
}

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
