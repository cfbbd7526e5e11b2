#include "record/version_history.h"
#include "record/withdrawal.h"
#include "simulated_store.h"

namespace dodeca {
namespace {

using WithdrawnVersionTest = StoreTest;

// Release 0.4.0 has logged withdrawals of live versions, which a compaction moves behind them.
TEST_F(WithdrawnVersionTest, CommitReplacesTheWithdrawalOfItsWrite) {
  std::array records = {make_write(1, "key", WriteState::kSaved),
                        make_write(2, "key", WriteState::kSaved)};
  for (WriteRecord& record : records)
    record.version->extension = VersionExtension{get_history_id(*record.version)};
  ASSERT_TRUE(put_write(make_withdrawal(make_write(1, "key", WriteState::kStaged))));
  ASSERT_TRUE(put_write(records[0], /*block_size=*/0));
  ASSERT_TRUE(put_write(records[1]));
  EXPECT_TRUE(has_write(records[0]));
  ASSERT_TRUE(restart_without_index());
  EXPECT_TRUE(has_write(records[0]));
  EXPECT_EQ(store->find_shard(kShard.group)->write_count, 2);
}

}  // namespace
}  // namespace dodeca
