#include "monitor/recovery/backup.h"

#include <gtest/gtest.h>

namespace dodeca {
namespace {

constexpr ClusterId kClusterId{7};

TEST(BackupTest, DetectsEveryFlippedBitEveryTruncationAndAnotherCluster) {
  const MonitorState state{.map = {.epoch = 5, .buckets = {{"bucket", {BucketId{3}}}}}};
  const std::string content = encode_backup(kClusterId, state);
  EXPECT_EQ(decode_backup(kClusterId, content).value(), state);
  EXPECT_TRUE(has_error_code(decode_backup(ClusterId{8}, content), ErrorCode::kFailedPrecondition));
  for (std::size_t bit = 0; bit < 8 * content.size(); ++bit) {
    std::string damaged = content;
    damaged[bit / 8] ^= 1 << bit % 8;
    EXPECT_TRUE(has_error_code(decode_backup(kClusterId, damaged), ErrorCode::kCorruption));
    EXPECT_FALSE(decode_backup(kClusterId, content.substr(0, bit / 8)));
  }
}

}  // namespace
}  // namespace dodeca
