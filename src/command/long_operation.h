#pragma once

// Support for operator commands that run for minutes to days, and outlast failures of the cluster.

#include "command/admin_client.h"
#include "command/interrupts.h"

namespace dodeca {

// Prints progress on standard error, and repeats calls while no monitor leads.
// There is no limit on its total time; an explicit --timeout limits each wait.
class LongOperation {
 public:
  // Calls defer_interrupts.
  LongOperation(AdminClient& client, const Arguments& arguments);

  // The line is escaped, so any argument may be a user's text.
  template <class... Args>
  void print_line(fmt::format_string<Args...> format, Args&&... arguments) {
    print_text_line(fmt::vformat(format, fmt::make_format_args(arguments...)));
  }
  // Returns true 2 s after the start of a wait, and then at growing intervals of up to 5 minutes.
  bool is_progress_due();

  void begin_wait();
  Duration get_wait_duration() const { return get_time() - wait_start_time_; }
  // Returns kTimeout with `missing` if the present wait has lasted an explicit --timeout.
  Status check_timeout(std::string_view missing) const;
  std::optional<Duration> get_timeout() const { return timeout_; }
  // Runs the event loop, and with it the caller's background tasks.
  void sleep_for(Duration duration) { client_.run_task(get_runtime().sleep_for(duration)); }

  template <class Request>
  Result<typename Request::Response> call_leader(Request request) {
    if constexpr (requires { request.origin; }) request.origin = client_.get_origin();
    const TimePoint start_time = get_time();
    while (true) {
      auto response = client_.run_task(
          client_.get_connection().call_leader(request, get_time() + kCallTimeout));
      if (response || !should_repeat_call(response.error(), start_time)) return response;
    }
  }
  static bool is_transient(const Error& error);
  // Returns a map that includes every change committed before the call.
  Result<MapPointer> fetch_map();

  AdminClient& get_client() { return client_; }
  Runtime& get_runtime() const { return client_.get_runtime(); }
  TimePoint get_time() const { return get_runtime().get_time(); }
  Duration get_elapsed_duration() const { return get_time() - start_time_; }

 private:
  static constexpr Duration kCallTimeout = 5s;

  void print_text_line(std::string_view line);
  bool should_repeat_call(const Error& error, TimePoint start_time);

  AdminClient& client_;
  std::optional<Duration> timeout_;
  TimePoint start_time_ = get_time();
  TimePoint wait_start_time_;
  TimePoint next_progress_time_;
};

// Rounds to 0.1 s below a minute, to seconds below an hour, and to minutes above.
std::string format_rounded_duration(Duration duration);
// Returns "1GiB of about 4GiB (25%), 100MiB/s, about 31s remaining".
std::string format_transfer(std::uint64_t bytes, std::uint64_t expected_bytes,
                            double bytes_per_second);

}  // namespace dodeca
