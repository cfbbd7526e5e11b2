#pragma once

#include <atomic>
#include <filesystem>
#include <mutex>
#include <thread>

#include "runtime/linux/file_descriptor.h"
#include "s3/reporting/access_log.h"

namespace dodeca {

// Appends the lines to a file or a named pipe, on a thread of its own. While that is slow or fails,
// it buffers them, and then drops and counts them. It creates the file again after a rotation.
class AccessLogFile final : public s3::AccessLog {
 public:
  // It buffers at most twice `buffer_size` bytes.
  static Result<std::shared_ptr<AccessLogFile>> open(std::filesystem::path path,
                                                     std::size_t buffer_size = 16 << 20);
  AccessLogFile(std::filesystem::path path, FileDescriptor file, std::size_t buffer_size);

  void append_line(std::string_view line) override;
  std::uint64_t get_dropped_line_count() const { return dropped_line_count_; }

 private:
  void run_writer(const std::stop_token& stop_token);
  // Returns the buffered lines, and after them one for the lines dropped since the last call.
  std::string take_lines();
  void reopen_if_rotated();
  // Removes the written bytes from `bytes`.
  void write_bytes(std::string& bytes);

  const std::filesystem::path path_;
  const std::size_t buffer_size_;
  std::atomic<std::uint64_t> dropped_line_count_ = 0;
  std::mutex mutex_;  // Guards lines_, and is never held during I/O.
  std::string lines_;
  // Only the thread uses these three.
  FileDescriptor file_;
  std::uint64_t reported_line_count_ = 0;
  bool is_failing_ = false;
  std::jthread thread_;
};

}  // namespace dodeca
