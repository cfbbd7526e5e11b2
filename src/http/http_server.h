#pragma once

#include "http/http_connection.h"
#include "runtime/synchronization.h"

namespace dodeca {

// Accepts HTTP connections. At `max_connection_count`, a new connection replaces the one that has
// waited longest for a request, or else one whose request was rejected, so that clients without a
// key cannot hold the connections. It waits if all of them are active, and makes the next response
// of some their last.
class HttpServer {
 public:
  // A client that has just connected, or just got a response, may have its next request in transit.
  static constexpr Duration kMinIdleTime = 500ms;

  // `runtime` and `handler` must outlive the server. An idle connection is replaced only after
  // `min_idle_time`.
  HttpServer(Runtime& runtime, std::unique_ptr<Listener> listener, HttpHandler& handler,
             std::size_t max_connection_count, Duration min_idle_time = kMinIdleTime);

  std::size_t get_connection_count() const { return connection_count_; }
  // Makes the next response of each open or later connection its last.
  void disable_keep_alive();
  // For new connections.
  void enable_keep_alive() { is_keep_alive_enabled_ = true; }
  // Closes the listener, and each connection after its last response, once it is idle, or after
  // `timeout`. A slow client has the same deadlines as without a stop. With a load balancer, it
  // also waits for the idle clients that read no responses. Others could reconnect nowhere
  // afterwards.
  Task<> stop(Duration timeout, bool has_load_balancer = false);

 private:
  struct Session : UnlinkingListHook {
    void close();

    HttpConnection connection;
    TimePoint idle_start_time;
    Notifier closed;
    TaskScope task;
  };

  Task<> accept_connections();
  void close_replaceable_session();
  void close_inactive_sessions(bool has_load_balancer);
  Task<> run_session(std::unique_ptr<Stream> stream);
  Task<> serve_requests(Session& session);

  Runtime& runtime_;
  std::unique_ptr<Listener> listener_;
  HttpHandler& handler_;
  std::size_t max_connection_count_;
  Duration min_idle_time_;
  std::size_t connection_count_ = 0;
  bool is_keep_alive_enabled_ = true;
  UnlinkingList<Session> idle_sessions_;  // Oldest first.
  UnlinkingList<Session> busy_sessions_;
  Notifier session_changed_;  // A session has ended or has become idle.
  TaskScope session_tasks_;
  TaskScope accept_task_;
};

}  // namespace dodeca
