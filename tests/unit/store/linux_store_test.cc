#include <cstdlib>

#include "runtime/linux/linux_runtime.h"
#include "simulated_store.h"
#include "store/index/rocksdb_index.h"

namespace dodeca {
namespace {

constexpr std::uint64_t kKeyCount = 10;
constexpr std::uint64_t kWriteCount = 60;
constexpr std::size_t kBlockSize = 20'000;

WriteRecord make_record(std::uint64_t number) {
  return make_write(number, std::to_string(number % kKeyCount), WriteState::kSaved, 2);
}

class LinuxStoreTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_NE(mkdtemp(path_.data()), nullptr);
    directory_ = runtime_->open_directory(path_).value();
    ASSERT_TRUE(runtime_->run_task(format_store(*directory_, kIdentity)));
  }
  void TearDown() override {
    store_.reset();
    std::filesystem::remove_all(path_);
  }

  void reopen_store() {
    store_.reset();
    auto store =
        runtime_->run_task(Store::open(*runtime_, *directory_, {kIdentity.cluster_id, 16 << 20}));
    ASSERT_TRUE(store) << store.error().message;
    store_ = std::move(*store);
  }
  void check_latest_versions() {
    for (std::uint64_t number = kWriteCount - kKeyCount; number < kWriteCount; ++number) {
      const WriteRecord record = make_record(number);
      EXPECT_EQ(store_->find_highest_version(kShard, record.key).value().value().record, record);
      EXPECT_EQ(runtime_->run_task(store_->read_blocks(kShard, record.id, 0, 2)).value(),
                SimulatedStore::make_blocks(record, kBlockSize));
    }
    for (ScrubCursor cursor;
         runtime_->run_task(store_->scrub_next_range(cursor, 50'000)).value() > 0;) {
    }
    EXPECT_EQ(
        runtime_->run_task(store_->verify_blobs(kShard, {make_record(kWriteCount - 1).blobs[0]}))
            .value(),
        std::vector(1, RowFlags(2, true)));
    EXPECT_EQ(store_->find_shard(kShard.group)->incomplete_write_count, 0);
    EXPECT_EQ(store_->list_writes(kShard, {}, kWriteCount).value().size(), kKeyCount);
  }
  void put_records() {
    ASSERT_NO_FATAL_FAILURE(reopen_store());
    for (std::uint64_t number = 0; number < kWriteCount; ++number) {
      const WriteRecord record = make_record(number);
      ASSERT_TRUE(runtime_->run_task(store_->put_write(
          kShard, record, SimulatedStore::make_blocks(record, kBlockSize), WriteOptions{})));
    }
  }
  void put_records_and_close() {
    ASSERT_NO_FATAL_FAILURE(put_records());
    ASSERT_TRUE(runtime_->run_task(store_->close()));
    store_.reset();
  }
  void replace_with_symlink(const std::string& name, const std::string& target) {
    ASSERT_TRUE(std::filesystem::remove(path_ + "/" + name));
    std::filesystem::create_symlink(target, path_ + "/" + name);
  }
  void truncate_index_tables() {
    store_.reset();
    for (const auto& entry : std::filesystem::directory_iterator(path_ + "/index")) {
      if (entry.path().extension() == ".sst") std::filesystem::resize_file(entry.path(), 10);
    }
  }

  std::string path_ = testing::TempDir() + "dodeca-store-XXXXXX";
  std::unique_ptr<LinuxRuntime> runtime_ = LinuxRuntime::create();
  std::unique_ptr<Directory> directory_;
  std::unique_ptr<Store> store_;
};

TEST_F(LinuxStoreTest, StartsAndScrubsWithASegmentThatCannotBeOpened) {
  ASSERT_NO_FATAL_FAILURE(put_records_and_close());
  const std::string name = "segment-000000000008";
  ASSERT_TRUE(std::filesystem::copy_file(path_ + "/" + name, path_ + "/copy"));
  replace_with_symlink(name, name);
  ASSERT_NO_FATAL_FAILURE(reopen_store());
  runtime_->run_task(store_->wait_for_damage_scan(kShard.group));
  for (ScrubCursor cursor;
       runtime_->run_task(store_->scrub_next_range(cursor, 50'000)).value() > 0;) {
  }
  EXPECT_GT(store_->find_shard(kShard.group)->incomplete_write_count, 0);
  EXPECT_GT(store_->get_read_error_count(), 0);
  std::filesystem::rename(path_ + "/copy", path_ + "/" + name);
  check_latest_versions();
}

TEST_F(LinuxStoreTest, RebuildsTheIndexWithASegmentThatCannotBeOpened) {
  ASSERT_NO_FATAL_FAILURE(put_records_and_close());
  replace_with_symlink("segment-000000000008", "segment-000000000008");
  ASSERT_GT(std::filesystem::remove_all(path_ + "/index"), 0);
  const StoreOptions options{.cluster_id = kIdentity.cluster_id,
                             .capacity_bytes = 16 << 20,
                             .confirm_redundancy = []() -> Task<Status> { co_return Status(); }};
  store_ = runtime_->run_task(Store::open(*runtime_, *directory_, options)).value();
  EXPECT_GT(store_->get_read_error_count(), 0);
  EXPECT_TRUE(std::filesystem::is_symlink(path_ + "/doubtful-1-segment-000000000008"));
  ASSERT_NO_FATAL_FAILURE(put_records());
  check_latest_versions();
}

TEST_F(LinuxStoreTest, RecoversFromACrashAndFromACorruptRocksdbIndex) {
  ASSERT_NO_FATAL_FAILURE(put_records());
  check_latest_versions();
  ASSERT_NO_FATAL_FAILURE(reopen_store());
  check_latest_versions();

  ASSERT_TRUE(runtime_->run_task(store_->close()));
  truncate_index_tables();
  ASSERT_NO_FATAL_FAILURE(reopen_store());
  check_latest_versions();
}

TEST_F(LinuxStoreTest, WritesResumeWhenRemovedRowsOfTheIndexFillTheQuota) {
  ASSERT_NO_FATAL_FAILURE(reopen_store());
  ASSERT_TRUE(runtime_->run_task(store_->close()));
  store_.reset();
  {
    // Too few files for an automatic compaction. With one key each, they would not overlap.
    const auto index =
        runtime_->run_task(directory_->open_index("index", open_rocksdb_index)).value();
    ASSERT_TRUE(index->apply({{"~a", Random(1).draw_bytes(12 << 20)}, {"~b", "1"}}));
    ASSERT_TRUE(runtime_->run_task(index->flush()));
    ASSERT_TRUE(index->apply({{"~a", std::nullopt}, {"~b", std::nullopt}}));
    ASSERT_TRUE(runtime_->run_task(index->flush()));
    ASSERT_GT(index->get_disk_bytes(), 12 << 20);
  }
  ASSERT_NO_FATAL_FAILURE(reopen_store());
  const WriteRecord record = make_record(1);
  const TimePoint deadline = runtime_->get_time() + 30s;
  while (!runtime_->run_task(store_->put_write(
      kShard, record, SimulatedStore::make_blocks(record, kBlockSize), WriteOptions{}))) {
    ASSERT_LT(runtime_->get_time(), deadline) << "used_bytes=" << store_->get_usage().used_bytes;
    runtime_->run_task(runtime_->sleep_for(20ms));
  }
  EXPECT_LT(store_->get_usage().used_bytes, 1 << 20);
}

}  // namespace
}  // namespace dodeca
