#pragma once

#include <memory>

#include "common/serialization.h"
#include "protocol/method_id.h"

namespace dodeca {

class ServerSession;

// The pending reply to one request, which counts against the limits of its connection until it is
// sent or destroyed. It may outlive the connection, but must not reply after the server is gone.
class UntypedResponder {
 public:
  UntypedResponder() = default;
  UntypedResponder(std::shared_ptr<ServerSession> session, MethodId method, std::uint64_t call_id,
                   std::uint32_t request_size);
  UntypedResponder(UntypedResponder&&) noexcept = default;
  UntypedResponder& operator=(UntypedResponder&& other) noexcept {
    std::swap(session_, other.session_);
    std::swap(call_id_, other.call_id_);
    std::swap(request_size_, other.request_size_);
    std::swap(method_, other.method_);
    return *this;
  }
  ~UntypedResponder() {
    if (session_) release_charge();
  }

  // Requires: no reply has been sent.
  void send_error(const Error& error);
  // Of the request's connection. Requires: no reply has been sent.
  std::weak_ptr<const ServerSession> get_session() const { return session_; }

 protected:
  // Returns the destination of a response of this size, which the caller must write at once.
  // Returns null if the connection is closed or an error has replaced the response.
  serialization::Writer* begin_response(const serialization::SizeCounter& size);
  void release_charge();

 private:
  std::shared_ptr<ServerSession> session_;  // Null after the reply.
  std::uint64_t call_id_ = 0;
  std::uint32_t request_size_ = 0;
  MethodId method_{};
};

template <class Response>
class Responder : public UntypedResponder {
 public:
  Responder() = default;
  explicit Responder(UntypedResponder&& responder) : UntypedResponder(std::move(responder)) {}

  // The replies of one event-loop iteration share a system call. Requires: no reply has been sent.
  void send_reply(const Result<Response>& reply) {
    if (!reply) return send_error(reply.error());
    serialization::SizeCounter size;
    serialization::write_value(size, *reply);
    if (serialization::Writer* writer = begin_response(size)) {
      serialization::write_value(*writer, *reply);
    }
    release_charge();
  }
};

}  // namespace dodeca
