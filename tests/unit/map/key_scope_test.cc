#include "map/key_scope.h"

#include <gtest/gtest.h>

namespace dodeca {
namespace {

TEST(KeyScopeTest, PrefixHasAtMost255Bytes) {
  EXPECT_TRUE(validate_key_scope({.prefix = std::string(255, 'a')}));
  EXPECT_FALSE(validate_key_scope({.prefix = std::string(256, 'a')}));
}

}  // namespace
}  // namespace dodeca
