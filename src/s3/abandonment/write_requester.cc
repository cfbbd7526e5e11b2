#include "s3/abandonment/write_requester.h"

#include "http/text.h"
#include "s3/abandonment/age_sample.h"
#include "s3/abandonment/client_profile.h"

namespace dodeca::s3 {
namespace {

// A client may close its output within its body, and still read the error that names the defect.
constexpr Duration kHalfCloseTimeout = 1s;
// The kernel measures the age of the input in ticks of up to 10 ms. It also counts the ticks that a
// descheduled virtual CPU has processed late.
constexpr Duration kInputAgeResolution = 10ms;
constexpr Duration kMaxInputAgeError = 250ms;
// The longest delay of a request that a signed header allows, and about that of TCP's retries.
constexpr Duration kMaxUploadDelay = kMaxClockSkew;
// How long an upload waits for the close of a client that reads no response.
constexpr Duration kMinUploadCloseDelay = 10ms;
// A signature that is dated further ahead of its request comes from a wrong clock.
constexpr Duration kMaxSignerSkew = 1s;

Failure make_close_error() {
  return make_error(ErrorCode::kConnectionLost,
                    "the client closed the connection before the response");
}

}  // namespace

void WriteRequester::begin_write(const Authorization& authorization, bool writes_keys) {
  writes_keys_ = writes_keys;
  attempt_tracker_.parse_attempt(request_, authorization.access_key_id, start_time_);
  is_presigned_ = authorization.is_presigned;
  if (is_presigned_) signing_time_ = parse_amz_date(authorization.timestamp);
}

void WriteRequester::begin_upload(const ObjectKey& key) {
  if (is_presigned_ || closes_after_request()) upload_key_ = std::make_unique<ObjectKey>(key);
}

void WriteRequester::amend_attributes(ObjectAttributes& attributes) const {
  if (!upload_key_ || !(closes_after_request() || exchange_.detect_hang_up())) return;
  attributes.metadata[kUnacknowledgedField] =
      std::to_string(estimate_min_send_time().time_since_epoch() / 1ms);
}

bool WriteRequester::closes_after_request() const {
  return find_client_profile(request_).closes_after_request;
}

// The result before the end of the body only saves work.
bool WriteRequester::detect_close() const {
  const bool is_closed = arrival_
                             ? exchange_.detect_hang_up()
                             : !is_presigned_ && exchange_.get_hang_up_age() > kHalfCloseTimeout;
  return is_closed && !closes_after_request();
}

Status WriteRequester::check_connection() const {
  if (is_read_method(request_.method) || upload_key_ || !detect_close()) return {};
  return make_close_error();
}

// Returns nothing for a presigned request, which does not state when it was sent.
std::optional<Duration> WriteRequester::get_header_age() const {
  const std::optional<WallSeconds> date =
      parse_amz_date(request_.find_header("x-amz-date").value_or(""));
  if (!date) return std::nullopt;
  const WallSeconds arrival_time =
      truncate_to_seconds(runtime_.get_wall_time() - (runtime_.get_time() - start_time_));
  // An unsigned header may have any date, and Duration holds only 292 years.
  const auto age = std::clamp<std::chrono::seconds>(arrival_time - *date, -1h, 1h);
  // The truncation turns even the smallest negative age into -1 s.
  return age < 0s ? age + 1s : age;
}

Task<Status> WriteRequester::finish_request() {
  if (arrival_) co_return check_connection();
  const auto [age, now] = sample_age([this] { return exchange_.get_input_age(); },
                                     [this] { return runtime_.get_time(); });
  arrival_ = {now - std::max(age - kInputAgeResolution, Duration()),
              now - std::max(age - kMaxInputAgeError, Duration())};
  arrival_->max_read_delay = exchange_.get_max_read_delay();
  // Such a client repeats no write, so its earlier ones must not look later than this one.
  if (arrival_->max_read_delay > 0s && closes_after_request())
    arrival_->estimated_time -= std::exchange(arrival_->max_read_delay, {});
  arrival_->connection_id = exchange_.get_connection_id();
  DODECA_CO_RETURN_IF_ERROR(check_connection());
  if (co_await exchange_.wait_for_hang_up(
          get_header_age(), upload_key_ && is_presigned_ ? kMinUploadCloseDelay : Duration())) {
    DODECA_CO_RETURN_IF_ERROR(check_connection());
  }
  is_closed_on_arrival_ = upload_key_ && exchange_.detect_hang_up();
  attempt_tracker_.submit_query();
  co_return {};
}

// The later writes of the key may have gone to a bucket that this one has replaced.
Status WriteRequester::check_bucket_precedes_request() {
  if (!writes_keys_ || !bucket_ || !arrival_) return {};
  const RecreationTracker& tracker = backend_.update_recreation_tracker(runtime_.get_time());
  if (tracker.get_max_deletion_time(*bucket_) <= arrival_->get_min_time() + kMaxPromptWriteAge)
    return {};
  return make_error(ErrorCode::kSuperseded,
                    "the request was delayed, and its bucket may have been replaced meanwhile");
}

Task<Status> WriteRequester::check_cancellation() {
  DODECA_CO_RETURN_IF_ERROR(check_bucket_precedes_request());
  if (detect_close()) {
    if (!upload_key_) co_return make_close_error();
    DODECA_CO_RETURN_IF_ERROR(co_await check_closed_upload());
  } else if (is_closed_on_arrival_ && exchange_.is_first_request() &&
             exchange_.estimate_min_send_time() + kMaxPromptWriteAge < arrival_->estimated_time) {
    // The silence before a further request of such a client is no sign of a delay.
    DODECA_CO_RETURN_IF_ERROR(co_await check_closed_upload());
  }
  if (!attempt_tracker_.has_attempt()) co_return {};
  co_return co_await attempt_tracker_.check_later_attempts(
      writes_keys_ ? get_arrival().estimated_time : kNoDeadline);
}

// A partition delivers an abandoned upload together with its close, just as a client does that
// reads no response. So it replaces only a version that precedes it, or that no client waited for.
Task<Status> WriteRequester::check_closed_upload() {
  const Result<std::optional<Version>> version =
      co_await backend_.get_object_client().get_highest_version(*upload_key_);
  DODECA_CO_RETURN_IF_ERROR(version);
  if (!*version) co_return {};
  const ObjectAttributes& attributes = (*version)->attributes;
  const auto field = attributes.metadata.find(kUnacknowledgedField);
  bool is_earlier = is_before_upload(attributes.modification_time);
  if (field != attributes.metadata.end()) {
    const WallTime max_time = estimate_min_send_time() + kMaxPromptWriteAge;
    is_earlier |= std::cmp_less_equal(parse_unsigned(field->second).value_or(0),
                                      max_time.time_since_epoch() / 1ms);
  }
  if (is_earlier) co_return {};
  co_return make_close_error();
}

// Returns false if the client may have sent the upload before `version_date`.
bool WriteRequester::is_before_upload(WallTime version_date) const {
  // The client was still connected at the arrival.
  if (!is_closed_on_arrival_)
    return version_date <= convert_to_wall_time(get_arrival().estimated_time);
  const WallTime min_send_time = estimate_min_send_time();
  // Its URL may be older than a placeholder, and it repeats no upload.
  if (closes_after_request()) return version_date <= min_send_time + kMaxPromptWriteAge;
  if (version_date < min_send_time - kMaxUploadDelay) return true;
  if (!signing_time_ || *signing_time_ > convert_to_wall_time(start_time_) + kMaxSignerSkew)
    return false;
  // The signer's clock may still be ahead, by less than the delay of the request.
  return truncate_to_seconds(version_date) <=
         std::min(*signing_time_, truncate_to_seconds(min_send_time));
}

WallTime WriteRequester::estimate_min_send_time() const {
  return convert_to_wall_time(exchange_.estimate_min_send_time());
}

WallTime WriteRequester::convert_to_wall_time(TimePoint time) const {
  if (const ClusterClock* clock = backend_.find_clock()) return clock->convert_time(time);
  return runtime_.get_wall_time() - (runtime_.get_time() - time);
}

}  // namespace dodeca::s3
