#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <array>

#include "common/log.h"

namespace dodeca {
namespace {

// Logs 2 MB into a pipe that nobody reads, and then reads it. SIGALRM ends a blocked process.
bool log_to_stalled_pipe() {
  alarm(60);
  std::array<int, 2> descriptors{};
  if (pipe(descriptors.data()) != 0 || dup2(descriptors[1], STDERR_FILENO) < 0 ||
      fcntl(descriptors[0], F_SETFL, O_NONBLOCK) != 0) {
    return false;
  }
  for (int index = 0; index < 2000; ++index)
    log_error("index={} {}", index, std::string(1000, 'x'));
  std::string text;
  std::array<char, 4096> chunk{};
  ssize_t size = 0;
  while (text.find("dropped line_count=") == text.npos &&
         (size = read(descriptors[0], chunk.data(), chunk.size())) > 0) {
    text.append(chunk.data(), size);
    log_error("the reader has resumed");
  }
  return size > 0 && text.find("index=900 ") != text.npos && text.find("index=1999 ") == text.npos;
}

TEST(LogOutputDeathTest, StalledReaderDoesNotBlockTheProcess) {
  EXPECT_EXIT(_exit(log_to_stalled_pipe() ? 0 : 1), testing::ExitedWithCode(0), "");
}

// Logs 200 kB into a pipe, and then reads it without logging. SIGALRM ends a blocked process.
bool read_buffered_lines() {
  alarm(20);
  std::array<int, 2> descriptors{};
  if (pipe(descriptors.data()) != 0 || dup2(descriptors[1], STDERR_FILENO) < 0) return false;
  for (int index = 0; index < 200; ++index) log_error("{} index={}", std::string(1000, 'x'), index);
  std::string text;
  for (std::array<char, 4096> chunk{}; !text.ends_with("index=199\n");) {
    const ssize_t size = read(descriptors[0], chunk.data(), chunk.size());
    if (size <= 0) return false;
    text.append(chunk.data(), size);
  }
  return true;
}

TEST(LogOutputDeathTest, ResumedReaderGetsTheBufferedLines) {
  EXPECT_EXIT(_exit(read_buffered_lines() ? 0 : 1), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace dodeca
