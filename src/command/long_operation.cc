#include "command/long_operation.h"

#include <csignal>
#include <iostream>

#include "common/units.h"

namespace dodeca {
namespace {

constexpr Duration kMinProgressInterval = 2s;
constexpr Duration kMaxProgressInterval = 5min;
constexpr double kMaxRemainingSeconds = 1e9;

}  // namespace

LongOperation::LongOperation(AdminClient& client, const Arguments& arguments) : client_(client) {
  if (arguments.is_specified("timeout")) timeout_ = arguments.get_duration("timeout");
  defer_interrupts();
  // The loss of the progress output must not end the operation while nodes are down.
  std::signal(SIGPIPE, SIG_IGN);
  begin_wait();
}

void LongOperation::print_text_line(std::string_view line) {
  const WallTime now = get_runtime().get_wall_time();
  std::cerr << fmt::format("{}  {}\n", format_time_of_day(now, now), escape_for_terminal(line));
}

bool LongOperation::is_progress_due() {
  if (get_time() < next_progress_time_) return false;
  next_progress_time_ =
      get_time() + std::clamp(get_wait_duration() / 5, kMinProgressInterval, kMaxProgressInterval);
  return true;
}

void LongOperation::begin_wait() {
  wait_start_time_ = get_time();
  next_progress_time_ = wait_start_time_ + kMinProgressInterval;
}

Status LongOperation::check_timeout(std::string_view missing) const {
  if (!timeout_ || get_wait_duration() < *timeout_) return {};
  return make_error(ErrorCode::kTimeout, "timeout={} expired: {}", format_duration(*timeout_),
                    missing);
}

bool LongOperation::is_transient(const Error& error) {
  return error.code == ErrorCode::kNoMajority || error.code == ErrorCode::kTimeout ||
         error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kOverloaded;
}

bool LongOperation::should_repeat_call(const Error& error, TimePoint start_time) {
  if (!is_transient(error) || !check_interrupts() ||
      (timeout_ && get_time() >= start_time + *timeout_)) {
    return false;
  }
  if (is_progress_due()) print_line("Waiting for the monitors: {}", error.message);
  sleep_for(250ms);
  return true;
}

Result<MapPointer> LongOperation::fetch_map() {
  ClusterConnection& connection = client_.get_connection();
  const TimePoint start_time = get_time();
  while (true) {
    const Status status = client_.run_task(connection.refresh_map(get_time() + kCallTimeout));
    if (status) return connection.get_map();
    if (!should_repeat_call(status.error(), start_time)) return Failure(status.error());
  }
}

std::string format_rounded_duration(Duration duration) {
  if (duration < 1min) {
    return fmt::format("{:.1f}s", std::chrono::duration<double>(duration).count());
  }
  if (duration < 1h) return format_duration(std::chrono::round<std::chrono::seconds>(duration));
  return format_duration(std::chrono::round<std::chrono::minutes>(duration));
}

std::string format_transfer(std::uint64_t bytes, std::uint64_t expected_bytes,
                            double bytes_per_second) {
  const std::string rate = format_rate(static_cast<std::uint64_t>(bytes_per_second));
  if (bytes >= expected_bytes) return fmt::format("{}, {}", format_size(bytes), rate);
  std::string text = fmt::format("{} of about {} ({}%), {}", format_size(bytes),
                                 format_size(expected_bytes), 100 * bytes / expected_bytes, rate);
  if (bytes_per_second > 0) {
    const std::chrono::duration<double> remaining(std::min(
        static_cast<double>(expected_bytes - bytes) / bytes_per_second, kMaxRemainingSeconds));
    text += fmt::format(", about {} remaining",
                        format_rounded_duration(std::chrono::ceil<Duration>(remaining)));
  }
  return text;
}

}  // namespace dodeca
