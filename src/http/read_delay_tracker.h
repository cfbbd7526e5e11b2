#pragma once

#include "runtime/network.h"
#include "runtime/runtime.h"

namespace dodeca {

// The kernel dates only the last byte of a socket. If the server does not read for a while, that
// date is too late for a request that further input follows, and for one whose end has waited in
// the client for the receive window. This bounds both errors.
class ReadDelayTracker final : private ReadObserver {
 public:
  // `stream` must not be read after the destruction.
  ReadDelayTracker(Runtime& runtime, Stream& stream) : runtime_(runtime), stream_(stream) {
    stream.set_read_observer(*this);
  }
  ReadDelayTracker(const ReadDelayTracker&) = delete;

  // `has_input` says that an earlier read has returned the first bytes of the request.
  void begin_request(bool has_input);
  // Call after each read of the stream that has returned bytes.
  void finish_read();

  // Both describe the request whose last byte the last read has returned.
  Duration get_input_age() const;
  // By how much get_input_age may be too low. `has_input` says that this read returned more.
  Duration get_max_read_delay(bool has_input) const;

 private:
  void observe_read(TimePoint min_input_time) override;

  Runtime& runtime_;
  Stream& stream_;
  // Of the socket, which TLS may read ahead.
  TimePoint socket_read_time_ = TimePoint::min();
  TimePoint min_input_time_ = TimePoint::min();
  TimePoint backlog_start_time_;  // The socket has not been empty since.
  bool is_backlog_stalled_ = false;
  // Of the last read of the stream. The second is set if its bytes are from a stalled backlog.
  TimePoint stream_read_time_ = runtime_.get_time();
  std::optional<TimePoint> min_arrival_time_;
  // The longest interval of this request in which the socket had unread bytes and got no others.
  TimePoint blocked_start_time_;
  Duration blocked_duration_{};
};

}  // namespace dodeca
