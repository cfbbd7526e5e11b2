#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "rpc/congestion_window.h"
#include "rpc/connection_pacer.h"
#include "rpc/frame_stream.h"
#include "rpc/poll_stamp.h"
#include "rpc/rpc.h"

namespace dodeca {

// The calls of an RpcClient to one address, and the connection that carries them.
class PeerConnection {
 public:
  // A call is refused while this many bytes of requests wait for the transport.
  static constexpr std::size_t kMaxQueuedBytes = 32 << 20;
  // From this size, copying a message costs more than the wake-up that it causes.
  static constexpr std::size_t kLargeMessageSize = 32 << 10;

  // What all peers of a client share.
  struct Context {
    Runtime& runtime;
    ClusterCredentials credentials;
    std::uint32_t source_host = 0;
    ConnectionPacer pacer;
    CongestionWindow window{runtime};
  };

  PeerConnection(Context& context, Address address) : context_(context), address_(address) {}

  // Returns an error during the reconnect backoff and while the queue is full.
  Status check_admission() const;
  // Requires: check_admission succeeds. Never runs a callback inline.
  void start_call(OutgoingFrame request, Duration timeout, ReplyCallback callback);
  // See RpcClient::get_unresponsive_duration.
  Duration probe_responsiveness();
  // See RpcClient::get_send_schedule.
  PollSchedule get_send_schedule() const;
  bool has_pending_large_request() const { return large_request_count_ > 0; }

 private:
  struct Call {
    ReplyCallback callback;
    TimePoint start_time;
    TimePoint deadline;
    Duration timeout{};
    MethodId method{};
    bool is_large = false;
    std::uint64_t extension_received_bytes = 0;  // Of the stream, when the deadline was extended.
  };
  using CallMap = boost::unordered_flat_map<std::uint64_t, Call>;

  TimePoint get_time() const { return context_.runtime.get_time(); }
  bool is_unresponsive() const;
  void mark_unresponsive();
  void mark_responsive();

  void complete_call(CallMap::iterator call, Result<Buffer> reply);
  std::vector<std::uint64_t> list_call_ids(TimePoint max_deadline) const;
  void schedule_expiry(TimePoint deadline);
  void record_reply(const Call& call);
  void extend_large_transfers(TimePoint now);
  void extend_repeated_calls();
  void expire_calls();
  void schedule_ping();
  void send_ping();

  void ensure_connection();
  Task<> reconnect_in_background();
  // Returns whether the connection has opened.
  Task<bool> attempt_reconnection();
  Task<> run_connection();
  Task<Status> open_connection_with_any_secret();
  Task<Status> open_connection();
  Task<Result<std::unique_ptr<Stream>>> open_transport(Duration timeout);
  ClusterCredentials get_credentials() const;
  Task<> detect_dead_connection();
  // Returns whether the peer answers.
  Task<bool> probe_with_new_connection(Duration handshake_timeout);
  void close_connection();
  void report_failure(const Error& cause);

  Task<> write_requests();
  Task<Status> write_batch();
  Task<> read_replies();
  Status handle_reply(IncomingFrame&& frame);

  Context& context_;
  Address address_;

  CallMap calls_;  // By call id, which is also the order of transmission.
  std::uint64_t next_call_id_ = 1;
  // Runs no later than the earliest deadline. It stays while other calls are pending, so that most
  // calls of a busy connection need no timer operation.
  Timer expiry_timer_;
  TimePoint expiry_time_;
  std::vector<OutgoingFrame> unsent_requests_;
  std::size_t unsent_bytes_ = 0;
  std::size_t writing_bytes_ = 0;
  std::size_t large_request_count_ = 0;  // In `calls_`.
  bool is_probed_ = false;               // A caller routes by the responsiveness of this peer.
  bool is_ping_queued_ = false;
  Notifier output_queued_;

  // When a call first waited for the peer after its last bytes. Obsolete once more bytes arrive.
  std::optional<TimePoint> unresponsive_since_;
  std::uint64_t acknowledged_bytes_ = 0;
  std::uint64_t last_frame_received_bytes_ = 0;  // Of the stream, when its last frame was complete.
  TimePoint queued_reply_time_ = TimePoint::min();  // Of the last large reply that came late.
  bool has_timed_out_unanswered_ = false;
  bool has_retransmitted_ = false;  // TCP has had a retransmission timeout during this silence.
  Timer ping_timer_;
  Notifier ping_sent_;
  bool has_peer_returned_ = false;  // It answers on a new connection, but not on the present one.

  PollScheduleEstimator poll_estimator_;
  Duration round_trip_time_{};

  bool is_active_ = false;        // Connecting or connected.
  std::optional<Error> failure_;  // Of the present connection, or of the last one if not active.
  Notifier failure_reported_;
  Notifier attempt_ended_;  // The connection has opened or closed.
  bool uses_alternate_secret_ = false;
  Duration backoff_{};
  TimePoint reconnect_time_ = TimePoint::min();

  std::unique_ptr<FrameStream> stream_;  // Set once the peer is authenticated.
  TaskScope scope_;
  TaskScope reconnection_;
};

}  // namespace dodeca
