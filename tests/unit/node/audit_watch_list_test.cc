#include "node/services/audit_watch_list.h"

#include <gtest/gtest.h>

#include <set>

namespace dodeca {
namespace {

class AuditWatchListTest : public testing::Test {
 protected:
  AuditWatchListTest() { audit_page(std::nullopt, kCursor); }

  void observe_write(const std::string& name, std::uint64_t timestamp_us) {
    watches_.observe_write(
        GroupId{}, {.id = {timestamp_us}, .key = {BucketId{7}, name}, .version = Version()});
  }
  AuditResponse audit_page(std::optional<WriteId> cursor, std::optional<WriteId> next_cursor) {
    AuditResponse response{.next_cursor = next_cursor};
    watches_.finish_page(watches_.begin_page(GroupId{}, cursor, TimePoint()), response);
    return response;
  }
  static std::set<std::string> list_names(const AuditResponse& response) {
    std::set<std::string> names;
    for (const AuditedRecord& entry : response.object_records) names.insert(entry.record.key.name);
    return names;
  }

  static constexpr WriteId kCursor{100};
  AuditWatchList watches_;
};

TEST_F(AuditWatchListTest, RepeatedPageHasTheKeysOfAFailedAndOfALostResponse) {
  observe_write("a", 1);
  watches_.begin_page(GroupId{}, kCursor, TimePoint());
  observe_write("b", 2);
  EXPECT_EQ(list_names(audit_page(kCursor, WriteId{150})), (std::set<std::string>{"a", "b"}));
  observe_write("c", 3);
  EXPECT_EQ(list_names(audit_page(kCursor, WriteId{200})), (std::set<std::string>{"a", "b", "c"}));
  EXPECT_TRUE(audit_page(WriteId{200}, std::nullopt).object_records.empty());
}

TEST_F(AuditWatchListTest, ScanContinuesAtTheWritesBeyondTheLimitOfKeys) {
  constexpr std::uint64_t kWriteCount = 5000;
  for (std::uint64_t index = 0; index < kWriteCount; ++index)
    observe_write(std::to_string(index), 1000 + index);
  observe_write("long upload", 1);
  const AuditResponse response = audit_page(kCursor, std::nullopt);
  const std::set<std::string> names = list_names(response);
  EXPECT_TRUE(names.contains("long upload"));
  for (std::uint64_t index = 0; index < kWriteCount; ++index) {
    ASSERT_TRUE(names.contains(std::to_string(index)) ||
                (response.next_cursor && WriteId{1000 + index} >= response.next_cursor))
        << index;
  }
}

}  // namespace
}  // namespace dodeca
