#include "record/register_key.h"
#include "simulated_store.h"

namespace dodeca {
namespace {

using RegisterScanTest = StoreTest;

TEST_F(RegisterScanTest, ScanOfUploadsVisitsNoRegister) {
  constexpr std::uint64_t kRegisterCount = 2000;
  std::vector<WriteRecord> records;
  for (std::uint64_t number = 1; number <= kRegisterCount + 1; ++number) {
    WriteRecord& record =
        records.emplace_back(make_write(number, std::to_string(number), WriteState::kCommitted, 0));
    const Register name = number % 2 == 0 ? Register::kPromise : Register::kAcceptance;
    record.key = number <= kRegisterCount ? make_register_key(record.key, name)
                                          : make_upload_key(record.key, {{1, 1}, 1});
    ASSERT_TRUE(put_write(record));
  }
  ASSERT_TRUE(run_task(store->flush_index()));
  ASSERT_TRUE(restart_store());

  std::vector<std::string> names;
  ASSERT_TRUE(store->scan_version_summaries(kBucket, KeyKind::kUpload, "",
                                            [&](GroupId /*group*/, VersionSummary&& version) {
                                              names.push_back(std::move(version.index_name));
                                              return true;
                                            }));
  EXPECT_EQ(names, std::vector{make_index_name(records.back().key)});
  for (const WriteRecord& record : records)
    EXPECT_EQ(store->find_key_state(kShard, record.key).value().highest_tag, record.version->tag);
  ASSERT_TRUE(run_task(store->drop_bucket(kBucket)));
  EXPECT_EQ(store->find_shard(kShard.group)->write_count, 0);
}

}  // namespace
}  // namespace dodeca
