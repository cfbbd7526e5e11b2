#pragma once

#include <memory>
#include <string>

#include "common/address.h"
#include "common/buffer.h"
#include "common/result.h"
#include "common/time.h"
#include "runtime/task.h"

namespace dodeca {

class ReadObserver {
 public:
  // Precedes each read of the socket. No unread byte arrived before `min_input_time`, which changes
  // only after the socket has been empty.
  virtual void observe_read(TimePoint min_input_time) = 0;

 protected:
  ~ReadObserver() = default;
};

// A reliable byte stream. At most one read and one write may be pending, and the stream must
// outlive them. Destroying the stream closes it; bytes of completed writes are still delivered.
class Stream {
 public:
  virtual ~Stream() = default;

  // Returns the next bytes that arrive, or an empty buffer at the end of the stream. After
  // kTimeout the stream remains usable.
  virtual Task<Result<Buffer>> read(TimePoint deadline) = 0;
  // Like read, but the stream may receive into `destination`, and then returns a prefix of it.
  // Requires: `destination` is not empty, and no other holder reads it.
  virtual Task<Result<Buffer>> read_into(const Buffer& /*destination*/, TimePoint deadline) {
    return read(deadline);
  }
  // Returns bytes that have arrived, even if the event loop has not reported them yet. Returns an
  // empty buffer instead of waiting or failing, and always if the stream is no transport of TLS.
  virtual Buffer read_available_bytes() { return {}; }
  // Completes when the transport has accepted all of `data`. After an error or a cancellation the
  // stream is unusable.
  virtual Task<Status> write(BufferChain data, TimePoint deadline) = 0;
  // Like write, with bytes that the peer's transport consumes. Only TLS 1.3 sends any.
  virtual Task<Status> write_control_message(TimePoint /*deadline*/) { co_return Status{}; }
  // Signals the end of the stream to the peer. Reads continue to work.
  virtual void close_output() = 0;
  // The last write. It tells a TLS peer that the output is complete, so it must not follow a
  // truncated message.
  virtual Task<Status> write_close_message(TimePoint /*deadline*/) { co_return Status{}; }
  // Makes the destruction fail the peer's read, instead of ending its input. Unsent bytes are lost.
  virtual void reset_on_close(bool /*is_enabled*/) {}
  virtual Address get_remote_address() const = 0;
  // How many retransmission timeouts have expired in a row. Each one doubles the next.
  virtual int count_retransmission_timeouts() const { return 0; }
  virtual Duration get_min_round_trip_time() const { return {}; }
  // The time since the peer's last bytes arrived, whether or not they have been read.
  virtual Duration get_input_age() const { return {}; }
  // Whether bytes have arrived that no read has returned.
  virtual bool has_unread_input() const { return false; }
  // Requires: nothing has been written. A simulated stream does not call `observer`.
  virtual void set_read_observer(ReadObserver& /*observer*/) {}
  // After the peer's FIN or reset, returns the time since its last bytes arrived; else zero.
  virtual Duration get_hang_up_age() const { return {}; }
  // Whether the peer has closed its output in any way. A TLS alert may precede the FIN by any time,
  // so the stream may buffer input for the next read to find one. Requires: no read is pending.
  virtual bool detect_hang_up() { return get_hang_up_age() > Duration(); }
  // After a retransmission timeout, the peer's FIN waits for the acknowledgement of its data.
  // Returns how long that can take.
  virtual Duration get_hang_up_delay() const { return {}; }
  // Whether bytes of completed writes wait for the peer's window. After the destruction of the
  // stream, they wait for only a few minutes.
  virtual bool has_unsent_bytes() const { return false; }
  // Whether the peer's TCP has yet to acknowledge bytes of completed writes.
  virtual bool has_unacknowledged_bytes() const { return false; }

  // The IP address of the client for which the peer, a proxy, has opened the stream. May be empty.
  std::string proxied_host;
  bool is_proxied_from_tls = false;  // That proxy has ended the client's TLS.
};

class Listener {
 public:
  virtual ~Listener() = default;

  // Never waits for a TLS handshake: that completes within the first read or write.
  virtual Task<Result<std::unique_ptr<Stream>>> accept() = 0;
  virtual Address get_address() const = 0;
};

struct StreamOptions {
  // If not empty, the stream uses TLS 1.3 with this pre-shared key unless both ends are on
  // loopback.
  std::string preshared_key;
};

class Network {
 public:
  virtual ~Network() = default;

  // Port 0 selects a free port.
  virtual Result<std::unique_ptr<Listener>> listen(Address address, StreamOptions options) = 0;
  // Connects from `source_host`, or from any address if that is 0.
  virtual Task<Result<std::unique_ptr<Stream>>> connect(Address address, std::uint32_t source_host,
                                                        StreamOptions options,
                                                        TimePoint deadline) = 0;
};

}  // namespace dodeca
