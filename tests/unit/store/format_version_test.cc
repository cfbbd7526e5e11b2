#include "simulated_store.h"
#include "store/log/log_format.h"

namespace dodeca {
namespace {

using FormatVersionTest = StoreTest;

TEST_F(FormatVersionTest, RaisedVersionSurvivesAPowerLossAndExcludesOlderReaders) {
  EXPECT_EQ(store->get_format_version(), kFeatureVersion2);
  ASSERT_TRUE(run_task(store->raise_format_version(kFeatureVersion4)));
  EXPECT_TRUE(store->check_disk());
  ASSERT_TRUE(restart_store(CrashMode::kPowerLoss));
  EXPECT_EQ(store->get_format_version(), kFeatureVersion4);
  const Buffer header = disk.read_file(store::kIdentityFileName);
  EXPECT_TRUE(has_error_code(store::decode_file_header(header.get_view(), kFeatureVersion3),
                             ErrorCode::kFailedPrecondition));
}

TEST_F(FormatVersionTest, StoreOfFormat1IsMarkedBeforeItsFirstWrite) {
  crash_process(CrashMode::kKill);
  ASSERT_TRUE(run_task(replace_file(*directory, store::kIdentityFileName,
                                    {store::encode_file_header({kIdentity}, kFeatureVersion1)})));
  ASSERT_TRUE(open_store());
  EXPECT_EQ(store::get_file_header_version(disk.read_file(store::kIdentityFileName).get_view()),
            kFeatureVersion2);
}

TEST_F(FormatVersionTest, FullFileSystemKeepsTheVersionUntilARepetitionSucceeds) {
  disk.get_options().capacity_bytes = disk.get_used_bytes();
  EXPECT_FALSE(run_task(store->raise_format_version(kFeatureVersion4)));
  EXPECT_EQ(store->get_format_version(), kFeatureVersion2);
  EXPECT_TRUE(store->check_disk());
  disk.get_options().capacity_bytes = 1 << 30;
  ASSERT_TRUE(run_task(store->raise_format_version(kFeatureVersion4)));
  EXPECT_EQ(store->get_format_version(), kFeatureVersion4);
}

}  // namespace
}  // namespace dodeca
