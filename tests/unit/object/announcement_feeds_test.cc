#include "object/cache/announcement_feeds.h"

#include <gtest/gtest.h>

#include <random>

namespace dodeca {
namespace {

TEST(FeedWindowTest, AgreesWithAScanOfTheLatestAnnouncements) {
  constexpr std::uint64_t kCapacity = 16;
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test must be repeatable.
  std::vector<KeyHash> announcements(2000);
  for (KeyHash& key_hash : announcements) key_hash = random() % 64;
  FeedWindow window(kCapacity);
  window.append_response({.cursor = {1, 0}});
  for (std::uint64_t start = 0, end = 0; end + 20 < announcements.size();) {
    // An overlap, a continuation or a gap.
    const std::uint64_t first = end + 1 - std::min<std::uint64_t>(end, random() % 10);
    const std::uint64_t last = first + random() % 12;
    window.append_response(
        {.cursor = {1, first},
         .key_hashes = {announcements.begin() + first, announcements.begin() + last}});
    if (first > end) start = first;
    end = std::max(end, last);
    ASSERT_EQ(window.get_end().position, end);
    for (std::uint64_t position = end - std::min(end, kCapacity + 2); position <= end; ++position) {
      const KeyHash key_hash = random() % 64;
      const bool is_expected_clean =
          position >= start && end - position <= kCapacity &&
          std::count(announcements.begin() + position, announcements.begin() + end, key_hash) == 0;
      ASSERT_EQ(window.is_clean_since({1, position}, key_hash), is_expected_clean) << position;
      ASSERT_FALSE(window.is_clean_since({2, position}, key_hash));
    }
  }
}

// Monitor i has the process id i. The version of kKeyHash was marked at position 0 of each.
class ConvertedMarkTest : public testing::Test {
 protected:
  using enum AnnouncementFeeds::ReadState;
  static constexpr KeyHash kKeyHash = 7;

  ConvertedMarkTest() {
    for (const std::uint32_t id : {1, 2, 3}) map_.header.monitors.push_back({MonitorId(id)});
    run_round({{1, {}}, {2, {}}, {3, {}}});
  }

  // Only the monitors of `announcements` answer.
  void run_round(const std::map<std::uint32_t, std::vector<KeyHash>>& announcements) {
    feeds_.request_round(now_ += 1s);
    const AnnouncementFeeds::Round round = feeds_.begin_round(map_, now_).value();
    for (const auto& [id, key_hashes] : announcements) {
      const PollFeedResponse response{.cursor = {id, feeds_.get_cursor(MonitorId(id)).position},
                                      .key_hashes = key_hashes};
      feeds_.record_poll(round, MonitorId(id), &response);
    }
    feeds_.confirm_round(round);
  }
  AnnouncementFeeds::ReadState run_read(CleanMark mark, std::uint32_t first, std::uint32_t second) {
    AnnouncementFeeds::Read read{kKeyHash, mark};
    feeds_.begin_read(read);
    run_round({{first, {}}, {second, {}}});
    return feeds_.check_read(read, subscriber_);
  }

  ClusterMap map_;
  TimePoint now_;
  AnnouncementFeeds feeds_{64};
  const AnnouncementFeeds::SubscriberHandle subscriber_ = feeds_.add_subscriber([] {});
  const ReadMark mark_{.cursors = {{1, 0}, {2, 0}, {3, 0}}};
};

// Monitor 3 may complete the quorum of the announcement at any time.
TEST_F(ConvertedMarkTest, FeedWithAnEarlierAnnouncementNeverCounts) {
  run_round({{2, {kKeyHash}}});
  const CleanMark mark = feeds_.convert_mark(kKeyHash, mark_);
  EXPECT_EQ(run_read(mark, 1, 3), kConfirmed);
  EXPECT_NE(run_read(mark, 1, 2), kConfirmed);
}

TEST_F(ConvertedMarkTest, LaterAnnouncementMakesItDirty) {
  const CleanMark mark = feeds_.convert_mark(kKeyHash, mark_);
  run_round({{2, {kKeyHash}}});
  EXPECT_EQ(run_read(mark, 1, 3), kDirty);
}

TEST_F(ConvertedMarkTest, MinorityOfCleanFeedsGivesNoMark) {
  run_round({{1, {kKeyHash}}, {2, {kKeyHash}}});
  EXPECT_EQ(feeds_.convert_mark(kKeyHash, mark_).time, 0);
}

}  // namespace
}  // namespace dodeca
