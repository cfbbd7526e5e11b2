#include "monitor/monitor_identity.h"

#include <gtest/gtest.h>

#include "cluster/checksummed_record.h"
#include "support/simulated_disk.h"

namespace dodeca {
namespace {

constexpr MonitorIdentity kIdentity{ClusterId{7}, MonitorId{1}};

Task<> claim_directory(Directory& directory) {
  std::ignore = co_await claim_monitor_directory(directory, kIdentity);
}

TEST(MonitorIdentityTest, ClaimIsDurableAfterKillOfPreviousClaim) {
  Simulator simulator(1);
  SimulatedDisk disk(simulator);
  disk.get_options().latency = {1ms, 2ms};
  const std::vector<std::string> expected_names = {"monitor-identity"};

  SimulatedProcess first(simulator, "first", make_host(1));
  first.spawn(claim_directory(first.adopt_object(disk.open_directory(first))));
  simulator.run_until([&] { return disk.list_file_names() == expected_names; }, 1s);
  ASSERT_EQ(disk.get_counters().directory_sync_count, 0);
  first.crash(CrashMode::kKill);

  SimulatedProcess second(simulator, "second", make_host(2));
  Directory& directory = second.adopt_object(disk.open_directory(second));
  ASSERT_TRUE(simulator.run_task(second, claim_monitor_directory(directory, kIdentity)));
  second.crash(CrashMode::kPowerLoss);
  disk.lose_power(1);
  EXPECT_EQ(disk.list_file_names(), expected_names);
}

TEST(MonitorIdentityTest, RefusesAnUnknownFormatVersion) {
  Simulator simulator(1);
  SimulatedDisk disk(simulator);
  SimulatedProcess process(simulator, "monitor", make_host(1));
  Directory& directory = process.adopt_object(disk.open_directory(process));
  const Buffer content(encode_record_file({"DODEMNID", kLatestFeatureVersion + 1}, kIdentity));
  ASSERT_TRUE(simulator.run_task(process, replace_file(directory, "monitor-identity", {content})));
  const Status status = simulator.run_task(process, claim_monitor_directory(directory, kIdentity));
  ASSERT_TRUE(has_error_code(status, ErrorCode::kFailedPrecondition));
  EXPECT_EQ(status.error().message,
            fmt::format("file=monitor-identity: format_version={} is not the supported {}",
                        kLatestFeatureVersion + 1, kLatestFeatureVersion));
}

}  // namespace
}  // namespace dodeca
