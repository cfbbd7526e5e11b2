#include <thread>

#include "simulated_store.h"
#include "store/log/segment_files.h"
#include "support/linux_disk_fixture.h"

namespace dodeca {
namespace {

class UnlinkedSegmentTest : public LinuxDiskTest {
 protected:
  static constexpr std::size_t kBlockSize = 20'000;

  void SetUp() override {
    ASSERT_TRUE(run_task(format_store(*directory_, kIdentity)));
    reopen_store();
    put_records(20);
    ASSERT_TRUE(run_task(store_->flush_index()));
  }
  void reopen_store() {
    store_.reset();
    store_ =
        run_task(Store::open(*runtime_, *directory_, {kIdentity.cluster_id, 16 << 20})).value();
  }
  void put_records(int record_count) {
    for (; record_count > 0; --record_count) {
      const std::uint64_t number = records_.size() + 1;
      const WriteRecord& record =
          records_.emplace_back(make_write(number, std::to_string(number), WriteState::kSaved, 2));
      ASSERT_TRUE(run_task(store_->put_write(
          kShard, record, SimulatedStore::make_blocks(record, kBlockSize), WriteOptions{})));
    }
  }
  std::vector<std::string> list_segment_names() {
    std::vector<std::string> names = run_task(directory_->list_names()).value();
    std::erase_if(names, [](const std::string& name) { return !name.starts_with("segment-"); });
    return names;
  }
  void remove_segments() {
    for (const std::string& name : list_segment_names()) std::filesystem::remove(path_ / name);
  }
  std::uint64_t get_total_segment_size() {
    std::uint64_t size = 0;
    for (const std::string& name : list_segment_names())
      size += std::filesystem::file_size(path_ / name);
    return size;
  }
  void check_records_after_restart() {
    EXPECT_TRUE(run_task(store_->close()));
    reopen_store();
    for (const WriteRecord& record : records_) {
      ASSERT_TRUE(run_task(store_->read_blocks(kShard, record.id, 0, 2)).value() ==
                  SimulatedStore::make_blocks(record, kBlockSize))
          << "key=" << record.key.name;
    }
  }

  std::unique_ptr<Store> store_;
  std::vector<WriteRecord> records_;
};

TEST_F(UnlinkedSegmentTest, WriteBeforeAScrubLosesNoEarlierWrite) {
  remove_segments();
  put_records(80);
  check_records_after_restart();
}

TEST_F(UnlinkedSegmentTest, WriteSucceedsIfTheJournalIsRemovedToo) {
  remove_segments();
  ASSERT_TRUE(std::filesystem::remove(path_ / "log.journal"));
  // Only a small batch has an entry in the journal.
  ASSERT_TRUE(run_task(store_->put_write(kShard, make_write(1000, "small", WriteState::kSaved, 2),
                                         {}, WriteOptions{})));
  put_records(10);
  check_records_after_restart();
}

TEST_F(UnlinkedSegmentTest, WriteAfterARenameOfTheActiveSegmentSurvivesACrash) {
  put_records(2);
  for (const std::string& name : list_segment_names())
    std::filesystem::rename(path_ / name, path_ / ("renamed-" + name));
  put_records(1);
  reopen_store();
  EXPECT_EQ(run_task(store_->read_blocks(kShard, records_.back().id, 0, 2)).value().size(), 2);
}

// The start finds the loss only by the size of the file, which a further write would restore.
TEST_F(UnlinkedSegmentTest, TruncationOfTheActiveSegmentStopsTheStoreUntilItsNextStart) {
  reopen_store();
  put_records(1);
  ASSERT_TRUE(run_task(store_->flush_index()));
  const std::filesystem::path path = path_ / list_segment_names().back();
  std::filesystem::resize_file(path, 0);
  EXPECT_FALSE(run_task(store_->put_write(kShard, make_write(1000, "small", WriteState::kSaved, 2),
                                          {}, WriteOptions{})));
  EXPECT_FALSE(store_->check_disk());
  EXPECT_EQ(std::filesystem::file_size(path), 0);
  reopen_store();
  records_.pop_back();
  check_records_after_restart();
}

Task<> create_segment(store::SegmentFiles& files, store::SegmentId segment, Status& status) {
  status = (co_await files.create_segment(segment)).map([](const auto& /*file*/) {});
}

TEST_F(UnlinkedSegmentTest, CreationIsRepeatedIfTheFileIsRemovedBeforeItsSync) {
  constexpr store::SegmentId kSegment{1000};
  store::SegmentFiles files({directory_.get(), kIdentity});
  ASSERT_TRUE(run_task(files.open_identity_files()));
  Status status;
  TaskScope creation;
  creation.spawn(create_segment(files, kSegment, status));
  // Another thread opens the file, and only the event loop starts the sync.
  const std::filesystem::path path = path_ / store::format_segment_name(kSegment);
  while (!std::filesystem::remove(path)) std::this_thread::yield();
  run_task(creation.join_all());
  EXPECT_TRUE(status);
  EXPECT_TRUE(std::filesystem::exists(path));
}

TEST_F(UnlinkedSegmentTest, CloseCopiesTheSegments) {
  remove_segments();
  check_records_after_restart();
}

// Otherwise the copies would need the space of all segments twice.
TEST_F(UnlinkedSegmentTest, CloseFreesTheSpaceOfTheCopiedSegments) {
  ASSERT_GT(list_segment_names().size(), 2);
  remove_segments();
  ASSERT_TRUE(run_task(store_->close()));
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    std::error_code error;
    const std::string target = std::filesystem::read_symlink(entry.path(), error);
    EXPECT_FALSE(target.starts_with((path_ / "segment-").string()) && target.ends_with("(deleted)"))
        << target;
  }
}

TEST_F(UnlinkedSegmentTest, DiskCheckOfAnIdleStoreCopiesTheSegments) {
  remove_segments();
  const TimePoint deadline = runtime_->get_time() + 60s;
  while (get_total_segment_size() < records_.size() * 2 * kBlockSize) {
    ASSERT_LT(runtime_->get_time(), deadline);
    ASSERT_TRUE(store_->check_disk());
    run_task(runtime_->sleep_for(10ms));
  }
  check_records_after_restart();
}

}  // namespace
}  // namespace dodeca
