// The simulated disk aborts if the log's apply reads an index page that no step has loaded.

#include "record/version_history.h"
#include "simulated_store.h"

namespace dodeca {
namespace {

using VersionPrefetchTest = StoreTest;

TEST_F(VersionPrefetchTest, RepeatedStageOfANoncurrentVersionReadsNoIndexPageOnTheEventLoop) {
  for (const std::uint64_t number : {1, 2}) {
    WriteRecord record = make_write(number, "key", WriteState::kSaved);
    record.version->extension = VersionExtension{get_history_id(*record.version)};
    ASSERT_TRUE(put_write(record));
  }
  ASSERT_TRUE(run_task(store->flush_index()));
  options.index_cache_bytes = 1;  // A start reads an index that fits in the cache.
  ASSERT_TRUE(restart_store());
  disk.get_options().index_miss_probability = 1;
  EXPECT_TRUE(put_write(make_write(1, "key", WriteState::kStaged)));
}

}  // namespace
}  // namespace dodeca
