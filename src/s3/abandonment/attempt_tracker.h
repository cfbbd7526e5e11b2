#pragma once

#include "http/http_message.h"
#include "s3/backend.h"

namespace dodeca::s3 {

// Detects that the client has repeated a write. The monitors' answer is valid for a short time, and
// the response to a retry is delayed for longer. So no check of an earlier attempt succeeds after
// the client has that response. The checks do nothing for a request without attempt headers.
class AttemptTracker {
 public:
  AttemptTracker(Runtime& runtime, Backend& backend) : runtime_(runtime), backend_(backend) {}

  // Call for a write, after its authentication. `start_time` is when its handler began.
  void parse_attempt(const HttpRequest& request, std::string_view access_key_id,
                     const HttpExchange& exchange, TimePoint start_time);
  bool is_retry() const { return query_.attempt.is_retry(); }
  // Both require is_retry. The first precedes the write, and the second any response.
  Task<Status> record_retry();
  Task<> delay_response() const;

  // Lets the write's majority probe carry the query, so that a prompt check needs no request.
  void submit_query();
  // Also returns true if no quorum of the monitors answers. Calls may overlap.
  Task<bool> detect_later_attempt();
  // Returns the last failure of a query of detect_later_attempt, if any.
  const Status& get_status() const { return status_; }

 private:
  bool has_attempt() const { return query_.attempt.number > 0; }
  bool has_unique_invocation_hash() const { return query_.attempt.signing_time == WallTime(); }
  bool is_superseded() const;

  Runtime& runtime_;
  Backend& backend_;
  AttemptQuery query_;
  TimePoint answer_expiry_time_ = TimePoint::min();
  TimePoint min_response_time_ = TimePoint::min();
  Status status_;
};

}  // namespace dodeca::s3
