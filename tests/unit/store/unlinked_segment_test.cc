#include "simulated_store.h"
#include "support/known_bug.h"
#include "support/linux_disk_fixture.h"

namespace dodeca {
namespace {

using UnlinkedSegmentTest = LinuxDiskTest;

TEST_F(UnlinkedSegmentTest, WriteBeforeAScrubLosesNoEarlierWrite) {
  const auto open_store = [&] {
    return run_task(Store::open(*runtime_, *directory_, {kIdentity.cluster_id, 16 << 20})).value();
  };
  ASSERT_TRUE(run_task(format_store(*directory_, kIdentity)));
  std::unique_ptr<Store> store = open_store();
  std::vector<WriteRecord> records;
  const auto put_next_record = [&] {
    const std::uint64_t number = records.size() + 1;
    records.push_back(make_write(number, std::to_string(number), WriteState::kSaved, 2));
    return run_task(store->put_write(kShard, records.back(),
                                     SimulatedStore::make_blocks(records.back(), 20'000),
                                     WritePriority::kClient));
  };
  const auto has_first_blob = [&] {
    const auto blocks = run_task(store->read_blocks(kShard, records[0].id, 0, 2));
    return blocks && blocks->size() == 2;
  };
  while (records.size() < 20) ASSERT_TRUE(put_next_record());
  ASSERT_TRUE(run_task(store->flush_index()));  // The journal no longer restores these writes.
  const std::vector<std::string> names = run_task(directory_->list_names()).value();
  for (const std::string& name : names) {
    if (name.starts_with("segment-")) std::filesystem::remove(path_ / name);
  }
  ASSERT_TRUE(has_first_blob());

  // The first sync of the active segment fails the store, and its node then exits.
  while (records.size() < 100 && put_next_record()) {
  }
  std::ignore = run_task(store->close());
  store.reset();
  store = open_store();
  EXPECT_KNOWN_BUG("L13", has_first_blob());
}

}  // namespace
}  // namespace dodeca
