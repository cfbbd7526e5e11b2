#include "common/eviction_list.h"

#include <gtest/gtest.h>

namespace dodeca {
namespace {

std::vector<int> take_keys(LruMap<int, int>& map) {
  std::vector<int> keys;
  while (!map.is_empty()) map.erase_value(keys.emplace_back(map.get_oldest().key));
  return keys;
}

TEST(LruMapTest, EvictsTheLeastRecentlyUsedValuesBeyondTheWeight) {
  LruMap<int, int> map(4);
  for (const int key : {1, 2, 3, 4}) map.put_value(key) = 10 * key;
  EXPECT_EQ(*map.use_value(1), 10);
  EXPECT_EQ(*map.find_value(2), 20);
  EXPECT_EQ(map.put_value(3), 30);
  map.put_value(5, 2);
  EXPECT_EQ(map.use_value(2), nullptr);
  EXPECT_EQ(take_keys(map), (std::vector{1, 3, 5}));
}

TEST(LruMapTest, KeepsAnOversizedValueUntilTheNextOne) {
  LruMap<int, int> map(4);
  map.put_value(1);
  map.put_value(2, 5) = 20;
  EXPECT_EQ(map.find_value(1), nullptr);
  for (const int key : {3, 4, 5}) map.put_value(key);
  map.erase_keys_if([](int key) { return key == 4; });
  EXPECT_EQ(take_keys(map), (std::vector{3, 5}));
}

}  // namespace
}  // namespace dodeca
