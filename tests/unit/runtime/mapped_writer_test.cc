#include "runtime/linux/mapped_writer.h"

#include <set>

#include "runtime/linux/file_system.h"
#include "support/linux_disk_fixture.h"
#include "support/random.h"

namespace dodeca {
namespace {

class MappedWriterTest : public LinuxDiskTest {
 protected:
  static constexpr std::size_t kFileSize = 1 << 20;

  MappedWriterTest() {
    EXPECT_TRUE(run_task(file_->write(0, {Buffer(expected_)}, Durability::kSynced)));
  }

  bool write_pages(std::uint64_t offset, const std::string& content) {
    if (!writer_.copy_pages(offset, BufferChain{Buffer(content), Buffer("end")})) return false;
    std::string pages = content + "end";
    pages.resize(round_up_to_page(pages.size()));
    expected_.replace(offset, pages.size(), pages);
    return writer_.sync_pages() == 0;
  }
  void expect_content() {
    EXPECT_TRUE(run_task(read_whole_file(*directory_, "file", true))->get_view() == expected_);
  }

  Random random_{1};
  std::string expected_ = random_.draw_bytes(kFileSize);
  std::shared_ptr<File> file_ = create_file("file");
  FileDescriptor descriptor_{open((path_ / "file").c_str(), O_RDWR)};
  MappedWriter writer_{descriptor_.get()};
};

TEST_F(MappedWriterTest, ChangesOnlyTheWrittenPagesOfARing) {
  std::uint64_t offset = kPageSize;
  for (int index = 0; index < 40; ++index) {
    const std::string content = random_.draw_bytes(random_.draw_below(100'000));
    const std::size_t size = round_up_to_page(content.size() + 3);
    if (offset + size > kFileSize) offset = kPageSize;
    ASSERT_TRUE(write_pages(offset, content));
    offset += size;
    if (index % 10 == 0) expect_content();
  }
  ASSERT_TRUE(write_pages(0, "header"));
  expect_content();
}

TEST_F(MappedWriterTest, RefusesRangesBeyondTheEndOfTheFile) {
  EXPECT_FALSE(write_pages(kFileSize - kPageSize, std::string(kPageSize, 'a')));
  ASSERT_TRUE(write_pages(0, "a"));
  expected_.resize(kPageSize + 1);
  ASSERT_TRUE(run_task(file_->truncate(expected_.size())));
  EXPECT_FALSE(write_pages(kPageSize, "b"));
  EXPECT_FALSE(write_pages(2 * kPageSize, "c"));
  expect_content();
}

TEST_F(MappedWriterTest, FollowsAGrowingFile) {
  ASSERT_TRUE(write_pages(0, "a"));
  expected_.resize(2 * kFileSize);
  ASSERT_TRUE(run_task(file_->truncate(expected_.size())));
  ASSERT_TRUE(write_pages(kFileSize, "b"));
  expect_content();
}

TEST_F(MappedWriterTest, DirectOverwritesRarelyChangeTheInode) {
  if (!syncs_modification_time(descriptor_.get())) GTEST_SKIP() << "a sync omits that change";
  const auto count_modification_times = [this] {
    std::set<std::filesystem::file_time_type> times;
    for (std::size_t page = 0; page < 16; ++page) {
      EXPECT_TRUE(run_task(file_->write(page * kPageSize, {Buffer("a")}, Durability::kDirect)));
      times.insert(std::filesystem::last_write_time(path_ / "file"));
      run_task(runtime_->sleep_for(5ms));
    }
    return times.size();
  };
  // A sync of the whole file system by another process cleans the prepared pages.
  std::size_t time_count = count_modification_times();
  for (int round = 0; round < 10 && time_count > 1; ++round)
    time_count = count_modification_times();
  EXPECT_EQ(time_count, 1);
}

}  // namespace
}  // namespace dodeca
