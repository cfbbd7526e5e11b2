#include "http/http_server.h"

#include "common/log.h"

namespace dodeca {
namespace {

constexpr std::size_t kRotatedSessionCount = 64;
constexpr Duration kStopCheckInterval = 100ms;

}  // namespace

void HttpServer::Session::close() {
  unlink();
  task.cancel_all();
  closed.notify_all();
}

HttpServer::HttpServer(Runtime& runtime, std::unique_ptr<Listener> listener, HttpHandler& handler,
                       std::size_t max_connection_count, Duration min_idle_time)
    : runtime_(runtime),
      listener_(std::move(listener)),
      handler_(handler),
      max_connection_count_(max_connection_count),
      min_idle_time_(min_idle_time) {
  accept_task_.spawn(accept_connections());
}

void HttpServer::disable_keep_alive() {
  is_keep_alive_enabled_ = false;
  for (UnlinkingList<Session>* sessions : {&idle_sessions_, &busy_sessions_}) {
    for (Session& session : *sessions) session.connection.disable_keep_alive();
  }
}

Task<> HttpServer::stop(Duration timeout, bool has_load_balancer) {
  accept_task_.cancel_all();
  listener_.reset();
  disable_keep_alive();
  const TimePoint deadline = runtime_.get_time() + timeout;
  for (TimePoint check_time; connection_count_ > 0 && runtime_.get_time() < deadline;) {
    if (runtime_.get_time() >= check_time) {
      close_inactive_sessions(has_load_balancer);
      check_time = std::min(runtime_.get_time() + kStopCheckInterval, deadline);
    }
    co_await session_changed_.wait_until(runtime_, check_time);
  }
  session_tasks_.cancel_all();
  connection_count_ = 0;
}

void HttpServer::close_inactive_sessions(bool has_load_balancer) {
  const TimePoint now = runtime_.get_time();
  std::vector<Session*> sessions;
  for (Session& session : idle_sessions_) {
    if (session.idle_start_time <= now - kMinIdleTime &&
        !session.connection.has_partial_request() &&
        !(has_load_balancer && session.connection.try_end_output()))
      sessions.push_back(&session);
  }
  for (Session* session : sessions) session->close();
}

Task<> HttpServer::accept_connections() {
  while (true) {
    Result<std::unique_ptr<Stream>> stream = co_await listener_->accept();
    if (!stream) {
      log_warning("cannot accept an HTTP connection: {}", stream.error().message);
      co_await runtime_.sleep_for(200ms);
      continue;
    }
    while (connection_count_ >= max_connection_count_) {
      close_replaceable_session();
      co_await session_changed_.wait_until(runtime_, runtime_.get_time() + kMinIdleTime / 4);
    }
    session_tasks_.spawn(run_session(std::move(*stream)));
  }
}

void HttpServer::close_replaceable_session() {
  const TimePoint max_idle_start_time = runtime_.get_time() - min_idle_time_;
  if (!idle_sessions_.empty() && idle_sessions_.front().idle_start_time <= max_idle_start_time)
    return idle_sessions_.front().close();
  for (Session& session : busy_sessions_) {
    if (!session.connection.is_processing_request()) return session.close();
  }
  // All are active. Closing one would fail its next request, and its client would replace another.
  for (UnlinkingList<Session>* sessions : {&idle_sessions_, &busy_sessions_}) {
    std::size_t count = 0;
    for (auto session = sessions->rbegin();
         session != sessions->rend() && count < kRotatedSessionCount; ++session, ++count)
      session->connection.disable_keep_alive();
  }
}

// The requests run in a scope of their own, so that Session::close can cancel a pending read.
Task<> HttpServer::run_session(std::unique_ptr<Stream> stream) {
  ++connection_count_;
  Session session{.connection = {runtime_, std::move(stream), handler_}};
  if (!is_keep_alive_enabled_) session.connection.disable_keep_alive();
  session.task.spawn(serve_requests(session));
  if (!session.task.empty()) co_await session.closed.wait();
  --connection_count_;
  session_changed_.notify_all();
}

Task<> HttpServer::serve_requests(Session& session) {
  while (true) {
    session.unlink();
    idle_sessions_.push_back(session);
    session.idle_start_time = runtime_.get_time();
    session_changed_.notify_all();
    const std::optional<HttpResult<HttpRequest>> request =
        co_await session.connection.read_request();
    session.unlink();
    busy_sessions_.push_back(session);
    if (!request || !co_await session.connection.serve_request(*request)) break;
  }
  co_await session.connection.wait_until_sent();
  session.closed.notify_all();
}

}  // namespace dodeca
