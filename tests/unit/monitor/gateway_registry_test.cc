#include "monitor/leader/gateway_registry.h"

#include <gtest/gtest.h>

namespace dodeca {
namespace {

constexpr TimePoint kStartTime{};
constexpr TimePoint kExpiryTime = kStartTime + GatewayRegistry::kRetention;

TEST(GatewayRegistryTest, ListsTheLastVersionUntilItExpires) {
  GatewayRegistry registry;
  registry.record_report({"gw1", "0.1.0"}, kStartTime);
  registry.record_report({"gw2", "0.1.0"}, kStartTime);
  registry.record_report({"gw2", "0.2.0"}, kStartTime + 1s);
  EXPECT_EQ(registry.list_gateways(kStartTime + 1s).size(), 2);
  const std::vector<GatewayStatus> gateways = registry.list_gateways(kExpiryTime);
  ASSERT_EQ(gateways.size(), 1);
  EXPECT_EQ(gateways.front().name, "gw2");
  EXPECT_EQ(gateways.front().version, "0.2.0");
}

TEST(GatewayRegistryTest, ListsEachSecretOfGatewaysWithOneName) {
  GatewayRegistry registry;
  registry.record_report({"clone", "0.3.0", "old"}, kStartTime);
  for (const Duration offset : {1s, 2s}) {
    registry.record_report({"clone", "0.3.0", "old"}, kStartTime + offset);
    registry.record_report({"clone", "0.3.0", "new"}, kStartTime + offset + 1ms);
  }
  EXPECT_EQ(registry.list_gateways(kStartTime + 3s).size(), 2);
  registry.record_report({"clone", "0.3.0", "new"}, kStartTime + 6s);
  const std::vector<GatewayStatus> gateways = registry.list_gateways(kStartTime + 6s);
  ASSERT_EQ(gateways.size(), 1);
  EXPECT_EQ(gateways.front().secret_fingerprint, "new");
}

TEST(GatewayRegistryTest, BoundsItsMemory) {
  GatewayRegistry registry;
  registry.record_report({std::string(GatewayRegistry::kMaxFieldSize + 1, 'x'), ""}, kStartTime);
  EXPECT_TRUE(registry.list_gateways(kStartTime).empty());
  for (std::size_t index = 0; index <= GatewayRegistry::kMaxGatewayCount; ++index) {
    registry.record_report({std::to_string(index), "0.1.0"}, kStartTime);
  }
  EXPECT_EQ(registry.list_gateways(kStartTime).size(), GatewayRegistry::kMaxGatewayCount);
  registry.record_report({"later", "0.1.0"}, kExpiryTime);
  EXPECT_EQ(registry.list_gateways(kExpiryTime).size(), 1);
}

}  // namespace
}  // namespace dodeca
