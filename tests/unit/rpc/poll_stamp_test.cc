#include "rpc/poll_stamp.h"

#include <gtest/gtest.h>

#include "support/simulator.h"

namespace dodeca {
namespace {

// A server whose clock differs from that of its client.
struct StampExchange {
  // Sends one reply per poll, which the client reads after `min_delay` and up to 1 ms more.
  void run_replies(int count, Duration min_delay = {}) {
    for (int index = 0; index < count; ++index) {
      server_time = schedule.get_next_poll_time(server_time) + 1us * random.draw_below(2500);
      clock_offset += drift_per_reply;
      client_time = server_time + clock_offset + min_delay + 1us * random.draw_below(1000);
      estimator.record_stamp(encode_poll_stamp(schedule, server_time), client_time);
    }
  }
  // Returns by how much the estimated polls are late.
  Duration get_error() const {
    const TimePoint poll_time = schedule.get_next_poll_time(server_time) + clock_offset;
    const PollSchedule estimate = estimator.get_schedule(client_time);
    EXPECT_EQ(estimate.interval, schedule.interval);
    return estimate.round_to_poll_time(poll_time) - poll_time;
  }

  Random random{1};
  PollSchedule schedule{TimePoint(7777us), 12ms};
  Duration clock_offset = 1234567891us;
  Duration drift_per_reply{};
  TimePoint server_time{1h};
  TimePoint client_time;
  PollScheduleEstimator estimator;
};

TEST(PollStampTest, LearnsEachIntervalDespiteDriftAndDelays) {
  for (const Duration drift_per_reply : {-5us, 0us, 5us}) {
    StampExchange exchange{.drift_per_reply = drift_per_reply};
    for (const Duration interval : {12ms, 3ms, 6ms}) {
      exchange.schedule.interval = interval;
      exchange.run_replies(1000);
      EXPECT_LT(std::chrono::abs(exchange.get_error()), 500us);
    }
  }
}

TEST(PollStampTest, StalledReadBarelyMovesTheEstimate) {
  StampExchange exchange;
  exchange.run_replies(100);
  const Duration error = exchange.get_error();
  exchange.run_replies(1, 31ms);
  EXPECT_LE(std::chrono::abs(exchange.get_error() - error), 100us);
}

TEST(PollStampTest, ScheduleExpiresWithoutStamps) {
  StampExchange exchange;
  exchange.run_replies(1);
  exchange.estimator.record_stamp(MethodId{}, exchange.client_time + 90ms);
  EXPECT_TRUE(exchange.estimator.get_schedule(exchange.client_time + 90ms).is_periodic());
  EXPECT_FALSE(exchange.estimator.get_schedule(exchange.client_time + 110ms).is_periodic());
}

}  // namespace
}  // namespace dodeca
