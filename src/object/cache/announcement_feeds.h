#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <mutex>

#include "object/cache/feed_window.h"
#include "protocol/copy_protocol.h"

namespace dodeca {

// Orders the events of one AnnouncementFeeds. It is a counter, so no rule depends on a clock.
using LogicalTime = std::uint64_t;

// Taken before a validation at the owners. If they find the cached version and no staged write,
// every later version of the key is announced after `time`, to the voters of `witness_epoch`.
struct CleanMark {
  LogicalTime time = 0;  // 0 if the version is not known to be clean.
  Epoch witness_epoch = 0;
  std::uint64_t feed_mask = UINT64_MAX;  // By index, the voters for which that is known.
};

// What the threads of one gateway have learned from the monitors' announcements of writes, and when
// one of them polls next. It does no I/O: see object/cache/witness_validator.h. Thread-safe.
class AnnouncementFeeds {
 public:
  // A round that has not ended after this time is repeated.
  static constexpr Duration kHedgeDelay = 5ms;

  // A thread whose reads wait for a round.
  struct Subscriber {
    std::function<void()> wake;  // Runs on any thread, and must not call the feeds.
    std::optional<LogicalTime> earliest_start_time;  // Of its reads that wait.
  };
  using SubscriberHandle = std::list<Subscriber>::iterator;

  struct Read {
    KeyHash key_hash = 0;
    CleanMark mark;
    const ReadMark* copy_mark = nullptr;    // If set, it replaces `mark`.
    std::optional<LogicalTime> start_time;  // Set by begin_read or the first check_read.
  };
  enum class ReadState : std::uint8_t {
    kConfirmed,  // No version above the cached one was committed before the read began.
    kPending,    // A round that begins after the read can confirm it.
    kDirty,      // The key may have been written since the mark.
    kNoFeeds,    // Too few feeds are older than the mark, or the last rounds have failed.
  };

  // One poll of every voter, and one seal check.
  struct Round {
    LogicalTime start_time = 0;
    Epoch witness_epoch = 0;
  };

  // Keys that share one of the `slot_count` slots make each other dirty.
  explicit AnnouncementFeeds(std::size_t slot_count) : announcement_times_(slot_count) {}

  SubscriberHandle add_subscriber(std::function<void()> wake);
  void remove_subscriber(SubscriberHandle subscriber);

  CleanMark make_clean_mark(const ClusterMap& map);
  // Returns the ends of the feeds, for a ReadMark.
  std::vector<FeedCursor> list_cursors();
  // Advances the cursors of `mark` for which the feeds are clean. The result is no mark unless
  // those are a majority.
  CleanMark convert_mark(KeyHash key_hash, const ReadMark& mark);
  // A hint that a write of the key is running.
  bool is_recently_announced(KeyHash key_hash, TimePoint now);

  void begin_read(Read& read);
  // After kPending, `subscriber` is woken when the result may have changed.
  ReadState check_read(Read& read, SubscriberHandle subscriber);
  // Makes reads stop waiting until a round succeeds, unless one has since `read` began.
  void report_timeout(const Read& read);

  // Returns when the caller must call begin_round, or nothing if another caller will.
  std::optional<TimePoint> request_round(TimePoint now);
  // Returns nothing if another thread has begun the round, or has used a map with later voters.
  std::optional<Round> begin_round(const ClusterMap& map, TimePoint now);
  FeedCursor get_cursor(MonitorId monitor);
  // `response` is null after an error.
  void record_poll(const Round& round, MonitorId monitor, const PollFeedResponse* response);
  // Requires: a quorum has confirmed the map of `round`, and its seal check has passed.
  void confirm_round(const Round& round);
  // Call after record_poll and confirm_round.
  void wake_subscribers();

  // Counts the caller as a running validation for the lifetime of the result.
  std::shared_ptr<const int> acquire_validation_token() const { return validation_token_; }
  int count_running_validations() const { return validation_token_.use_count() - 1; }
  // Of the validations at the owners.
  void record_owner_latency(Duration latency);
  Duration get_mean_owner_latency() const {
    return mean_owner_latency_.load(std::memory_order_relaxed);
  }

 private:
  struct Feed {
    MonitorId monitor{};
    FeedWindow window;
    LogicalTime start_time = UINT64_MAX;  // It lacks no announcement that was received later.
    LogicalTime answered_time = 0;        // The start of the latest round that it has answered.
    bool has_failed = false;
  };

  // These require that mutex_ is held.
  Feed* find_feed(MonitorId monitor);
  LogicalTime& get_announcement_time(KeyHash key_hash) {
    return announcement_times_[key_hash % announcement_times_.size()];
  }
  std::uint64_t get_clean_feed_mask(KeyHash key_hash, const ReadMark& mark) const;
  std::size_t get_majority() const { return feeds_.size() / 2 + 1; }
  void advance_period(TimePoint now);
  TimePoint get_next_round_time() const;

  const std::shared_ptr<const int> validation_token_ = std::make_shared<int>();
  std::atomic<Duration> mean_owner_latency_{};
  // Keeps the subscribers alive during their wake-ups, whose system calls must not hold mutex_.
  std::mutex wake_mutex_;

  std::mutex mutex_;  // Guards the members below.
  LogicalTime time_ = 0;
  std::vector<LogicalTime> announcement_times_;  // When the last one of each slot arrived.
  Epoch witness_epoch_ = 0;
  std::vector<Feed> feeds_;         // One per voter of witness_epoch_.
  LogicalTime confirmed_time_ = 0;  // The start of the latest confirmed round.
  bool is_suspended_ = false;
  std::list<Subscriber> subscribers_;

  TimePoint last_round_time_;
  Duration round_interval_{};
  int request_count_ = 0;  // Since last_round_time_.

  // The starts of the previous and the present period of the recent announcements.
  std::array<LogicalTime, 2> period_start_times_{};
  TimePoint period_end_time_;
};

}  // namespace dodeca
