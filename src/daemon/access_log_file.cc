#include "daemon/access_log_file.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "common/log.h"

namespace dodeca {
namespace {

constexpr std::chrono::milliseconds kWriteInterval = 50ms;

// With O_RDWR, a named pipe neither needs a reader to open nor raises SIGPIPE without one.
FileDescriptor open_file(const std::filesystem::path& path) {
  return FileDescriptor(
      ::open(path.c_str(), O_RDWR | O_CREAT | O_APPEND | O_NONBLOCK | O_CLOEXEC, 0640));
}

std::string get_error_text() { return std::generic_category().message(errno); }

}  // namespace

Result<std::shared_ptr<AccessLogFile>> AccessLogFile::open(std::filesystem::path path,
                                                           std::size_t buffer_size) {
  FileDescriptor file = open_file(path);
  if (file.get() < 0) {
    return make_error(ErrorCode::kIoError, "cannot open access_log={}: {}", path.string(),
                      get_error_text());
  }
  return std::make_shared<AccessLogFile>(std::move(path), std::move(file), buffer_size);
}

AccessLogFile::AccessLogFile(std::filesystem::path path, FileDescriptor file,
                             std::size_t buffer_size)
    : path_(std::move(path)),
      buffer_size_(buffer_size),
      file_(std::move(file)),
      thread_([this](const std::stop_token& stop_token) { run_writer(stop_token); }) {}

void AccessLogFile::append_line(std::string_view line) {
  const std::lock_guard lock(mutex_);
  if (lines_.size() + line.size() <= buffer_size_) {
    lines_ += line;
  } else {
    ++dropped_line_count_;
  }
}

// Unwritten bytes are kept, so that a line that a failure has interrupted is completed.
void AccessLogFile::run_writer(const std::stop_token& stop_token) {
  std::string bytes;
  while (!stop_token.stop_requested()) {
    std::this_thread::sleep_for(kWriteInterval);
    reopen_if_rotated();
    if (bytes.empty()) bytes = take_lines();
    write_bytes(bytes);
  }
  bytes += take_lines();
  write_bytes(bytes);
  if (bytes.empty()) return;
  log_warning("access_log={} lacks its last line_count={} lines", path_.string(),
              std::ranges::count(bytes, '\n'));
}

std::string AccessLogFile::take_lines() {
  std::unique_lock lock(mutex_);
  std::string lines = std::exchange(lines_, {});
  const std::uint64_t line_count = dropped_line_count_ - reported_line_count_;
  lock.unlock();
  if (line_count > 0) lines += s3::format_drop_line(std::chrono::system_clock::now(), line_count);
  reported_line_count_ += line_count;
  return lines;
}

void AccessLogFile::reopen_if_rotated() {
  struct stat named_file{};
  struct stat present_file{};
  if (stat(path_.c_str(), &named_file) == 0 && fstat(file_.get(), &present_file) == 0 &&
      named_file.st_dev == present_file.st_dev && named_file.st_ino == present_file.st_ino) {
    return;
  }
  if (FileDescriptor file = open_file(path_); file.get() >= 0) file_ = std::move(file);
}

void AccessLogFile::write_bytes(std::string& bytes) {
  std::string_view remainder = bytes;
  while (!remainder.empty()) {
    const ssize_t size = write(file_.get(), remainder.data(), remainder.size());
    if (size > 0) {
      remainder.remove_prefix(size);
      is_failing_ = false;
    } else if (errno == EAGAIN) {
      pollfd request{.fd = file_.get(), .events = POLLOUT};
      if (poll(&request, 1, kWriteInterval.count()) <= 0) break;
    } else {
      if (!std::exchange(is_failing_, true))
        log_warning("cannot write access_log={}: {}", path_.string(), get_error_text());
      break;
    }
  }
  bytes.erase(0, bytes.size() - remainder.size());
}

}  // namespace dodeca
