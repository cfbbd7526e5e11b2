#include "s3/abandonment/attempt_tracker.h"

#include "s3/abandonment/request_attempt.h"

namespace dodeca::s3 {
namespace {

// From the submission of the query. Most small writes are staged sooner.
constexpr Duration kAnswerValidity = 45ms;
// The excess over kAnswerValidity allows for different clock rates of the gateways.
constexpr Duration kRetryResponseDelay = 50ms;

}  // namespace

void AttemptTracker::parse_attempt(const HttpRequest& request, std::string_view access_key_id,
                                   TimePoint start_time) {
  query_.attempt = parse_request_attempt(request, access_key_id).value_or(RequestAttempt());
  query_.arrival_time = start_time;
}

Task<Status> AttemptTracker::record_retry() {
  submit_query();
  const Status status = co_await backend_.wait_for_attempt_query(query_);
  min_response_time_ = runtime_.get_time() + kRetryResponseDelay;
  co_return status;
}

Task<> AttemptTracker::delay_response() const {
  const TimePoint now = runtime_.get_time();
  if (now < min_response_time_) co_await runtime_.sleep_for(min_response_time_ - now);
}

void AttemptTracker::submit_query() {
  if (!has_attempt()) return;
  answer_expiry_time_ = runtime_.get_time() + kAnswerValidity;
  backend_.submit_attempt_query(query_);
}

Task<Status> AttemptTracker::check_later_attempts(TimePoint ordered_arrival_time) {
  if (runtime_.get_time() >= answer_expiry_time_) submit_query();
  DODECA_CO_RETURN_IF_ERROR(co_await backend_.wait_for_attempt_query(query_));
  if (!is_superseded(ordered_arrival_time)) co_return {};
  co_return make_error(ErrorCode::kSuperseded, "an attempt after attempt={} has been received",
                       query_.attempt.number);
}

// Forked processes of the AWS SDK for C++ share their invocation ids, so the later attempt may
// belong to another request. This refuses only what could otherwise undo a later write.
bool AttemptTracker::is_superseded(TimePoint ordered_arrival_time) const {
  if (!query_.has_later_attempt ||
      ordered_arrival_time < query_.max_arrival_time - kMaxPromptWriteAge) {
    return false;
  }
  // A retry that precedes this attempt by both clocks belongs to another process.
  return query_.max_signing_time == WallTime() ||
         query_.attempt.signing_time <= query_.max_signing_time ||
         query_.arrival_time < query_.max_arrival_time;
}

}  // namespace dodeca::s3
