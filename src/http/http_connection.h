#pragma once

#include "http/http_parser.h"
#include "http/read_delay_tracker.h"
#include "runtime/network.h"
#include "runtime/synchronization.h"

namespace dodeca {

inline constexpr Duration kIdleTimeout = 120s;
inline constexpr Duration kHeaderTimeout = 20s;  // From the first byte of a request.
// A body in either direction may fall behind kMinBytesPerSecond by at most kBodyTimeout.
inline constexpr Duration kBodyTimeout = 60s;
inline constexpr std::uint64_t kMinBytesPerSecond = 4096;

// The server side of one HTTP/1.1 connection.
class HttpConnection : private HttpExchange {
 public:
  HttpConnection(Runtime& runtime, std::unique_ptr<Stream> stream, HttpHandler& handler)
      : runtime_(runtime), stream_(std::move(stream)), handler_(handler) {}

  // Returns nothing if the connection ends or stays idle before the first byte of a request.
  Task<std::optional<HttpResult<HttpRequest>>> read_request();
  // Returns whether another request may follow.
  Task<bool> serve_request(const HttpResult<HttpRequest>& request);
  // Call before the destruction. Waits for a slow client to receive the end of its last response.
  Task<> wait_until_sent();
  // Makes the response that has not started yet the last one. It may belong to a later request.
  // A client that gets no responses gets the end of the output instead, once none of its
  // requests is queued.
  void disable_keep_alive();
  // For an idle connection whose client reads no responses, and so would lose its next request to a
  // close. Ends the output, and returns true: the caller must serve it until the client closes.
  bool try_end_output();
  // False while the connection only waits for its client, as after a rejected request.
  bool is_processing_request() const { return is_processing_request_; }
  bool has_partial_request() const { return parser_.has_input(); }

 private:
  Task<HttpResult<Buffer>> read_next() override;
  Address get_remote_address() const override { return stream_->get_remote_address(); }
  std::uint64_t get_connection_id() const override { return id_; }
  std::string_view get_proxied_host() const override { return stream_->proxied_host; }
  bool is_proxied_from_tls() const override { return stream_->is_proxied_from_tls; }
  Duration get_input_age() const override { return read_delays_.get_input_age(); }
  Duration get_max_read_delay() const override {
    return read_delays_.get_max_read_delay(parser_.has_input());
  }
  bool is_first_request() const override { return request_count_ == 1; }
  Duration get_hang_up_age() const override { return stream_->get_hang_up_age(); }
  bool detect_hang_up() override { return has_failed_probe_ || stream_->detect_hang_up(); }
  TimePoint estimate_min_send_time() const override { return last_input_time_ - max_input_gap_; }
  Task<bool> wait_for_hang_up(std::optional<Duration> arrival_age,
                              Duration min_first_delay) override;
  Task<> probe_client(Duration interval);
  Task<bool> send_probe(ProbeKind kind);
  Task<bool> wait_for_acknowledgement();
  void set_replaceable(bool is_replaceable) override { is_processing_request_ = !is_replaceable; }
  Task<Status> send_early_response(const HttpResponse& start, std::string_view padding) override;
  Task<bool> finish_early_response(HttpResponse response);
  Task<HttpResult<void>> receive_input(TimePoint deadline);
  Task<Status> send_bytes(BufferChain bytes);
  Task<Status> send_continue();
  Task<bool> send_response(HttpResponse response, bool has_body);
  Buffer format_header(const HttpResponse& response);
  bool is_response_ignored(const HttpRequest& request) const;
  // Like the end of serve_request, for a response that the client may never read.
  Task<bool> finish_unawaited_request(const HttpRequest& request, HttpResponse response);
  Task<> wait_for_pipelined_input();
  Task<bool> discard_body();
  // Like discard_body, but it waits for no input.
  Task<bool> discard_received_body();
  Task<> send_close_message();
  Task<> close_gracefully(TimePoint min_deadline = {});

  Runtime& runtime_;
  std::unique_ptr<Stream> stream_;
  HttpHandler& handler_;
  const std::uint64_t id_ = runtime_.generate_random();
  HttpParser parser_;
  ReadDelayTracker read_delays_{runtime_, *stream_};
  bool is_keep_alive_ = true;
  bool has_announced_keep_alive_ = false;  // In the header of the last response.
  bool has_ignored_response_ = false;      // That of the last request.
  // No response may follow, because the client reads none. Its requests are still served.
  bool withholds_responses_ = false;
  bool is_pipeline_empty_ = false;  // Such a client has been silent for kPipeliningTimeout.
  bool is_stream_broken_ = false;
  bool is_continue_pending_ = false;
  bool is_processing_request_ = false;
  std::optional<std::size_t> early_body_size_;  // Set while an early response is unfinished.
  std::size_t remaining_early_size_ = 0;        // Of its Content-Length.
  Duration remaining_body_timeout_{};
  std::uint64_t request_count_ = 0;
  TimePoint arrival_time_;                   // Of the current request's header.
  std::optional<Duration> min_arrival_age_;  // Of the earlier writes. It shows a clock skew.
  Duration wall_clock_offset_{};          // From the monotonic clock, at the last of those writes.
  TimePoint last_input_time_;             // Or the end of the previous response, if that is later.
  Duration max_input_gap_{};              // Before and within the current request.
  TimePoint send_deadline_;               // For the client to read all that has been written.
  std::size_t sent_prefix_size_ = 0;      // Of the next status line, by probes.
  const HttpRequest* request_ = nullptr;  // Valid while the handler runs.
  bool has_failed_probe_ = false;
};

}  // namespace dodeca
