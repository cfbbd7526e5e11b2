#include "simulation/cluster/version_stack_checker.h"

#include <gtest/gtest.h>

namespace dodeca {
namespace {

TEST(VersionStackCheckerTest, AcceptsExactlyTheLinearizableHistories) {
  using enum StackAccess::Kind;
  const StackAccess add_first{kAdd, {1}, 1, 1, 2};
  const StackAccess add_second{kAdd, {2}, 2, 3, 4};
  const struct {
    const char* name;
    std::vector<StackAccess> later_accesses;
    bool is_linearizable;
  } cases[] = {
      {"stale read", {{kReadLatest, {}, 1, 5, 6}}, false},
      {"removal reveals a version", {{kRemove, {2}, 0, 5, 6}, {kReadLatest, {}, 1, 7, 8}}, true},
      {"removed version is read", {{kRemove, {2}, 0, 5, 6}, {kReadLatest, {}, 2, 7, 8}}, false},
      {"failed removal is undone",
       {{kRemove, {2}, 0, 5}, {kReadLatest, {}, 1, 6, 7}, {kReadLatest, {}, 2, 8, 9}},
       false},
      {"read of a version that is hidden throughout",
       {{kReadLatest, {}, 1, 5, 10}, {kAdd, {3}, 3, 6, 7}, {kRemove, {2}, 0, 8, 9}},
       false},
      {"conditional write below a concurrent one",
       {{kAdd, {3}, 3, 5, 8, 2}, {kAdd, {4}, 4, 6, 7}},
       true},
      {"conditional write above a concurrent one",
       {{kAdd, {4}, 4, 5, 8, 2}, {kAdd, {3}, 3, 6, 7}},
       false},
      {"later write has a lower id", {{kAdd, {4}, 4, 5, 6}, {kAdd, {3}, 3, 7, 8}}, false},
  };
  for (auto [name, history, is_linearizable] : cases) {
    history.insert(history.end(), {add_first, add_second});
    EXPECT_EQ(!find_invalid_stack_access(history), is_linearizable) << name;
  }
}

}  // namespace
}  // namespace dodeca
