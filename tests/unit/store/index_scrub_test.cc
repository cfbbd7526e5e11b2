#include <fstream>

#include "simulated_store.h"
#include "support/linux_disk_fixture.h"

namespace dodeca {
namespace {

class IndexScrubTest : public LinuxDiskTest {
 protected:
  void reopen_store() {
    store_.reset();
    store_ =
        run_task(Store::open(*runtime_, *directory_, {kIdentity.cluster_id, 16 << 20})).value();
  }
  Status run_scrub_pass() {
    for (ScrubCursor cursor;;) {
      const Result<std::uint64_t> size = run_task(store_->scrub_next_range(cursor, 1 << 20));
      DODECA_RETURN_IF_ERROR(size);
      if (*size == 0) return {};
    }
  }

  std::unique_ptr<Store> store_;
};

TEST_F(IndexScrubTest, FindsACorruptFileWhoseBlocksAreCached) {
  ASSERT_TRUE(run_task(format_store(*directory_, kIdentity)));
  reopen_store();
  const WriteRecord record = make_write(1, "key", WriteState::kSaved, 2);
  const std::vector<Block> blocks = SimulatedStore::make_blocks(record, 100);
  ASSERT_TRUE(run_task(store_->put_write(kShard, record, blocks, WriteOptions{})));
  ASSERT_TRUE(run_task(store_->flush_index()));
  ASSERT_TRUE(run_scrub_pass());

  for (const auto& entry : std::filesystem::directory_iterator(path_ / "index")) {
    if (entry.path().extension() == ".sst") std::fstream(entry.path()).seekp(16) << "corrupt";
  }
  ASSERT_TRUE(has_error_code(run_scrub_pass(), ErrorCode::kCorruption));
  EXPECT_EQ(run_task(store_->wait_for_failure()).code, ErrorCode::kCorruption);

  reopen_store();
  EXPECT_TRUE(run_scrub_pass());
  EXPECT_EQ(run_task(store_->read_blocks(kShard, record.id, 0, 2)).value(), blocks);
}

TEST_F(IndexScrubTest, PassEndsWhileTheIndexWritesAFileInEachStep) {
  ASSERT_TRUE(run_task(format_store(*directory_, kIdentity)));
  reopen_store();
  ScrubCursor cursor;
  for (std::uint64_t number = 1;; ++number) {
    ASSERT_LT(number, 40);
    const WriteRecord record = make_write(number, "key", WriteState::kSaved, 2);
    ASSERT_TRUE(run_task(store_->put_write(kShard, record, {}, WriteOptions{})));
    ASSERT_TRUE(run_task(store_->flush_index()));
    std::uint64_t size = 0;
    do {
      size = run_task(store_->scrub_next_range(cursor, 1 << 20)).value();
    } while (size > 0 && cursor.index_file_number == 0);
    if (size == 0) break;
  }
}

}  // namespace
}  // namespace dodeca
