#pragma once

#include <map>
#include <mutex>

#include "runtime/runtime.h"
#include "s3/authorization/principal.h"
#include "s3/reporting/access_log.h"
#include "s3/request/s3_error.h"

namespace dodeca::s3 {

// Holds each user to its rates, with a burst of one second. The threads of a gateway share one.
class RateLimiter {
 public:
  // Returns when the request may begin, or SlowDown if the user's earlier ones are too far behind.
  S3Result<TimePoint> reserve_request(const Principal& principal, TimePoint now);
  // Waits for that time, or marks `record` as refused by a rate.
  Task<S3Status> wait_for_request(const Principal& principal, AccessRecord& record,
                                  HttpExchange& exchange);
  // Returns when the bytes may pass. Requires: bytes_per_second > 0.
  TimePoint reserve_bytes(const std::string& user, std::uint64_t bytes_per_second,
                          std::uint64_t size, TimePoint now);

 private:
  // The times by which the rates will have covered everything that was reserved.
  struct Schedule {
    TimePoint request_time = TimePoint::min();
    TimePoint byte_time = TimePoint::min();
  };

  Schedule& get_schedule(const std::string& user, TimePoint now);

  std::mutex mutex_;
  std::map<std::string, Schedule> schedules_;  // By user.
};

// Paces the bytes of one request. It does nothing for a user without a byte rate.
class BytePacer {
 public:
  // The references must outlive it, except `principal`.
  BytePacer(Runtime& runtime, RateLimiter& limiter, const Principal& principal,
            HttpExchange& exchange)
      : runtime_(runtime),
        limiter_(limiter),
        exchange_(exchange),
        bytes_per_second_(principal.bytes_per_second),
        user_(is_active() ? principal.user : "") {}

  bool is_active() const { return bytes_per_second_ > 0; }
  // Requires: is_active().
  Task<> pace_bytes(std::uint64_t size) const;
  // Waits for the body of `response`, and makes its stream wait. Requires: is_active().
  Task<> pace_response(HttpResponse& response) const;

 private:
  Runtime& runtime_;
  RateLimiter& limiter_;
  HttpExchange& exchange_;
  std::uint64_t bytes_per_second_;
  std::string user_;
};

// Waits until `time`. Like a wait for the client, that is no part of the request's latency, which
// would otherwise slow the background work and shed the requests of other users.
Task<> wait_for_turn(Runtime& runtime, HttpExchange& exchange, TimePoint time);

}  // namespace dodeca::s3
