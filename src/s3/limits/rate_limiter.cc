#include "s3/limits/rate_limiter.h"

namespace dodeca::s3 {
namespace {

constexpr Duration kBurstDuration = 1s;
// Below the 3 s after which the AWS SDK for C++ abandons a request.
constexpr Duration kMaxRequestDelay = 1s;
// Bounds the number of a user's transfers, each of which waits for the turns of all others.
constexpr Duration kMaxByteDelay = 10s;

Duration get_duration(std::uint64_t count, std::uint64_t count_per_second) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(
      static_cast<double>(count) / static_cast<double>(count_per_second)));
}

class PacedStream final : public ResponseStream {
 public:
  PacedStream(BytePacer pacer, std::unique_ptr<ResponseStream> stream)
      : pacer_(std::move(pacer)), stream_(std::move(stream)) {}

  Task<Result<BufferChain>> read_next() override {
    Result<BufferChain> bytes = co_await stream_->read_next();
    if (bytes) co_await pacer_.pace_bytes(get_total_size(*bytes));
    co_return bytes;
  }

 private:
  BytePacer pacer_;
  std::unique_ptr<ResponseStream> stream_;
};

}  // namespace

RateLimiter::Schedule& RateLimiter::get_schedule(const std::string& user, TimePoint now) {
  Schedule& schedule = schedules_[user];
  schedule.request_time = std::max(schedule.request_time, now - kBurstDuration);
  schedule.byte_time = std::max(schedule.byte_time, now - kBurstDuration);
  return schedule;
}

S3Result<TimePoint> RateLimiter::reserve_request(const Principal& principal, TimePoint now) {
  const std::lock_guard lock(mutex_);
  Schedule& schedule = get_schedule(principal.user, now);
  if (principal.bytes_per_second > 0 && schedule.byte_time > now + kMaxByteDelay) {
    return make_s3_error(kSlowDown, "user={} exceeds bytes_per_second={}", principal.user,
                         principal.bytes_per_second);
  }
  if (principal.requests_per_second == 0) return now;
  const TimePoint time = schedule.request_time + get_duration(1, principal.requests_per_second);
  if (time > now + kMaxRequestDelay) {
    return make_s3_error(kSlowDown, "user={} exceeds requests_per_second={}", principal.user,
                         principal.requests_per_second);
  }
  return schedule.request_time = time;
}

Task<S3Status> RateLimiter::wait_for_request(const Principal& principal, AccessRecord& record,
                                             HttpExchange& exchange) {
  const S3Result<TimePoint> turn = reserve_request(principal, record.runtime.get_time());
  record.is_rate_limited = !turn;
  DODECA_CO_RETURN_IF_ERROR(turn);
  co_await wait_for_turn(record.runtime, exchange, *turn);
  co_return {};
}

TimePoint RateLimiter::reserve_bytes(const std::string& user, std::uint64_t bytes_per_second,
                                     std::uint64_t size, TimePoint now) {
  const std::lock_guard lock(mutex_);
  return get_schedule(user, now).byte_time += get_duration(size, bytes_per_second);
}

Task<> BytePacer::pace_bytes(std::uint64_t size) const {
  return wait_for_turn(runtime_, exchange_,
                       limiter_.reserve_bytes(user_, bytes_per_second_, size, runtime_.get_time()));
}

Task<> BytePacer::pace_response(HttpResponse& response) const {
  if (response.stream)
    response.stream = std::make_unique<PacedStream>(*this, std::move(response.stream));
  return pace_bytes(get_total_size(response.body));
}

Task<> wait_for_turn(Runtime& runtime, HttpExchange& exchange, TimePoint time) {
  if (time <= runtime.get_time()) co_return;
  exchange.last_wait_end_time = time;  // A BufferShare takes the wait for progress.
  co_await runtime.sleep_for(time - runtime.get_time());
  exchange.last_wait_end_time = runtime.get_time();
}

}  // namespace dodeca::s3
