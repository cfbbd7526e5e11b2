#include <csignal>
#include <set>

#include "runtime/synchronization.h"
#include "support/linux_disk_fixture.h"

namespace dodeca {
namespace {

// A file on a full copy-on-write file system. A failed sync may have left its pages clean.
class FullFile final : public File {
 public:
  FullFile(std::string cached, std::string durable)
      : cached_(std::move(cached)), durable_(std::move(durable)) {}

  Task<Result<Buffer>> read(std::uint64_t offset, std::size_t size) override {
    co_return cached_.get_slice(offset, size);
  }
  Task<Result<Buffer>> read_before(std::uint64_t offset, std::size_t size,
                                   TimePoint /*deadline*/) override {
    return read(offset, size);
  }
  Task<Result<Buffer>> read_uncached(std::uint64_t offset, std::size_t size) override {
    co_return durable_.get_slice(offset, size);
  }
  Buffer map_cached_range(std::uint64_t /*offset*/, std::size_t /*size*/) override { return {}; }
  Task<Status> write(std::uint64_t /*offset*/, BufferChain /*data*/,
                     Durability /*durability*/) override {
    co_return make_error(ErrorCode::kNoSpace, "the file system is full");
  }
  Task<Status> sync() override { co_return {}; }
  Task<Status> truncate(std::uint64_t /*size*/) override { co_return {}; }
  Task<Result<std::uint64_t>> get_size() override { co_return cached_.size(); }
  Task<Status> allocate_space(std::uint64_t /*size*/) override { co_return {}; }
  Status verify_path() override { return {}; }

 private:
  Buffer cached_;
  Buffer durable_;
};

using DiskFaultTest = LinuxDiskTest;

TEST_F(DiskFaultTest, RefusedRewriteSucceedsOnlyIfTheDiskHasTheBytes) {
  FullFile synced_file("record", "record");
  EXPECT_TRUE(run_task(rewrite_file_tail(synced_file, 0)));
  FullFile unsynced_file("record", std::string(6, '\0'));
  EXPECT_TRUE(has_error_code(run_task(rewrite_file_tail(unsynced_file, 0)), ErrorCode::kNoSpace));
}

TEST_F(DiskFaultTest, ReaderThreadDropsAnExpiredRead) {
  constexpr std::size_t kSize = 8 << 20;  // Too large for the event loop.
  const std::shared_ptr<File> file = create_file("data");
  EXPECT_TRUE(run_task(file->read_before(0, kSize, runtime_->get_time() + 1h)));
  EXPECT_TRUE(has_error_code(run_task(file->read_before(0, kSize, runtime_->get_time() - 1ms)),
                             ErrorCode::kOverloaded));
}

std::set<std::filesystem::path> list_threads() {
  return {std::filesystem::directory_iterator("/proc/self/task"),
          std::filesystem::directory_iterator()};
}

// Sequential reads of one WorkerPool use one thread, so a new thread shows a separate queue.
TEST_F(DiskFaultTest, ReadsWithAndWithoutADeadlineShareNoQueue) {
  constexpr std::size_t kSize = 8 << 20;  // Too large for the event loop.
  const std::shared_ptr<File> file = create_file("data");
  ASSERT_TRUE(run_task(file->read_before(0, kSize, runtime_->get_time() + 1h)));
  const std::set<std::filesystem::path> threads = list_threads();
  ASSERT_TRUE(run_task(file->read_before(0, kSize, runtime_->get_time() + 1h)));
  EXPECT_TRUE(std::ranges::includes(threads, list_threads()));
  ASSERT_TRUE(run_task(file->read_before(0, kSize, kNoDeadline)));
  EXPECT_FALSE(std::ranges::includes(threads, list_threads()));
}

Task<> count_finished_open(Directory& directory, int& finished_count) {
  std::ignore = co_await directory.open_file("leased", OpenMode::kExisting);
  ++finished_count;
}

// No system call holds a read of a regular file, so this holds the opens, with a file lease.
TEST_F(DiskFaultTest, OpensAndReadsShareNoQueue) {
  const std::shared_ptr<File> file = create_file("data");
  const FileDescriptor lease(open((path_ / "leased").c_str(), O_RDONLY | O_CREAT, 0600));
  ASSERT_EQ(fcntl(lease.get(), F_SETSIG, SIGURG), 0);  // It is ignored by default.
  ASSERT_EQ(fcntl(lease.get(), F_SETLEASE, F_RDLCK), 0);
  int finished_count = 0;
  TaskScope opens;
  for (int count = 0; count < 16; ++count)
    opens.spawn(count_finished_open(*directory_, finished_count));
  EXPECT_TRUE(run_task(file->read(0, 8 << 20)));  // Too large for the event loop.
  EXPECT_EQ(finished_count, 0);
}

}  // namespace
}  // namespace dodeca
