#include "rpc/peer_connection.h"

#include "rpc/handshake.h"

namespace dodeca {
namespace {

constexpr Duration kConnectTimeout = 3s;
// With kMaxBackoff, a peer that has failed gets one SYN per second.
constexpr Duration kReconnectTimeout = 1500ms;
constexpr Duration kProbeInterval = 100ms;
// A peer that loses power after it has received the first message leaves the connection half-open.
// No ping can provoke a reset during a handshake, so the client opens a second connection instead.
constexpr Duration kFirstHandshakeTimeout = 500ms;
constexpr Duration kMinBackoff = 50ms;
constexpr Duration kMaxBackoff = 500ms;
// A shorter silence is ordinary latency and not worth a ping.
constexpr Duration kIdlePingDelay = 200ms;
constexpr Duration kPingTimeout = 5s;
// Keeps the computation of a deadline from overflowing.
constexpr Duration kMaxCallTimeout = 24h * 365;
// A request can be dropped on timeout only until it joins a batch.
constexpr std::size_t kMaxBatchBytes = 1 << 20;
// An expiry scans all calls, so with many calls the next one waits this long for each.
constexpr Duration kExpiryDelayPerCall = 2us;

bool has_large_reply(MethodId method) {
  return method == MethodId::kGetMap || method == MethodId::kRead ||
         method == MethodId::kGetBlocks || method == MethodId::kGetPieces ||
         method == MethodId::kDecodePieces;
}

// The callers of these methods repeat them, or do more expensive work, after a timeout.
bool is_repeated_after_timeout(MethodId method) {
  using enum MethodId;
  constexpr std::array kMethods{kGetMap,          kProbe,      kSurveyNode,
                                kExchangeDigests, kGetSummary, kListChildren,
                                kListWrites,      kGetWrites,  kGetSuccessors};
  return std::ranges::find(kMethods, method) != kMethods.end();
}

Task<> store_status(Task<Status> task, std::optional<Status>& status, Notifier& finished) {
  status = co_await task;
  finished.notify_all();
}

// Each step of the timeout lasts for at least one iteration of the event loop, so a process that
// lacks CPU time does not repeat a handshake for its own slowness.
Task<Status> run_first_handshake(Runtime& runtime, const ClusterCredentials& credentials,
                                 FrameStream& stream, const CongestionWindow& window,
                                 Duration connect_duration) {
  constexpr int kStepCount = 25;
  std::optional<Status> status;
  Notifier finished;
  TaskScope scope;
  scope.spawn(store_status(run_client_handshake(runtime, credentials, stream), status, finished));
  for (int step = 0; step < kStepCount && !status; ++step) {
    co_await finished.wait_until(runtime, runtime.get_time() + kFirstHandshakeTimeout / kStepCount);
  }
  // The handshake takes two round trips, like the one that the connect has just measured.
  const TimePoint deadline =
      runtime.get_time() + std::max(window.get_delay_allowance(), 4 * connect_duration);
  if (!status) co_await finished.wait_until(runtime, deadline);
  if (!status) co_return make_error(ErrorCode::kTimeout, "the first handshake has timed out");
  co_return *status;
}

}  // namespace

Status PeerConnection::check_admission() const {
  if (!is_active_ && get_time() < reconnect_time_) return Failure(*failure_);
  const std::size_t queued_bytes = unsent_bytes_ + writing_bytes_;
  if (queued_bytes < kMaxQueuedBytes) return {};
  return make_error(ErrorCode::kOverloaded, "queued_bytes={} for address={} reach the limit of {}",
                    queued_bytes, format_address(address_), kMaxQueuedBytes);
}

void PeerConnection::start_call(OutgoingFrame request, Duration timeout, ReplyCallback callback) {
  request.header.call_id = next_call_id_++;
  timeout = std::min(timeout, kMaxCallTimeout);
  const TimePoint now = get_time();
  const TimePoint deadline = now + timeout;
  const bool is_large = request.header.payload_size >= kLargeMessageSize;
  large_request_count_ += is_large;
  calls_.emplace(request.header.call_id, Call{std::move(callback), now, deadline, timeout,
                                              request.header.method, is_large});
  unsent_bytes_ += request.get_queued_size();
  unsent_requests_.push_back(std::move(request));
  mark_unresponsive();
  schedule_ping();  // First, because its time is usually the earlier one.
  schedule_expiry(deadline);
  output_queued_.notify_all();
  ensure_connection();
}

Duration PeerConnection::probe_responsiveness() {
  is_probed_ = true;
  if (!is_unresponsive()) return {};
  const TimePoint now = get_time();
  const Duration silence = now - *unresponsive_since_;
  if (silence >= kIdlePingDelay) send_ping();
  if (!is_active_ && now >= reconnect_time_ && reconnection_.empty()) {
    reconnection_.spawn(reconnect_in_background());
  }
  return silence;
}

PollSchedule PeerConnection::get_send_schedule() const {
  PollSchedule schedule = poll_estimator_.get_schedule(get_time());
  schedule.origin -= round_trip_time_;
  return schedule;
}

bool PeerConnection::is_unresponsive() const {
  return unresponsive_since_ && (!stream_ || stream_->get_received_bytes() == acknowledged_bytes_);
}

void PeerConnection::mark_unresponsive() {
  if (is_unresponsive()) return;
  mark_responsive();
  unresponsive_since_ = get_time();
  if (stream_) acknowledged_bytes_ = stream_->get_received_bytes();
}

void PeerConnection::mark_responsive() {
  unresponsive_since_.reset();
  has_timed_out_unanswered_ = false;
  has_retransmitted_ = false;
  ping_timer_.cancel();
}

void PeerConnection::complete_call(CallMap::iterator call, Result<Buffer> reply) {
  large_request_count_ -= call->second.is_large;
  const ReplyCallback callback = std::move(call->second.callback);
  calls_.erase(call);
  if (calls_.empty()) expiry_timer_.cancel();
  callback(std::move(reply));
}

std::vector<std::uint64_t> PeerConnection::list_call_ids(TimePoint max_deadline) const {
  std::vector<std::uint64_t> ids;
  for (const auto& [id, call] : calls_) {
    if (call.deadline <= max_deadline) ids.push_back(id);
  }
  std::ranges::sort(ids);
  return ids;
}

void PeerConnection::schedule_expiry(TimePoint deadline) {
  if (expiry_timer_.is_pending() && expiry_time_ <= deadline) return;
  expiry_time_ = deadline;
  context_.runtime.start_timer(expiry_timer_, deadline, [this] { expire_calls(); });
}

// A poll for the map is late because it waits for a change.
void PeerConnection::record_reply(const Call& call) {
  if (!has_large_reply(call.method) || call.method == MethodId::kGetMap) return;
  const TimePoint now = get_time();
  if (call.extension_received_bytes > 0 || call.deadline - now < call.timeout / 2) {
    queued_reply_time_ = now;
  }
}

// A call with a large reply does not expire while a frame is arriving, or between the replies of a
// queue that moves. The peer would send that reply all the same, so a slow link would soon carry
// only replies that nobody waits for.
void PeerConnection::extend_large_transfers(TimePoint now) {
  if (!stream_) return;
  const std::uint64_t received_bytes = stream_->get_received_bytes();
  const bool is_frame_arriving = received_bytes != last_frame_received_bytes_;
  for (auto& [id, call] : calls_) {
    if (has_large_reply(call.method) && call.deadline <= now &&
        (is_frame_arriving || queued_reply_time_ > now - call.timeout) &&
        std::exchange(call.extension_received_bytes, received_bytes) != received_bytes) {
      call.deadline = now + call.timeout;
    }
  }
}

void PeerConnection::extend_repeated_calls() {
  const Duration allowance = context_.window.get_delay_allowance();
  if (allowance == 0s) return;
  for (auto& [id, call] : calls_) {
    if (!is_repeated_after_timeout(call.method) || call.deadline > get_time()) continue;
    call.deadline = call.start_time + call.timeout + allowance;
  }
}

void PeerConnection::expire_calls() {
  const TimePoint now = get_time();
  extend_large_transfers(now);
  extend_repeated_calls();
  const std::vector<std::uint64_t> ids = list_call_ids(now);
  if (!ids.empty()) {
    mark_unresponsive();
    has_timed_out_unanswered_ = true;
    send_ping();
    std::erase_if(unsent_requests_, [&](const OutgoingFrame& request) {
      const bool has_expired = std::ranges::binary_search(ids, request.header.call_id);
      if (has_expired) unsent_bytes_ -= request.get_queued_size();
      return has_expired;
    });
  }
  for (const std::uint64_t id : ids) {
    const auto call = calls_.find(id);
    complete_call(
        call,
        make_error(ErrorCode::kTimeout, "no reply to method={} from address={} within timeout={}ms",
                   call->second.method, format_address(address_), call->second.timeout / 1ms));
  }
  const TimePoint min_time = now + kExpiryDelayPerCall * calls_.size();
  for (const auto& [id, call] : calls_) schedule_expiry(std::max(call.deadline, min_time));
  schedule_ping();
}

// Without this ping, the first query after a pause would take a peer with slow calls for dead.
void PeerConnection::schedule_ping() {
  if (!is_probed_ || calls_.empty() || !is_unresponsive()) return;
  const TimePoint ping_time = *unresponsive_since_ + kIdlePingDelay;
  if (get_time() >= ping_time) return send_ping();
  schedule_expiry(ping_time);
}

// The server answers a ping without a handler, which tells a slow call from a dead connection.
void PeerConnection::send_ping() {
  if (!stream_ || ping_timer_.is_pending()) return;
  is_ping_queued_ = true;
  ping_sent_.notify_all();
  output_queued_.notify_all();
  context_.runtime.start_timer(ping_timer_, get_time() + kPingTimeout, [this] {
    // Calls that are all within their timeouts may still survive a pause of the peer.
    if (is_unresponsive() && (has_timed_out_unanswered_ || calls_.empty())) {
      report_failure({ErrorCode::kTimeout,
                      fmt::format("no reply to a ping within timeout={}s", kPingTimeout / 1s)});
    }
  });
}

void PeerConnection::ensure_connection() {
  if (is_active_) return;
  is_active_ = true;
  failure_.reset();
  scope_.spawn(run_connection());
}

Task<> PeerConnection::reconnect_in_background() {
  co_await context_.window.run_exchange(attempt_reconnection());
}

Task<bool> PeerConnection::attempt_reconnection() {
  // A call may have made an attempt meanwhile.
  if (is_active_ || get_time() < reconnect_time_) co_return false;
  ensure_connection();
  co_await attempt_ended_.wait();
  co_return stream_ != nullptr;
}

Task<> PeerConnection::run_connection() {
  // A connection can fail without suspending, and no call may complete inside start_call.
  co_await wait_for_ready_tasks();
  if (Status opened = co_await open_connection_with_any_secret(); opened) {
    TaskScope transfers;
    transfers.spawn(write_requests());
    transfers.spawn(read_replies());
    transfers.spawn(detect_dead_connection());
    while (!failure_) co_await failure_reported_.wait();
  } else {
    report_failure(opened.error());
  }
  // A reset after an outage may come from a healthy server. Callers give up on a peer whose call
  // fails after a long silence, so the silence must end first.
  if (std::exchange(has_retransmitted_, false)) {
    has_peer_returned_ = co_await probe_with_new_connection(kFirstHandshakeTimeout);
  }
  close_connection();
}

Task<Status> PeerConnection::open_connection_with_any_secret() {
  const Status status = co_await open_connection();
  if (context_.credentials.alternate_secret.empty() ||
      !has_error_code(status, ErrorCode::kPermissionDenied)) {
    co_return status;
  }
  uses_alternate_secret_ = !uses_alternate_secret_;
  co_return co_await open_connection();
}

ClusterCredentials PeerConnection::get_credentials() const {
  ClusterCredentials credentials = context_.credentials;
  if (uses_alternate_secret_) credentials.secret = credentials.alternate_secret;
  return credentials;
}

// After a partition or a reboot, TCP stays silent for up to as long again as the outage has lasted.
// A paused or busy peer still acknowledges segments, and so keeps its connection and its calls.
Task<> PeerConnection::detect_dead_connection() {
  const auto is_backing_off = [this] { return is_unresponsive() && stream_->is_backing_off(); };
  while (!has_peer_returned_) {
    if (!is_unresponsive() || get_time() < *unresponsive_since_ + kIdlePingDelay) {
      co_await ping_sent_.wait();
    }
    co_await context_.runtime.sleep_for(kProbeInterval);
    has_retransmitted_ |= is_unresponsive() && stream_->count_retransmission_timeouts() > 0;
    if (!is_backing_off()) continue;
    const bool has_answered =
        co_await context_.window.run_exchange(probe_with_new_connection(kHandshakeTimeout));
    has_peer_returned_ = has_answered && is_backing_off();
  }
  report_failure({ErrorCode::kTimeout, "the peer answers only on a new connection"});
}

Task<bool> PeerConnection::probe_with_new_connection(Duration handshake_timeout) {
  const ClusterCredentials credentials = get_credentials();
  auto transport = co_await open_transport(kFirstHandshakeTimeout);
  if (!transport) co_return false;
  FrameStream stream(std::move(*transport));
  const Status status = co_await run_client_handshake_until(context_.runtime, credentials, stream,
                                                            get_time() + handshake_timeout);
  co_return status || status.error().code == ErrorCode::kPermissionDenied;
}

Task<Result<std::unique_ptr<Stream>>> PeerConnection::open_transport(Duration timeout) {
  const TimePoint start_time = get_time();
  auto transport = co_await context_.runtime.get_network().connect(
      address_, context_.source_host, make_stream_options(get_credentials()),
      start_time + timeout + context_.window.get_delay_allowance());
  if (transport) context_.window.record_delay(get_time() - start_time);
  co_return transport;
}

Task<Status> PeerConnection::open_connection() {
  Runtime& runtime = context_.runtime;
  const ClusterCredentials credentials = get_credentials();
  const Duration connect_timeout = backoff_ > 0s ? kReconnectTimeout : kConnectTimeout;
  for (bool is_first = true; !stream_; is_first = false) {
    co_await context_.pacer.wait_for_admission(runtime);
    const TimePoint start_time = get_time();
    auto transport = co_await open_transport(connect_timeout);
    DODECA_CO_RETURN_IF_ERROR(transport);
    auto stream = std::make_unique<FrameStream>(std::move(*transport));
    Task<Status> handshake = is_first
                                 ? run_first_handshake(runtime, credentials, *stream,
                                                       context_.window, get_time() - start_time)
                                 : run_client_handshake(runtime, credentials, *stream);
    const Status status = co_await handshake;
    if (is_first && has_error_code(status, ErrorCode::kTimeout)) continue;
    DODECA_CO_RETURN_IF_ERROR(status);
    stream_ = std::move(stream);
  }
  round_trip_time_ = stream_->get_min_round_trip_time();
  backoff_ = {};
  mark_responsive();
  if (!calls_.empty()) mark_unresponsive();
  attempt_ended_.notify_all();
  co_return {};
}

void PeerConnection::report_failure(const Error& cause) {
  if (failure_) return;
  if (cause.code == ErrorCode::kTimeout) has_retransmitted_ = false;  // Only a reset needs a probe.
  failure_ = Error{
      cause.code == ErrorCode::kPermissionDenied ? cause.code : ErrorCode::kConnectionLost,
      fmt::format("connection to address={} failed: {}", format_address(address_), cause.message)};
  failure_reported_.notify_all();
}

void PeerConnection::close_connection() {
  if (!calls_.empty()) mark_unresponsive();
  if (!std::exchange(has_peer_returned_, false) && is_unresponsive()) {
    backoff_ = std::clamp(2 * backoff_, kMinBackoff, kMaxBackoff);
    reconnect_time_ = get_time() + backoff_;
  } else {
    mark_responsive();  // The peer has not failed, so the next call reconnects at once.
  }
  stream_.reset();
  poll_estimator_ = {};
  ping_timer_.cancel();
  is_ping_queued_ = false;
  writing_bytes_ = 0;
  is_active_ = false;
  attempt_ended_.notify_all();
  unsent_requests_.clear();
  unsent_bytes_ = 0;
  // A callback may start a new call and a new connection.
  const Failure failure(*failure_);
  for (const std::uint64_t id : list_call_ids(kNoDeadline)) complete_call(calls_.find(id), failure);
}

Task<> PeerConnection::write_requests() {
  while (true) {
    while (unsent_bytes_ == 0 && !is_ping_queued_) co_await output_queued_.wait();
    co_await wait_for_ready_tasks();
    Status written = co_await write_batch();
    writing_bytes_ = 0;
    if (!written) co_return report_failure(written.error());
  }
}

Task<Status> PeerConnection::write_batch() {
  auto end = unsent_requests_.begin();
  for (; end != unsent_requests_.end() && writing_bytes_ < kMaxBatchBytes; ++end) {
    writing_bytes_ += end->get_queued_size();
  }
  unsent_bytes_ -= writing_bytes_;
  std::size_t frame_count = end - unsent_requests_.begin();
  if (std::exchange(is_ping_queued_, false)) {
    unsent_requests_.insert(unsent_requests_.begin(), OutgoingFrame::create(FrameType::kPing));
    ++frame_count;
  }
  Task<Status> write = stream_->write_frames({unsent_requests_.data(), frame_count}, kNoDeadline);
  unsent_requests_.erase(unsent_requests_.begin(), unsent_requests_.begin() + frame_count);
  return write;
}

Task<> PeerConnection::read_replies() {
  while (true) {
    last_frame_received_bytes_ = stream_->get_received_bytes();
    Result<IncomingFrame> frame = co_await stream_->read_frame(kMaxMessageSize, kNoDeadline);
    if (!frame) co_return report_failure(frame.error());
    for (std::optional next = std::move(*frame); next; next = stream_->take_buffered_frame()) {
      const Status handled = handle_reply(std::move(*next));
      if (!handled) co_return report_failure(handled.error());
    }
  }
}

Status PeerConnection::handle_reply(IncomingFrame&& frame) {
  mark_responsive();
  if (frame.header.method != MethodId{})
    poll_estimator_.record_stamp(frame.header.method, get_time());
  Result<Buffer> reply = std::move(frame.payload);
  if (frame.header.type == FrameType::kPong) return {};
  if (frame.header.type == FrameType::kError) {
    Result<Error> error = deserialize<Error>(*reply);
    DODECA_RETURN_IF_ERROR(error);
    reply = Failure(std::move(*error));
  } else if (frame.header.type != FrameType::kResponse) {
    return make_error(ErrorCode::kCorruption, "unexpected frame type={} from a server",
                      to_integer(frame.header.type));
  }
  // The call is gone if it has timed out.
  const auto call = calls_.find(frame.header.call_id);
  if (call == calls_.end()) return {};
  context_.window.record_reply(call->second.start_time);
  if (reply) record_reply(call->second);
  complete_call(call, std::move(reply));
  return {};
}

}  // namespace dodeca
