#include "rpc/server_session.h"

#include "rpc/poll_stamp.h"

namespace dodeca {
namespace {

// The limit applies to each method of a connection, so long polls cannot block other methods. The
// overhead stands for the state of a handler, and limits small requests to 16,384.
constexpr std::size_t kMaxInProgressBytes = 64 << 20;
constexpr std::size_t kRequestOverheadBytes = 4096;
// With this many unsent reply bytes, a connection defers its requests. It keeps reading them,
// because only input shows that the client has returned from an outage.
constexpr std::size_t kReplyBackpressureBytes = 32 << 20;
// With this many, the handlers that are still running get their responses replaced by an error.
constexpr std::size_t kMaxReplyBytes = 128 << 20;
// Only errors and pongs reach this many, for a client that keeps sending and never reads.
constexpr std::size_t kMaxUnsentBytes = kMaxReplyBytes + kMaxMessageSize + (16 << 20);

}  // namespace

UntypedResponder::UntypedResponder(std::shared_ptr<ServerSession> session, MethodId method,
                                   std::uint64_t call_id, std::uint32_t request_size)
    : session_(std::move(session)),
      call_id_(call_id),
      request_size_(request_size),
      method_(method) {
  session_->charge_request(method_, request_size_);
}

void UntypedResponder::send_error(const Error& error) {
  DODECA_CHECK(session_ != nullptr);
  session_->send_error(call_id_, error);
  release_charge();
}

serialization::Writer* UntypedResponder::begin_response(const serialization::SizeCounter& size) {
  DODECA_CHECK(session_ != nullptr);
  return session_->begin_response(call_id_, size);
}

void UntypedResponder::release_charge() {
  std::exchange(session_, nullptr)->release_request(method_, request_size_);
}

Status ServerSession::check_wire_version() const {
  if (wire_version_ >= accepted_versions_.min_version) return {};
  return make_error(ErrorCode::kPermissionDenied,
                    "the cluster has feature_version={}, and this process supports only {}; "
                    "upgrade this process",
                    accepted_versions_.min_version, wire_version_);
}

Status ServerSession::check_admission(MethodId method) {
  DODECA_RETURN_IF_ERROR(check_wire_version());
  if (in_progress_bytes_[method] < kMaxInProgressBytes) return {};
  return make_error(ErrorCode::kOverloaded,
                    "in_progress_bytes={} of method={} reach the server's limit of {}",
                    in_progress_bytes_[method], method, kMaxInProgressBytes);
}

void ServerSession::charge_request(MethodId method, std::uint32_t size) {
  in_progress_bytes_[method] += size + kRequestOverheadBytes;
}

void ServerSession::release_request(MethodId method, std::uint32_t size) {
  in_progress_bytes_[method] -= size + kRequestOverheadBytes;
}

Status ServerSession::check_response_size(std::size_t size) const {
  if (size > kMaxMessageSize) {
    return make_error(ErrorCode::kInternal, "response size={} exceeds the maximum of {}", size,
                      kMaxMessageSize);
  }
  if (unsent_bytes_ < kMaxReplyBytes) return {};
  return make_error(ErrorCode::kOverloaded, "unsent reply bytes={} reach the limit of {}",
                    unsent_bytes_, kMaxReplyBytes);
}

serialization::Writer* ServerSession::begin_response(std::uint64_t call_id,
                                                     const serialization::SizeCounter& size) {
  const Status status =
      check_wire_version().and_then([&] { return check_response_size(size.size); });
  if (status) return begin_frame({.type = FrameType::kResponse, .call_id = call_id}, size);
  send_error(call_id, status.error());
  return nullptr;
}

void ServerSession::send_error(std::uint64_t call_id, const Error& error) {
  const Status version_status = check_wire_version();
  const std::string bytes = serialize(version_status ? error : version_status.error());
  if (auto* writer = begin_frame({.type = FrameType::kError, .call_id = call_id}, {bytes.size()})) {
    writer->put_bytes(bytes.data(), bytes.size());
  }
}

void ServerSession::send_pong() { begin_frame({.type = FrameType::kPong}, {}); }

serialization::Writer* ServerSession::begin_frame(FrameHeader header,
                                                  const serialization::SizeCounter& size) {
  if (is_closed_) return nullptr;
  unsent_bytes_ += size.size + kQueuedFrameOverhead;
  frame_queued_.notify_all();
  return &output_.begin_frame(header, size);
}

Task<> ServerSession::write_replies(Runtime& runtime, FrameStream& stream) {
  while (!is_closed_) {
    while (output_.empty()) co_await frame_queued_.wait();
    co_await wait_for_ready_tasks();
    if (is_closed_) break;
    const PollSchedule schedule = runtime.get_poll_schedule();
    if (schedule.is_periodic() && wire_version_ >= kPollStampWireVersion) {
      output_.set_first_method(encode_poll_stamp(schedule, runtime.get_time()));
    }
    const std::size_t batch_bytes = unsent_bytes_;
    if (!co_await stream.write_bytes(output_.take_bytes(), kNoDeadline)) close();
    unsent_bytes_ -= batch_bytes;
    batch_written_.notify_all();
  }
}

bool ServerSession::is_congested() const {
  return !is_closed_ && unsent_bytes_ >= kReplyBackpressureBytes;
}

Status ServerSession::check_unsent_bytes() const {
  if (unsent_bytes_ < kMaxUnsentBytes) return {};
  return make_error(ErrorCode::kOverloaded, "unsent_bytes={} reach the limit of {}", unsent_bytes_,
                    kMaxUnsentBytes);
}

void ServerSession::defer_request(IncomingFrame request) {
  const Status admission = check_admission(request.header.method);
  if (!admission) return send_error(request.header.call_id, admission.error());
  charge_request(request.header.method, request.header.payload_size);
  deferred_requests_.push_back(std::move(request));
}

IncomingFrame ServerSession::take_deferred_request() {
  IncomingFrame request = std::move(deferred_requests_.front());
  deferred_requests_.pop_front();
  release_request(request.header.method, request.header.payload_size);
  return request;
}

void ServerSession::close() {
  is_closed_ = true;
  output_.take_bytes();
  deferred_requests_.clear();
}

}  // namespace dodeca
