#include "store/index/rocksdb_index.h"

#include <gmock/gmock.h>
#include <rocksdb/env.h>
#include <rocksdb/file_system.h>
#include <sys/resource.h>

#include <csignal>

#include "store/unreadable_index.h"
#include "support/linux_disk_fixture.h"
#include "support/random.h"

namespace dodeca {
namespace {

using std::filesystem::perms;
using testing::ElementsAre;

class RocksdbIndexTest : public LinuxDiskTest {
 protected:
  std::unique_ptr<Index> open_index() {
    return run_task(directory_->open_index("index", open_rocksdb_index)).value();
  }
};

TEST_F(RocksdbIndexTest, CancelledOperationsFinishBeforeTheLockIsReleased) {
  auto file = create_file("file");
  auto index = open_index();
  ASSERT_TRUE(index->apply({{"key", "value"}}));
  start_and_cancel(index->flush());
  start_and_cancel(file->write(0, {Buffer("data")}, Durability::kSynced));
  start_and_cancel(file->read(0, 100));
  start_and_cancel(file->sync());
  start_and_cancel(directory_->open_file("other", OpenMode::kCreateNew));
  start_and_cancel(directory_->list_names());
  file.reset();
  index.reset();
  start_and_cancel(directory_->open_index("index", open_rocksdb_index));
  reopen_directory();
  EXPECT_EQ(run_task(read_whole_file(*directory_, "file")).value().get_view(), "data");
  EXPECT_EQ(open_index()->get("key", IndexAccess::kBlocking).value(), "value");
}

TEST_F(RocksdbIndexTest, IndexAppliesBatchesInOrderAndBoundsItsCursor) {
  const auto index = open_index();
  ASSERT_TRUE(index->apply({{"a", "1"}, {"b", "2"}, {"c", "3"}, {"d", ""}, {"e", "5"}}));
  ASSERT_TRUE(run_task(index->flush()));
  ASSERT_TRUE(index->apply({{"c", std::nullopt}, {"b", "y"}}));
  EXPECT_EQ(index->get("c", IndexAccess::kBlocking).value(), std::nullopt);
  EXPECT_EQ(index->get("d", IndexAccess::kBlocking).value(), "");
  EXPECT_GT(index->get_disk_bytes(), 0);
  std::vector<std::string> rows;
  const auto cursor = index->create_cursor("e", IndexAccess::kBlocking);
  EXPECT_FALSE(cursor->is_valid());
  for (cursor->seek("aa"); cursor->is_valid(); cursor->advance()) {
    rows.push_back(fmt::format("{}={}", cursor->get_key(), cursor->get_value()));
  }
  EXPECT_TRUE(cursor->get_status());
  EXPECT_THAT(rows, ElementsAre("b=y", "d="));
}

TEST_F(RocksdbIndexTest, IndexOnADiskThatFailsWritesReturnsErrors) {
  auto index = open_index();
  ASSERT_TRUE(index->apply({{"a", "1"}}));
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_FSIZE, &limit), 0);
  const rlimit one_byte{1, limit.rlim_max};
  const auto previous_handler = std::signal(SIGXFSZ, SIG_IGN);
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &one_byte), 0);
  const Status first_status = run_task(index->flush());
  const Status second_status = run_task(index->flush());
  index.reset();
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &limit), 0);
  std::signal(SIGXFSZ, previous_handler);
  EXPECT_TRUE(has_error_code(first_status, ErrorCode::kIoError));
  EXPECT_TRUE(has_error_code(second_status, ErrorCode::kIoError));
}

// The last batch is read from memory until the event loop learns that a thread has written it.
TEST_F(RocksdbIndexTest, IndexMatchesAMapWhetherOrNotItsLastBatchIsWritten) {
  Random random(1);
  const auto draw_key = [&] { return std::to_string(random.draw_below(40)); };
  const auto index = open_index();
  std::map<std::string, std::string> rows;
  for (int round = 0; round < 300; ++round) {
    IndexBatch batch;
    for (const std::string& key : std::set{draw_key(), draw_key(), draw_key(), draw_key()}) {
      if (random.draw_bool(0.5)) {
        batch.add_update({key, rows[key] = std::to_string(round)});
      } else {
        rows.erase(key);
        batch.add_update({key, std::nullopt});
      }
    }
    ASSERT_TRUE(index->apply(std::move(batch)));
    if (random.draw_bool(0.3)) run_task(runtime_->sleep_for(1ms));
    if (random.draw_bool(0.02)) ASSERT_TRUE(run_task(index->flush()));

    const auto [first_key, end_key] = std::minmax({draw_key(), draw_key()});
    if (random.draw_bool(0.2)) {
      const IndexPage page = run_task(index->read_page(first_key, end_key, 5)).value();
      EXPECT_TRUE(page.rows.size() == 5 || page.end_key == end_key);
      EXPECT_EQ(std::vector(page.rows.begin(), page.rows.end()),
                std::vector(rows.lower_bound(first_key), rows.lower_bound(page.end_key)));
      EXPECT_EQ(run_task(index->read_values({end_key}))->at(0).has_value(), rows.contains(end_key));
    }
    EXPECT_EQ(index->get(first_key, IndexAccess::kBlocking).value(),
              rows.contains(first_key) ? std::optional(rows[first_key]) : std::nullopt);
    std::vector<std::pair<const std::string, std::string>> scanned_rows;
    const auto cursor = index->create_cursor(end_key, IndexAccess::kBlocking);
    for (cursor->seek(first_key); cursor->is_valid(); cursor->advance()) {
      scanned_rows.emplace_back(cursor->get_key(), cursor->get_value());
    }
    EXPECT_EQ(scanned_rows, std::vector(rows.lower_bound(first_key), rows.lower_bound(end_key)));
  }
}

// Files that are not open, uncached blocks and long runs of deletion markers all end a cached read.
TEST_F(RocksdbIndexTest, CachedIndexReadIsRightOrUnavailable) {
  constexpr int kKeyCount = 30'000;
  const auto make_key = [](int number) { return fmt::format("{:08}", number); };
  const auto is_removed = [](int number) { return number >= 10'000 && number < 15'000; };
  auto index = open_index();
  for (const std::string_view value : {"old", "new"}) {
    IndexBatch batch;
    for (int number = 0; number < kKeyCount; ++number) {
      const bool removes = value == "new" && is_removed(number);
      batch.add_update({make_key(number), removes ? std::nullopt : std::optional(value)});
    }
    ASSERT_TRUE(index->apply(std::move(batch)));
    ASSERT_TRUE(run_task(index->flush()));
  }
  index.reset();
  index = open_index();
  Random random(1);
  int hit_count = 0;
  for (int round = 0; round < 1000; ++round) {
    int number = static_cast<int>(random.draw_below(kKeyCount));
    const auto value = index->get(make_key(number), IndexAccess::kCached);
    hit_count += value.has_value();
    if (value) {
      EXPECT_EQ(*value, is_removed(number) ? std::nullopt : std::optional("new"));
    } else {
      EXPECT_EQ(value.error().code, ErrorCode::kUnavailable);
      ASSERT_TRUE(run_task(index->read_values({make_key(number)})));
    }
    if (round % 20 != 0) continue;
    const auto cursor = index->create_cursor("z", IndexAccess::kCached);
    for (cursor->seek(make_key(number)); cursor->is_valid(); cursor->advance()) {
      while (is_removed(number)) ++number;
      ASSERT_EQ(cursor->get_key(), make_key(number++));
      ASSERT_EQ(cursor->get_value(), "new");
    }
    EXPECT_TRUE(number == kKeyCount ||
                has_error_code(cursor->get_status(), ErrorCode::kUnavailable));
  }
  EXPECT_GT(hit_count, 0);
  EXPECT_LT(hit_count, 1000);
}

TEST_F(RocksdbIndexTest, FlushedIndexIsCompleteWithoutACleanClose) {
  const auto index = open_index();
  ASSERT_TRUE(index->apply({{"key", "value"}}));
  ASSERT_TRUE(run_task(index->flush()));
  std::filesystem::copy(path_ / "index", path_ / "copy");
  EXPECT_EQ(run_task(directory_->open_index("copy", open_rocksdb_index))
                .value()
                ->get("key", IndexAccess::kBlocking)
                .value(),
            "value");
}

// RocksDB suspends its compactions while the file system lacks room for them.
TEST_F(RocksdbIndexTest, IndexFlushDoesNotWaitForCompactions) {
  const auto index = open_index();
  rocksdb::Env::Default()->SetBackgroundThreads(0, rocksdb::Env::LOW);
  for (int round = 0; round < 70; ++round) {
    EXPECT_TRUE(index->apply({{"key", std::to_string(round)}}));
    EXPECT_TRUE(run_task(index->flush()));
  }
  EXPECT_EQ(index->get("key", IndexAccess::kBlocking).value(), "69");
  rocksdb::Env::Default()->SetBackgroundThreads(1, rocksdb::Env::LOW);
}

TEST_F(RocksdbIndexTest, IndexLeavesMostDescriptorsToTheProcess) {
  constexpr int kDescriptorLimit = 128;
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  const rlimit low_limit{kDescriptorLimit, limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &low_limit), 0);
  const auto index = open_index();
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  const auto count_descriptors = [] {
    return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
  };
  const auto initial_count = count_descriptors();
  rocksdb::Env::Default()->SetBackgroundThreads(0, rocksdb::Env::LOW);
  for (int number = 0; number < kDescriptorLimit; ++number) {
    EXPECT_TRUE(index->apply({{std::to_string(number), "value"}}));
    EXPECT_TRUE(run_task(index->flush()));
    EXPECT_EQ(index->get(std::to_string(number), IndexAccess::kBlocking).value(), "value");
  }
  EXPECT_LE(count_descriptors() - initial_count, kDescriptorLimit / 4);
  rocksdb::Env::Default()->SetBackgroundThreads(1, rocksdb::Env::LOW);
}

// Fails each listing of a directory with the message of RocksDB's fs_posix.cc.
struct UnlistableFileSystem final : rocksdb::FileSystemWrapper {
  UnlistableFileSystem() : FileSystemWrapper(FileSystem::Default()) {}

  const char* Name() const override { return "UnlistableFileSystem"; }
  rocksdb::IOStatus GetChildren(const std::string& path, const rocksdb::IOOptions& /*options*/,
                                std::vector<std::string>* /*names*/,
                                rocksdb::IODebugContext* /*context*/) override {
    return rocksdb::IOStatus::IOError("While readdir: " + path,
                                      std::system_category().message(EIO));
  }
};

TEST_F(RocksdbIndexTest, IndexWhoseDirectoryCannotBeListedIsUnreadable) {
  open_index();
  const IndexOpener opener = [](const std::string& path, CallbackQueue& completions) {
    static const auto kEnvironment =
        rocksdb::NewCompositeEnv(std::make_shared<UnlistableFileSystem>());
    return open_rocksdb_index_in(*kEnvironment, path, completions);
  };
  const auto index = run_task(directory_->open_index("index", opener));
  ASSERT_FALSE(index);
  EXPECT_TRUE(is_index_unreadable(index.error())) << index.error().message;
}

TEST_F(RocksdbIndexTest, CorruptIndexIsReportedAndRemovable) {
  ASSERT_TRUE(open_index()->apply({{"key", "value"}}));
  EXPECT_EQ(std::filesystem::status(path_ / "index").permissions(), perms::owner_all);
  std::filesystem::resize_file(path_ / "index/CURRENT", 3);
  EXPECT_TRUE(has_error_code(run_task(directory_->open_index("index", open_rocksdb_index)),
                             ErrorCode::kCorruption));
  ASSERT_TRUE(run_task(directory_->remove_index("index")));
  EXPECT_TRUE(has_error_code(run_task(directory_->remove_index("index")), ErrorCode::kNotFound));
  EXPECT_EQ(open_index()->get("key", IndexAccess::kBlocking).value(), std::nullopt);
}

}  // namespace
}  // namespace dodeca
