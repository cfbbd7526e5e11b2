#include "monitor/recovery/backup.h"

#include <gtest/gtest.h>

#include "support/simulator.h"

namespace dodeca {
namespace {

constexpr ClusterId kClusterId{7};

TEST(BackupTest, DetectsEveryFlippedBitEveryTruncationAndAnotherCluster) {
  const MonitorState state{.map = {.epoch = 5, .buckets = {{"bucket", {BucketId{3}}}}}};
  const std::string content = encode_backup(kClusterId, state);
  EXPECT_EQ(decode_backup({kClusterId}, content).value().state, state);
  EXPECT_TRUE(
      has_error_code(decode_backup({ClusterId{8}}, content), ErrorCode::kFailedPrecondition));
  for (std::size_t bit = 0; bit < 8 * content.size(); ++bit) {
    std::string damaged = content;
    damaged[bit / 8] ^= 1 << bit % 8;
    EXPECT_TRUE(has_error_code(decode_backup({kClusterId}, damaged), ErrorCode::kCorruption));
    EXPECT_FALSE(decode_backup({kClusterId}, content.substr(0, bit / 8)));
  }
}

TEST(BackupTest, OnlyTheAccessKeysNeedTheClusterSecret) {
  Simulator simulator(1);
  SimulatedProcess process(simulator, "command", make_host(1));
  MonitorState state{.map = {.epoch = 5, .header = {.placement_id = PlacementId{9}}}};
  state.map.access_keys["KEY"].secret = "secret-of-the-key";
  const std::string content = encrypt_backup(process, {kClusterId, "old"}, state);
  EXPECT_EQ(content.find("secret-of-the-key"), std::string::npos);
  EXPECT_EQ(decode_backup({kClusterId, "old"}, content).value().state, state);

  ClusterCredentials credentials{
      .cluster_id = kClusterId, .secret = "new", .alternate_secret = "old"};
  EXPECT_EQ(decode_backup(credentials, content).value().state, state);
  credentials.alternate_secret.clear();
  const Backup backup = decode_backup(credentials, content).value();
  EXPECT_TRUE(backup.lacks_access_keys);
  state.map.access_keys.clear();
  EXPECT_EQ(backup.state, state);
}

}  // namespace
}  // namespace dodeca
