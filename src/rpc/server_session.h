#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>
#include <list>

#include "rpc/frame_output.h"
#include "rpc/rpc.h"

namespace dodeca {

// The part of a server's connection that its responders share. They can outlive the socket.
class ServerSession {
 public:
  // `accepted_versions` belongs to the server.
  ServerSession(std::uint32_t wire_version, const WireVersionRange& accepted_versions)
      : wire_version_(wire_version), accepted_versions_(accepted_versions) {}

  Status check_admission(MethodId method);
  void charge_request(MethodId method, std::uint32_t size);
  void release_request(MethodId method, std::uint32_t size);

  // See UntypedResponder::begin_response.
  serialization::Writer* begin_response(std::uint64_t call_id,
                                        const serialization::SizeCounter& size);
  void send_error(std::uint64_t call_id, const Error& error);
  void send_pong();
  // Runs until the session is closed.
  Task<> write_replies(Runtime& runtime, FrameStream& stream);

  bool is_congested() const;
  WaitListAwaiter wait_for_write() { return batch_written_.wait(); }
  Status check_unsent_bytes() const;

  // A deferred request is charged like a running one.
  void defer_request(IncomingFrame request);
  bool has_deferred_request() const { return !deferred_requests_.empty(); }
  IncomingFrame take_deferred_request();

  bool is_closed() const { return is_closed_; }
  void close();

 private:
  Status check_wire_version() const;
  Status check_response_size(std::size_t size) const;
  // Returns null if the session is closed.
  serialization::Writer* begin_frame(FrameHeader header, const serialization::SizeCounter& size);

  const std::uint32_t wire_version_;
  bool is_closed_ = false;
  const WireVersionRange& accepted_versions_;
  std::size_t unsent_bytes_ = 0;  // Of `output_` and of the write in progress.
  FrameOutput output_;
  Notifier frame_queued_;
  Notifier batch_written_;
  std::list<IncomingFrame> deferred_requests_;  // In order of arrival.
  boost::container::small_flat_map<MethodId, std::size_t, 6> in_progress_bytes_;
};

}  // namespace dodeca
