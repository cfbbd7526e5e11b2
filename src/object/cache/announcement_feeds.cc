#include "object/cache/announcement_feeds.h"

#include <bit>
#include <boost/container/small_vector.hpp>

#include "common/rare_path.h"

namespace dodeca {
namespace {

// Between these bounds, the interval of the rounds is the time that the owners would take.
constexpr Duration kMinRoundInterval = 2ms;
constexpr Duration kMaxRoundInterval = 5ms;
// A round begins earlier if this many reads wait for it.
constexpr int kMaxReadsPerRound = 64;
// An announcement is recent for one to two periods, in which a write commits and sends its copy.
constexpr Duration kRecentPeriod = 15ms;
constexpr std::size_t kMaxWindowCapacity = 1 << 16;

// A mark has no bit for further voters, so their feeds never count.
constexpr bool contains_feed(std::uint64_t feed_mask, std::size_t index) {
  return index < 64 && (feed_mask >> index & 1) != 0;
}

}  // namespace

AnnouncementFeeds::SubscriberHandle AnnouncementFeeds::add_subscriber(std::function<void()> wake) {
  const std::lock_guard lock(mutex_);
  return subscribers_.insert(subscribers_.end(), {std::move(wake)});
}

void AnnouncementFeeds::remove_subscriber(SubscriberHandle subscriber) {
  const std::scoped_lock lock(wake_mutex_, mutex_);
  subscribers_.erase(subscriber);
}

CleanMark AnnouncementFeeds::make_clean_mark(const ClusterMap& map) {
  const std::lock_guard lock(mutex_);
  return {++time_, map.header.witness_epoch};
}

std::vector<FeedCursor> AnnouncementFeeds::list_cursors() {
  std::vector<FeedCursor> cursors;
  const std::lock_guard lock(mutex_);
  for (const Feed& feed : feeds_) {
    if (feed.window.get_end().process_id != 0) cursors.push_back(feed.window.get_end());
  }
  return cursors;
}

std::uint64_t AnnouncementFeeds::get_clean_feed_mask(KeyHash key_hash, const ReadMark& mark) const {
  std::uint64_t feed_mask = 0;
  for (std::size_t index = 0; index < feeds_.size() && contains_feed(UINT64_MAX, index); ++index) {
    for (const FeedCursor& cursor : mark.cursors) {
      if (feeds_[index].window.is_clean_since(cursor, key_hash)) feed_mask |= 1ULL << index;
    }
  }
  return feed_mask;
}

CleanMark AnnouncementFeeds::convert_mark(KeyHash key_hash, const ReadMark& mark) {
  const std::lock_guard lock(mutex_);
  const std::uint64_t feed_mask = get_clean_feed_mask(key_hash, mark);
  if (std::cmp_less(std::popcount(feed_mask), get_majority())) return {};
  // The indexes of the mask are those of the present voters.
  if (mark.witness_epoch > witness_epoch_) return {};
  return {++time_, mark.witness_epoch, feed_mask};
}

bool AnnouncementFeeds::is_recently_announced(KeyHash key_hash, TimePoint now) {
  const std::lock_guard lock(mutex_);
  advance_period(now);
  return get_announcement_time(key_hash) > period_start_times_[0];
}

void AnnouncementFeeds::advance_period(TimePoint now) {
  if (now < period_end_time_) return;
  const bool was_idle = now >= period_end_time_ + kRecentPeriod;
  period_start_times_ = {was_idle ? time_ : period_start_times_[1], time_};
  period_end_time_ = now + kRecentPeriod;
}

void AnnouncementFeeds::begin_read(Read& read) {
  const std::lock_guard lock(mutex_);
  read.start_time = ++time_;
}

AnnouncementFeeds::ReadState AnnouncementFeeds::check_read(Read& read,
                                                           SubscriberHandle subscriber) {
  const std::lock_guard lock(mutex_);
  if (!read.start_time) read.start_time = ++time_;
  const LogicalTime start_time = *read.start_time;
  CleanMark mark = read.mark;
  if (const ReadMark* copy_mark = read.copy_mark) {
    mark = {time_ + 1, copy_mark->witness_epoch, get_clean_feed_mask(read.key_hash, *copy_mark)};
  }
  if (get_announcement_time(read.key_hash) >= mark.time) return ReadState::kDirty;
  if (mark.witness_epoch != witness_epoch_) return ReadState::kNoFeeds;

  std::size_t answered_count = 0;
  std::size_t expected_count = 0;
  for (std::size_t index = 0; index < feeds_.size(); ++index) {
    const Feed& feed = feeds_[index];
    if (feed.start_time > mark.time || !contains_feed(mark.feed_mask, index)) continue;
    answered_count += feed.answered_time > start_time;
    expected_count += feed.answered_time > start_time || !feed.has_failed;
  }
  const std::size_t majority = get_majority();
  if (answered_count >= majority && confirmed_time_ > start_time) return ReadState::kConfirmed;
  if (expected_count < majority || is_suspended_) return ReadState::kNoFeeds;
  subscriber->earliest_start_time =
      std::min(subscriber->earliest_start_time.value_or(start_time), start_time);
  return ReadState::kPending;
}

void AnnouncementFeeds::report_timeout(const Read& read) {
  const std::lock_guard lock(mutex_);
  is_suspended_ |= confirmed_time_ < read.start_time;
}

std::optional<TimePoint> AnnouncementFeeds::request_round(TimePoint now) {
  const std::lock_guard lock(mutex_);
  ++request_count_;
  const TimePoint time = get_next_round_time();
  if (time <= now) return now;
  return request_count_ == 1 ? std::optional(time) : std::nullopt;
}

TimePoint AnnouncementFeeds::get_next_round_time() const {
  if (is_suspended_) return last_round_time_ + kMaxRoundInterval;
  if (request_count_ >= kMaxReadsPerRound) return last_round_time_;
  return last_round_time_ + round_interval_;
}

std::optional<AnnouncementFeeds::Round> AnnouncementFeeds::begin_round(const ClusterMap& map,
                                                                       TimePoint now) {
  const std::lock_guard lock(mutex_);
  if (request_count_ == 0 || now < get_next_round_time()) return std::nullopt;
  request_count_ = 0;
  last_round_time_ = now;
  advance_period(now);
  round_interval_ = std::clamp(get_mean_owner_latency(), kMinRoundInterval, kMaxRoundInterval);
  if (map.header.witness_epoch < witness_epoch_) return std::nullopt;
  if (map.header.witness_epoch > witness_epoch_ || feeds_.empty()) {
    witness_epoch_ = map.header.witness_epoch;
    feeds_.clear();
    for (const MonitorInfo& monitor : map.header.monitors) {
      if (!monitor.is_voter) continue;
      feeds_.push_back(
          {monitor.id, FeedWindow(std::min(announcement_times_.size(), kMaxWindowCapacity))});
    }
  }
  return Round{++time_, witness_epoch_};
}

FeedCursor AnnouncementFeeds::get_cursor(MonitorId monitor) {
  const std::lock_guard lock(mutex_);
  const Feed* feed = find_feed(monitor);
  return feed != nullptr ? feed->window.get_end() : FeedCursor{};
}

// The polls of several rounds and threads overlap, and their responses arrive in any order.
void AnnouncementFeeds::record_poll(const Round& round, MonitorId monitor,
                                    const PollFeedResponse* response) {
  const std::lock_guard lock(mutex_);
  Feed* feed = find_feed(monitor);
  if (feed == nullptr || round.witness_epoch != witness_epoch_) return;
  feed->has_failed = response == nullptr;
  if (response == nullptr) return;
  const LogicalTime now = ++time_;
  if (feed->window.is_discontinuous(*response)) {
    count_rare_path(response->cursor.process_id == feed->window.get_end().process_id
                        ? "feed restarts after a gap"
                        : "feed starts with a new process");
    feed->start_time = now;
    feed->answered_time = 0;
    feed->window.append_response(*response);  // Its backlog precedes every mark that it counts for.
  }
  for (const KeyHash key_hash : feed->window.append_response(*response)) {
    get_announcement_time(key_hash) = now;
  }
  feed->answered_time = std::max(feed->answered_time, round.start_time);
}

void AnnouncementFeeds::confirm_round(const Round& round) {
  const std::lock_guard lock(mutex_);
  if (round.witness_epoch != witness_epoch_) return;
  confirmed_time_ = std::max(confirmed_time_, round.start_time);
  is_suspended_ = false;
}

AnnouncementFeeds::Feed* AnnouncementFeeds::find_feed(MonitorId monitor) {
  const auto feed = std::ranges::find(feeds_, monitor, &Feed::monitor);
  return feed != feeds_.end() ? &*feed : nullptr;
}

void AnnouncementFeeds::wake_subscribers() {
  const std::lock_guard wake_lock(wake_mutex_);
  boost::container::small_vector<const Subscriber*, 16> due_subscribers;
  {
    const std::lock_guard lock(mutex_);
    for (Subscriber& subscriber : subscribers_) {
      if (subscriber.earliest_start_time.value_or(UINT64_MAX) > confirmed_time_) continue;
      subscriber.earliest_start_time.reset();
      due_subscribers.push_back(&subscriber);
    }
  }
  for (const Subscriber* subscriber : due_subscribers) subscriber->wake();
}

// Concurrent updates may lose a sample.
void AnnouncementFeeds::record_owner_latency(Duration latency) {
  const Duration mean = get_mean_owner_latency();
  mean_owner_latency_.store(mean + (latency - mean) / 32, std::memory_order_relaxed);
}

}  // namespace dodeca
