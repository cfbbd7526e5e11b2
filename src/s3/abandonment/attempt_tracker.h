#pragma once

#include "http/http_message.h"
#include "s3/backend.h"

namespace dodeca::s3 {

// Detects that the client has repeated a write. The monitors' answer is valid for a short time, and
// the response to a retry is delayed for longer. So no check of an earlier attempt succeeds after
// the client has that response.
class AttemptTracker {
 public:
  AttemptTracker(Runtime& runtime, Backend& backend) : runtime_(runtime), backend_(backend) {}

  // Call for a write, after its authentication. `start_time` is when its handler began.
  void parse_attempt(const HttpRequest& request, std::string_view access_key_id,
                     TimePoint start_time);
  bool has_attempt() const { return query_.attempt.number > 0; }
  bool is_retry() const { return query_.attempt.is_retry(); }
  // Both require is_retry. The first precedes the write, and the second any response.
  Task<Status> record_retry();
  Task<> delay_response() const;

  // Lets the write's majority probe carry the query, so that a prompt check needs no request.
  void submit_query();
  // Returns kSuperseded if a later attempt cancels this one. None does that arrived well after
  // `ordered_arrival_time`, from which the history of the key orders the write. Calls may overlap.
  // Requires: has_attempt.
  Task<Status> check_later_attempts(TimePoint ordered_arrival_time);

 private:
  bool is_superseded(TimePoint ordered_arrival_time) const;

  Runtime& runtime_;
  Backend& backend_;
  AttemptQuery query_;
  TimePoint answer_expiry_time_ = TimePoint::min();
  TimePoint min_response_time_ = TimePoint::min();
};

}  // namespace dodeca::s3
