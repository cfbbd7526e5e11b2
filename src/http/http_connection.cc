#include "http/http_connection.h"

#include <fmt/compile.h>

#include <algorithm>

#include "http/dates.h"
#include "runtime/work_scheduler.h"

namespace dodeca {
namespace {

// An unread body of at most this size is discarded, which keeps the connection usable.
constexpr std::uint64_t kMaxDiscardedSize = 256 * 1024;
// Above the size of a socket's receive buffer.
constexpr std::uint64_t kMaxReceivedSize = 8 << 20;
// How long a response that may be ignored waits for a further request, which proves that.
constexpr Duration kPipeliningTimeout = 100ms;
// Replaces kIdleTimeout after try_end_output, except during a drain.
constexpr Duration kHalfClosedIdleTimeout = 1h;
constexpr Duration kLingerTimeout = 5s;
constexpr Duration kMinRetransmissionTimeout = 200ms;
// The AWS SDK for C++ has 3 s.
constexpr Duration kMinClientTimeout = 2s;
// A proxy passes the FIN on after its own round trip to the client, which the stream cannot
// measure.
constexpr Duration kProxyHangUpDelay = 250ms;
constexpr Duration kAcknowledgementTimeout = 20s;
constexpr std::string_view kStatusLinePrefix = "HTTP/1.1 ";
// What a client may have to read before its TCP window reopens. Linux requires 1/16 of the receive
// buffer, and until then the client cannot be told from one that has stopped.
constexpr std::size_t kMaxWindowUpdateSize = 8 << 20;

Duration get_max_transfer_time(std::size_t size) {
  return size * (Duration(1s) / kMinBytesPerSecond);
}

std::string_view get_date_text(WallSeconds now) {
  thread_local std::pair<WallSeconds, std::string> date{now, format_http_date(now)};
  if (date.first != now) date = {now, format_http_date(now)};
  return date.second;
}

}  // namespace

Task<HttpResult<void>> HttpConnection::receive_input(TimePoint deadline) {
  Result<Buffer> bytes = co_await stream_->read(deadline);
  if (has_error_code(bytes, ErrorCode::kTimeout)) co_return tl::unexpected(HttpError::kTimeout);
  if (!bytes || bytes->empty()) co_return tl::unexpected(HttpError::kIncomplete);
  parser_.append_input(std::move(*bytes));
  read_delays_.finish_read();
  const TimePoint now = runtime_.get_time();
  max_input_gap_ = std::max(max_input_gap_, now - std::exchange(last_input_time_, now));
  co_return {};
}

Task<bool> HttpConnection::wait_for_hang_up(std::optional<Duration> arrival_age,
                                            Duration min_first_delay) {
  bool may_have_timed_out = max_input_gap_ >= kMinClientTimeout;
  if (arrival_age) {
    // Ages from before a step of this clock are not comparable.
    const Duration offset =
        runtime_.get_wall_time().time_since_epoch() - runtime_.get_time().time_since_epoch();
    if (std::chrono::abs(offset - std::exchange(wall_clock_offset_, offset)) >= 500ms)
      min_arrival_age_.reset();
    // Without an earlier write, a recent date may come from a clock that is ahead.
    may_have_timed_out &= !min_arrival_age_ || *arrival_age -
                                                       std::min<Duration>(*min_arrival_age_, 0s) +
                                                       (runtime_.get_time() - arrival_time_) >=
                                                   kMinClientTimeout;
    // The connection of an HTTP proxy is new or shared, so it shows no gap.
    may_have_timed_out |= *arrival_age - min_arrival_age_.value_or(0s) >= kMinClientTimeout;
    min_arrival_age_ = std::min(*arrival_age, min_arrival_age_.value_or(*arrival_age));
  }
  // A connection that has waited to be accepted shows no gap either.
  may_have_timed_out |= request_count_ == 1 && stream_->get_input_age() >= kMinClientTimeout;
  // If the last ACK of the handshake is lost, the connection is accepted with the retransmission.
  const bool may_be_retransmitted =
      request_count_ == 1 || max_input_gap_ >= kMinRetransmissionTimeout;
  if (!may_have_timed_out && !may_be_retransmitted) co_return false;
  const Duration delay =
      std::max(stream_->get_hang_up_delay(), request_count_ == 1 ? min_first_delay : Duration());
  if (may_have_timed_out) {
    co_await probe_client(std::max(delay, kProxyHangUpDelay));
  } else {
    if (delay == 0s) co_return false;
    co_await runtime_.sleep_for(delay);
  }
  last_wait_end_time = runtime_.get_time();
  co_return detect_hang_up();
}

// A closed socket answers data with a reset. A TCP proxy gets that reset within `interval` of the
// first probe, fails to forward the second, and has closed its own socket before the third.
Task<> HttpConnection::probe_client(Duration interval) {
  const ProbeKind kind = handler_.find_client_traits(*request_).probe_kind;
  has_failed_probe_ = !co_await send_probe(kind);
  for (const Duration delay : {interval, interval / 4}) {
    if (has_failed_probe_) break;
    co_await runtime_.sleep_for(delay);
    has_failed_probe_ = !co_await send_probe(kind);
  }
  is_keep_alive_ &= !has_failed_probe_;
}

Task<bool> HttpConnection::send_probe(ProbeKind kind) {
  // With an empty send buffer, the write does not suspend, so no cancellation interrupts it.
  if (!co_await wait_for_acknowledgement()) co_return false;
  Status status;
  if (kind == ProbeKind::kStatusLine) {
    // If the process dies, a lenient client must not take the partial status line for a response.
    stream_->reset_on_close(true);
    status =
        co_await send_bytes({Buffer::copy_from(kStatusLinePrefix.substr(sent_prefix_size_++, 1))});
  } else if (kind == ProbeKind::kKeyUpdate) {
    status = co_await stream_->write_control_message(runtime_.get_time() + kAcknowledgementTimeout);
  }
  co_return status&& co_await wait_for_acknowledgement();
}

// The kernel has no event for an acknowledgement.
Task<bool> HttpConnection::wait_for_acknowledgement() {
  const TimePoint start_time = runtime_.get_time();
  while (stream_->has_unacknowledged_bytes()) {
    const Duration elapsed_time = runtime_.get_time() - start_time;
    if (elapsed_time >= kAcknowledgementTimeout || detect_hang_up()) co_return false;
    co_await runtime_.sleep_for(std::clamp<Duration>(elapsed_time / 4, 1ms, 50ms));
  }
  co_return !detect_hang_up();
}

Task<std::optional<HttpResult<HttpRequest>>> HttpConnection::read_request() {
  last_input_time_ = runtime_.get_time();
  // The first read reopens the TCP window, and further bytes then hide the wait in the socket.
  if (request_count_ == 0) last_input_time_ -= stream_->get_input_age();
  max_input_gap_ = {};
  read_delays_.begin_request(parser_.has_input());
  if (withholds_responses_ && !parser_.has_input()) co_await wait_for_pipelined_input();
  HttpResult<void> input;
  const TimePoint max_deadline = last_input_time_ + kHalfClosedIdleTimeout;
  while (!parser_.has_input()) {
    input = co_await receive_input(runtime_.get_time() + kIdleTimeout);
    const bool may_wait = !input && input.error() == HttpError::kTimeout && is_keep_alive_ &&
                          runtime_.get_time() < max_deadline;
    if (!may_wait || !try_end_output()) break;
  }
  is_pipeline_empty_ = false;
  if (!input) {
    co_await send_close_message();
    co_return std::nullopt;
  }
  const TimePoint deadline = runtime_.get_time() + kHeaderTimeout;
  while (true) {
    HttpResult<std::optional<HttpRequest>> request = parser_.parse_header();
    DODECA_CO_RETURN_IF_ERROR(request);
    if (*request) co_return std::move(**request);
    const HttpResult<void> received = co_await receive_input(deadline);
    if (!received && !parser_.has_input()) co_return std::nullopt;  // Only empty lines arrived.
    DODECA_CO_RETURN_IF_ERROR(received);
  }
}

Task<bool> HttpConnection::serve_request(const HttpResult<HttpRequest>& request) {
  if (!request) {
    is_keep_alive_ = false;
    if (co_await send_response(handler_.handle_error(request.error(), *this), true)) {
      co_await send_close_message();
      co_await close_gracefully();
    }
    co_return false;
  }
  // The client would take the response for that to an earlier request.
  if (withholds_responses_ && !is_response_ignored(*request)) co_return false;
  is_keep_alive_ &= request->is_keep_alive;
  is_continue_pending_ = request->expects_continue;
  remaining_body_timeout_ = kBodyTimeout;
  arrival_time_ = runtime_.get_time();
  ++request_count_;
  request_ = &*request;
  // If a final response replaces 100 Continue, botocore misparses the next response on the
  // connection. So an empty body always gets 100 Continue, and a rejection closes the connection.
  if (is_continue_pending_ && parser_.is_body_complete() && !co_await send_continue()) {
    co_return false;
  }

  is_processing_request_ = true;
  HttpResponse response = co_await handler_.handle_request(*request, *this);
  is_processing_request_ &= response.status < 400 && request->method != "OPTIONS";
  has_ignored_response_ = !early_body_size_ && is_response_ignored(*request);
  if (has_ignored_response_)
    co_return co_await finish_unawaited_request(*request, std::move(response));
  if (!parser_.is_body_complete() &&
      (is_continue_pending_ || request->content_length.value_or(UINT64_MAX) > kMaxDiscardedSize)) {
    is_keep_alive_ = false;
  }
  if (!is_processing_request_ && !parser_.shrink_input()) is_keep_alive_ = false;
  Task<bool> sending = early_body_size_
                           ? finish_early_response(std::move(response))
                           : send_response(std::move(response), request->method != "HEAD");
  if (!co_await sending) co_return false;
  is_processing_request_ = false;
  // A close that the header has not announced would race with the client's next request.
  if (has_announced_keep_alive_ && parser_.is_body_complete() && !has_failed_probe_) co_return true;
  if (is_keep_alive_) co_return co_await discard_body();
  co_await send_close_message();
  if (!parser_.is_body_complete() || parser_.has_input()) co_await close_gracefully();
  co_return false;
}

bool HttpConnection::is_response_ignored(const HttpRequest& request) const {
  return request.method != "GET" && request.method != "HEAD" && !request.expects_continue &&
         handler_.find_client_traits(request).ignores_write_responses;
}

// A socket that is closed with unread input, or that gets input after its close, sends a reset and
// drops the requests that it has not sent yet. So a client that pipelines gets no further response.
Task<bool> HttpConnection::finish_unawaited_request(const HttpRequest& request,
                                                    HttpResponse response) {
  bool is_body_complete = parser_.is_body_complete();
  if (response.status < 400) {
    is_body_complete = co_await discard_body();
  } else if (request.is_keep_alive) {
    is_body_complete = co_await discard_received_body();
  }
  if (!is_body_complete || !request.is_keep_alive) {
    is_keep_alive_ = false;
    std::ignore = parser_.shrink_input();
    if (!withholds_responses_) std::ignore = co_await send_response(std::move(response), true);
    // Reading the rest of the body would make a refused upload look successful.
    stream_->reset_on_close(!is_body_complete);
    if (is_body_complete) co_await send_close_message();
    co_return false;
  }
  if (!withholds_responses_ && !parser_.has_input())
    std::ignore = co_await receive_input(runtime_.get_time() + kPipeliningTimeout);
  if (withholds_responses_ || parser_.has_input() ||
      !co_await send_response(std::move(response), true) || !is_keep_alive_) {
    withholds_responses_ = true;
  }
  co_await runtime_.yield_to_event_loop();
  is_processing_request_ = false;
  co_return true;
}

void HttpConnection::disable_keep_alive() {
  is_keep_alive_ = false;
  if (is_pipeline_empty_) stream_->close_output();
}

bool HttpConnection::try_end_output() {
  if (!has_ignored_response_) return false;
  withholds_responses_ = true;
  stream_->close_output();
  return true;
}

// The end of the output makes the client reconnect. Requests that are still queued here could then
// replace its later writes. It notices the end only after a further request, which is served too.
Task<> HttpConnection::wait_for_pipelined_input() {
  is_pipeline_empty_ = !co_await receive_input(runtime_.get_time() + kPipeliningTimeout);
  if (!is_keep_alive_) disable_keep_alive();
}

Task<HttpResult<Buffer>> HttpConnection::read_next() {
  if (is_continue_pending_ && !co_await send_continue()) {
    co_return tl::unexpected(HttpError::kIncomplete);
  }
  while (true) {
    HttpResult<Buffer> bytes = parser_.parse_body();
    if (bytes && bytes->empty() && !parser_.is_body_complete()) {
      const TimePoint deadline = runtime_.get_time() + remaining_body_timeout_;
      const HttpResult<void> received = co_await receive_input(deadline);
      last_wait_end_time = runtime_.get_time();
      remaining_body_timeout_ = deadline - last_wait_end_time;
      if (received) continue;
      bytes = tl::unexpected(received.error());
    }
    if (bytes) {
      remaining_body_timeout_ =
          std::min(kBodyTimeout, remaining_body_timeout_ + get_max_transfer_time(bytes->size()));
    } else {
      is_keep_alive_ = false;
    }
    co_return bytes;
  }
}

Task<Status> HttpConnection::send_bytes(BufferChain bytes) {
  const TimePoint min_deadline = runtime_.get_time() + kBodyTimeout;
  send_deadline_ = std::clamp(send_deadline_, min_deadline,
                              min_deadline + get_max_transfer_time(kMaxWindowUpdateSize)) +
                   get_max_transfer_time(get_total_size(bytes));
  return stream_->write(std::move(bytes), send_deadline_);
}

Task<Status> HttpConnection::send_continue() {
  is_continue_pending_ = false;
  return send_bytes({Buffer::copy_from("HTTP/1.1 100 Continue\r\n\r\n")});
}

Buffer HttpConnection::format_header(const HttpResponse& response) {
  fmt::memory_buffer text;
  if (sent_prefix_size_ > 0) stream_->reset_on_close(false);
  text.append(kStatusLinePrefix.substr(std::exchange(sent_prefix_size_, 0)));
  fmt::format_to(fmt::appender(text), FMT_COMPILE("{} {}\r\nDate: {}\r\n{}"), response.status,
                 get_reason_phrase(response.status),
                 get_date_text(truncate_to_seconds(runtime_.get_wall_time())),
                 response.header_lines);
  if (response.status != 204 && response.status != 304) {
    fmt::format_to(fmt::appender(text), FMT_COMPILE("Content-Length: {}\r\n"),
                   response.content_length);
  }
  has_announced_keep_alive_ = is_keep_alive_;
  text.append(std::string_view(is_keep_alive_ ? "\r\n" : "Connection: close\r\n\r\n"));
  return Buffer::copy_from({text.data(), text.size()});
}

Task<bool> HttpConnection::send_response(HttpResponse response, bool has_body) {
  if (!has_body) co_return (co_await send_bytes({format_header(response)})).has_value();
  std::uint64_t sent_size = get_total_size(response.body);
  BufferChain bytes = std::move(response.body);
  bytes.insert(bytes.begin(), format_header(response));
  const bool needs_reset = sent_size < response.content_length &&
                           handler_.find_client_traits(*request_).ignores_short_body;
  // Set in advance, because the process may die within the body.
  if (needs_reset) stream_->reset_on_close(true);
  while (sent_size <= response.content_length) {
    if (!co_await send_bytes(std::move(bytes))) break;
    if (sent_size == response.content_length) {
      if (needs_reset) stream_->reset_on_close(false);
      co_return true;
    }
    Result<BufferChain> next_bytes = co_await response.stream->read_next();
    if (!next_bytes || next_bytes->empty()) break;
    bytes = std::move(*next_bytes);
    sent_size += get_total_size(bytes);
  }
  co_return false;
}

Task<Status> HttpConnection::send_early_response(const HttpResponse& start,
                                                 std::string_view padding) {
  BufferChain bytes;
  if (!early_body_size_) {
    early_body_size_ = get_total_size(start.body);
    remaining_early_size_ = start.content_length - *early_body_size_;
    is_keep_alive_ &= parser_.is_body_complete();
    bytes = start.body;
    bytes.insert(bytes.begin(), format_header(start));
  }
  DODECA_CHECK(padding.size() < remaining_early_size_);
  remaining_early_size_ -= padding.size();
  bytes.push_back(Buffer::copy_from(padding));
  const Status status = co_await send_bytes(std::move(bytes));
  is_stream_broken_ = !status;
  co_return status;
}

Task<bool> HttpConnection::finish_early_response(HttpResponse response) {
  if (is_stream_broken_) co_return false;
  const Buffer body = join_buffers(response.body).get_suffix(*std::exchange(early_body_size_, {}));
  if ((response.status >= 400 && !client_detects_error_documents) ||
      body.size() > remaining_early_size_) {
    // Some clients accept any complete response, and others any complete document.
    const std::size_t size = std::min(body.get_view().rfind("</"), remaining_early_size_ - 1);
    std::ignore = co_await send_bytes({Buffer::copy_from(body.get_view().substr(0, size))});
    // urllib3 1.x ignores a short body, and boto3 does not retry the parse error that follows.
    stream_->reset_on_close(true);
    co_return false;
  }
  BufferChain bytes = {body, Buffer(std::string(remaining_early_size_ - body.size(), ' '))};
  // The JavaScript SDK v2 detects an error only at the end of the body.
  if (response.status >= 400) std::swap(bytes[0], bytes[1]);
  co_return (co_await send_bytes(std::move(bytes))).has_value();
}

Task<bool> HttpConnection::discard_body() {
  while (!parser_.is_body_complete()) {
    if (!co_await read_next()) co_return false;
  }
  co_return true;
}

Task<bool> HttpConnection::discard_received_body() {
  for (std::uint64_t size = 0; !parser_.is_body_complete();) {
    const HttpResult<Buffer> bytes = parser_.parse_body();
    if (!bytes) co_return false;
    size += bytes->size();
    if (size > kMaxReceivedSize) co_return false;
    if (bytes->empty() && !parser_.is_body_complete() &&
        !co_await receive_input(runtime_.get_time()))
      co_return false;
  }
  co_return true;
}

Task<> HttpConnection::wait_until_sent() {
  is_processing_request_ = false;
  if (runtime_.get_time() < send_deadline_ && stream_->has_unsent_bytes())
    co_await close_gracefully(send_deadline_);
}

// Follows only a complete response, so that a TLS client can detect a truncated one.
Task<> HttpConnection::send_close_message() {
  std::ignore = co_await stream_->write_close_message(
      std::max(send_deadline_, runtime_.get_time() + kLingerTimeout));
}

// Closing a socket with unread input resets it, which can destroy the response at the client.
Task<> HttpConnection::close_gracefully(TimePoint min_deadline) {
  stream_->close_output();
  TimePoint deadline = std::max(min_deadline, runtime_.get_time() + kLingerTimeout);
  const TimePoint max_deadline = deadline + kBodyTimeout;
  while (runtime_.get_time() < deadline) {
    const Result<Buffer> bytes = co_await stream_->read(deadline);
    if (!bytes || bytes->empty()) break;
    const TimePoint wait_start_time = runtime_.get_time();
    // The bodies of many refused uploads would otherwise take the thread from the admitted ones.
    co_await runtime_.get_scheduler().wait_for_turn(
        WorkClass::kMaintenance, WorkScheduler::compute_cost(1, 2 * bytes->size()));
    deadline = std::min(deadline + (runtime_.get_time() - wait_start_time), max_deadline);
  }
}

}  // namespace dodeca
