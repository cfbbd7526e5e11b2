#include "common/log_output.h"

#include <poll.h>
#include <unistd.h>

#include <climits>
#include <cstdlib>
#include <mutex>
#include <string>
#include <thread>
#include <utility>

namespace dodeca {
namespace {

constexpr std::size_t kMaxBufferSize = 1 << 20;
// A reader that accepts nothing for this long has stalled.
constexpr int kStallTimeoutMs = 100;

class LogOutput {
 public:
  bool append_line(std::string_view line) {
    const std::lock_guard lock(mutex_);
    flush_buffer(0);
    const bool is_stalled = !buffer_.empty();
    if (is_stalled && buffer_.size() + line.size() > kMaxBufferSize) return false;
    buffer_ += line;
    if (!is_stalled) flush_buffer(kStallTimeoutMs);
    if (!buffer_.empty() && !std::exchange(has_flush_thread_, true)) {
      std::thread([this] { flush_until_empty(); }).detach();
    }
    return true;
  }

 private:
  void flush_until_empty() {
    while (true) {
      std::this_thread::sleep_for(std::chrono::milliseconds(kStallTimeoutMs));
      const std::lock_guard lock(mutex_);
      flush_buffer(0);
      has_flush_thread_ = !buffer_.empty();
      if (!has_flush_thread_) return;
    }
  }

  // A writable descriptor accepts PIPE_BUF bytes without blocking.
  void flush_buffer(int timeout_ms) {
    pollfd output{.fd = STDERR_FILENO, .events = POLLOUT};
    std::string_view remainder = buffer_;
    while (!remainder.empty() && TEMP_FAILURE_RETRY(poll(&output, 1, timeout_ms)) != 0) {
      const std::string_view chunk = remainder.substr(0, PIPE_BUF);
      const ssize_t size = TEMP_FAILURE_RETRY(write(STDERR_FILENO, chunk.data(), chunk.size()));
      remainder.remove_prefix(size > 0 ? size : remainder.size());
    }
    buffer_.erase(0, buffer_.size() - remainder.size());
  }

  std::mutex mutex_;
  std::string buffer_;
  bool has_flush_thread_ = false;
};

}  // namespace

bool write_log_line(std::string_view line) {
  // Never destroyed, because other threads may log during the exit.
  static LogOutput* const output = [] {
    std::atexit([] { write_log_line(""); });
    return new LogOutput;
  }();
  return output->append_line(line);
}

}  // namespace dodeca
