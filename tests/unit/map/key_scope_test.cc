#include "map/key_scope.h"

#include <gtest/gtest.h>

namespace dodeca {
namespace {

TEST(KeyScopeTest, NewLimitsNeedFeatureVersion2) {
  ClusterMap map;
  for (const FeatureVersion version : {kFeatureVersion1, kFeatureVersion2}) {
    map.header.feature_version = version;
    EXPECT_TRUE(validate_key_scope(map, {.is_read_only = true}));
    EXPECT_EQ(validate_key_scope(map, {.prefix = "a"}).has_value(), version == kFeatureVersion2);
    EXPECT_EQ(validate_key_scope(map, {.is_append_only = true}).has_value(),
              version == kFeatureVersion2);
    EXPECT_FALSE(validate_key_scope(map, {.prefix = std::string(256, 'a')}));
  }
}

}  // namespace
}  // namespace dodeca
