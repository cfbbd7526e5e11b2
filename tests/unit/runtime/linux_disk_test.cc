#include <gmock/gmock.h>

#include <latch>

#include "runtime/linux/worker_pool.h"
#include "support/linux_disk_fixture.h"
#include "support/random.h"

namespace dodeca {
namespace {

using std::filesystem::perms;
using testing::ElementsAre;

TEST_F(LinuxDiskTest, DirectoryMustExistAndIsLockedExclusively) {
  EXPECT_TRUE(has_error_code(runtime_->open_directory(path_ / "missing"), ErrorCode::kNotFound));
  EXPECT_TRUE(has_error_code(runtime_->open_directory(path_), ErrorCode::kFailedPrecondition));
}

TEST_F(LinuxDiskTest, ReadsCachedAndUncachedRanges) {
  Random random(1);
  BufferChain data;
  for (int index = 0; index < 3000; ++index) {
    data.emplace_back(random.draw_bytes(random.draw_below(4000)));
  }
  const Buffer content = join_buffers(data);
  const auto file = create_file("file");
  ASSERT_TRUE(run_task(file->write(0, data, Durability::kSynced)));
  EXPECT_EQ(run_task(file->get_size()).value(), content.size());
  EXPECT_TRUE(run_task(read_whole_file(*directory_, "file")).value() == content);
  for (int index = 0; index < 100; ++index) {
    const std::size_t offset = random.draw_below(content.size());
    const std::size_t size = random.draw_below(1 << 20);
    if (index % 2 == 0) evict_from_page_cache("file", offset + size / 2);
    EXPECT_TRUE(run_task(file->read(offset, size)).value().get_view() ==
                content.get_view().substr(offset, size));
  }
  ASSERT_TRUE(run_task(file->truncate(10)));
  EXPECT_EQ(run_task(file->read(5, 100)).value().size(), 5);
  EXPECT_TRUE(run_task(file->read(20, 100)).value().empty());
}

TEST_F(LinuxDiskTest, FileThatAnotherProgramHasTruncatedRefusesChanges) {
  const Buffer page(std::string(kPageSize, 'a'));
  for (const Durability durability :
       {Durability::kBuffered, Durability::kSynced, Durability::kDirect}) {
    const std::string name = std::to_string(to_integer(durability));
    const auto file = create_file(name);
    ASSERT_TRUE(run_task(file->write(0, {page, page, page, page}, durability)));
    ASSERT_TRUE(run_task(file->truncate(3 * kPageSize)));
    ASSERT_TRUE(file->verify_path());
    const auto reopened_file = run_task(directory_->open_file(name, OpenMode::kExisting)).value();
    std::filesystem::resize_file(path_ / name, 0);
    for (const std::uint64_t page_index : {3, 2, 1}) {
      EXPECT_FALSE(
          run_task(directory_->write_files({{file, page_index * kPageSize, {page}, durability}}))
              .status);
    }
    EXPECT_FALSE(run_task(reopened_file->write(3 * kPageSize, {page}, durability)));
    EXPECT_FALSE(run_task(file->truncate(3 * kPageSize)));
    EXPECT_FALSE(run_task(file->sync()));
    EXPECT_TRUE(has_error_code(file->verify_path(), ErrorCode::kCorruption));
  }
}

TEST_F(LinuxDiskTest, DirectWritesArePaddedAndVisibleToReads) {
  const auto file = create_file("file");
  std::string expected(3 * kPageSize, 'a');
  ASSERT_TRUE(run_task(file->write(0, {Buffer(expected)}, Durability::kDirect)));
  EXPECT_EQ(run_task(read_whole_file(*directory_, "file"))->get_view(), expected);
  ASSERT_TRUE(run_task(file->write(kPageSize, {Buffer("b"), Buffer("c")}, Durability::kDirect)));
  expected.replace(kPageSize, kPageSize, "bc" + std::string(kPageSize - 2, '\0'));
  EXPECT_EQ(run_task(read_whole_file(*directory_, "file"))->get_view(), expected);
}

TEST_F(LinuxDiskTest, SequenceOfWritesEndsAtADeletedFile) {
  const auto file = create_file("file");
  const auto deleted_file = create_file("deleted");
  std::filesystem::remove(path_ / "deleted");
  const WriteProgress progress = run_task(directory_->write_files(
      {{file, 0, {Buffer("a")}}, {deleted_file, 0, {Buffer("b")}}, {file, 1, {Buffer("c")}}}));
  EXPECT_EQ(progress.completed_count, 1);
  EXPECT_TRUE(has_error_code(progress.status, ErrorCode::kIoError));
  EXPECT_EQ(run_task(read_whole_file(*directory_, "file"))->get_view(), "a");
}

TEST_F(LinuxDiskTest, FailsToSyncADeletedFile) {
  const auto file = create_file("file");
  std::filesystem::remove(path_ / "file");
  EXPECT_TRUE(has_error_code(run_task(file->write(0, {Buffer("lost")}, Durability::kSynced)),
                             ErrorCode::kIoError));
}

TEST_F(LinuxDiskTest, CreatesRenamesAndRemovesPrivateFiles) {
  const auto file = create_file("b");
  ASSERT_TRUE(run_task(file->write(0, {Buffer("old")}, Durability::kBuffered)));
  ASSERT_TRUE(run_task(file->sync()));
  EXPECT_EQ(std::filesystem::status(path_ / "b").permissions(),
            perms::owner_read | perms::owner_write);
  EXPECT_TRUE(has_error_code(run_task(directory_->open_file("b", OpenMode::kCreateNew)),
                             ErrorCode::kAlreadyExists));
  ASSERT_TRUE(run_task(replace_file(*directory_, "b", {Buffer("new")})));
  create_file("a");
  EXPECT_THAT(run_task(directory_->list_names()).value(), ElementsAre("a", "b"));
  EXPECT_EQ(run_task(read_whole_file(*directory_, "b")).value().get_view(), "new");
  ASSERT_TRUE(run_task(directory_->remove_file("b")));
  EXPECT_THAT(run_task(directory_->list_names()).value(), ElementsAre("a"));
  EXPECT_EQ(run_task(file->read(0, 3)).value().get_view(), "old");
  EXPECT_TRUE(has_error_code(run_task(read_whole_file(*directory_, "b")), ErrorCode::kNotFound));
  EXPECT_GT(run_task(directory_->get_free_bytes()).value(), 0);
}

Task<> meet_on_worker(WorkerPool& pool, std::latch& latch) {
  EXPECT_TRUE(co_await pool.run_function([&latch] {
    latch.arrive_and_wait();
    return true;
  }));
}

TEST(WorkerPoolTest, StartsAnotherThreadWhileOneIsBlocked) {
  std::latch latch(2);
  Poller poller;
  CallbackQueue completions(poller, create_event_descriptor());
  WorkerPool pool(completions, 2);
  TaskScope scope;
  for (int index = 0; index < 2; ++index) scope.spawn(meet_on_worker(pool, latch));
  while (!scope.empty()) {
    poller.poll_events(1s);
    run_ready_tasks();
  }
}

}  // namespace
}  // namespace dodeca
