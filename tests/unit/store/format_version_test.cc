#include "simulated_store.h"
#include "store/log/log_format.h"

namespace dodeca {
namespace {

using FormatVersionTest = StoreTest;

TEST_F(FormatVersionTest, RaisedVersionSurvivesAPowerLossAndExcludesVersion1Readers) {
  EXPECT_EQ(store->get_format_version(), kFeatureVersion1);
  ASSERT_TRUE(run_task(store->raise_format_version(kFeatureVersion2)));
  EXPECT_TRUE(store->check_disk());
  ASSERT_TRUE(restart_store(CrashMode::kPowerLoss));
  EXPECT_EQ(store->get_format_version(), kFeatureVersion2);
  const Buffer header = disk.read_file(store::kIdentityFileName);
  EXPECT_TRUE(has_error_code(store::decode_file_header(header.get_view(), kFeatureVersion1),
                             ErrorCode::kFailedPrecondition));
}

TEST_F(FormatVersionTest, FullFileSystemKeepsTheVersionUntilARepetitionSucceeds) {
  disk.get_options().capacity_bytes = disk.get_used_bytes();
  EXPECT_FALSE(run_task(store->raise_format_version(kFeatureVersion2)));
  EXPECT_EQ(store->get_format_version(), kFeatureVersion1);
  EXPECT_TRUE(store->check_disk());
  disk.get_options().capacity_bytes = 1 << 30;
  ASSERT_TRUE(run_task(store->raise_format_version(kFeatureVersion2)));
  EXPECT_EQ(store->get_format_version(), kFeatureVersion2);
}

}  // namespace
}  // namespace dodeca
