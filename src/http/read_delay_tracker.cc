#include "http/read_delay_tracker.h"

#include <algorithm>

namespace dodeca {
namespace {

// Above the interval at which an idle gateway polls, which is that of its PauseDetector.
constexpr Duration kMinStallDuration = 300ms;

}  // namespace

void ReadDelayTracker::observe_read(TimePoint min_input_time) {
  const TimePoint now = runtime_.get_time();
  const TimePoint unread_time = std::max(min_input_time, std::exchange(socket_read_time_, now));
  if (std::exchange(min_input_time_, min_input_time) != min_input_time) {
    backlog_start_time_ = unread_time;
    is_backlog_stalled_ = false;
  }
  if (now - unread_time < kMinStallDuration) return;
  is_backlog_stalled_ = true;
  // The read reopens the receive window, so further bytes hide this age afterwards.
  const Duration age = stream_.get_input_age();
  if (age <= blocked_duration_) return;
  blocked_start_time_ = now - age;
  blocked_duration_ = age;
}

void ReadDelayTracker::begin_request(bool has_input) {
  if (!has_input || !min_arrival_time_) blocked_duration_ = {};
}

void ReadDelayTracker::finish_read() {
  stream_read_time_ = runtime_.get_time();
  min_arrival_time_ = is_backlog_stalled_ ? std::optional(backlog_start_time_) : std::nullopt;
}

Duration ReadDelayTracker::get_input_age() const {
  return std::max(stream_.get_input_age(), runtime_.get_time() - stream_read_time_);
}

Duration ReadDelayTracker::get_max_read_delay(bool has_input) const {
  if (blocked_duration_ == 0s && !min_arrival_time_) return {};
  const TimePoint arrival_time = runtime_.get_time() - get_input_age();
  const Duration delay =
      std::clamp<Duration>(arrival_time - blocked_start_time_, 0s, blocked_duration_);
  if (!min_arrival_time_) return delay;
  const bool is_followed = has_input || stream_.has_unread_input();
  return is_followed ? std::max(delay, arrival_time - *min_arrival_time_) : delay;
}

}  // namespace dodeca
