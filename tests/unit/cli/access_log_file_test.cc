#include "daemon/access_log_file.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "scratch_directory.h"

namespace dodeca {
namespace {

using AccessLogFileTest = ScratchDirectoryTest;

std::string read_text(const std::filesystem::path& path) {
  std::ifstream file(path);
  return {std::istreambuf_iterator<char>(file), {}};
}

TEST_F(AccessLogFileTest, ContinuesInANewFileAfterARotation) {
  const std::filesystem::path path = directory_ / "access.log";
  const std::filesystem::path rotated_path = directory_ / "access.log.1";
  std::shared_ptr<AccessLogFile> log = AccessLogFile::open(path).value();
  log->append_line("1\n");
  while (read_text(path).empty()) std::this_thread::sleep_for(1ms);
  std::filesystem::rename(path, rotated_path);
  while (!std::filesystem::exists(path)) std::this_thread::sleep_for(1ms);
  log->append_line("2\n");
  log.reset();
  EXPECT_EQ(read_text(rotated_path), "1\n");
  EXPECT_EQ(read_text(path), "2\n");
}

TEST_F(AccessLogFileTest, BlockedFileDelaysNobodyAndEachLineIsWrittenOrCounted) {
  constexpr std::uint64_t kLineCount = 100'000;
  const std::filesystem::path path = directory_ / "pipe";
  ASSERT_EQ(mkfifo(path.c_str(), 0600), 0);
  const std::shared_ptr<AccessLogFile> log = AccessLogFile::open(path, 100'000).value();
  for (std::uint64_t index = 0; index < kLineCount; ++index) log->append_line("{\"status\":200}\n");
  EXPECT_GT(log->get_dropped_line_count(), 0);

  std::ifstream pipe(path);
  std::uint64_t written_count = 0;
  std::uint64_t dropped_count = 0;
  for (std::string text; written_count + dropped_count < kLineCount && std::getline(pipe, text);) {
    const nlohmann::json line = nlohmann::json::parse(text);
    written_count += line.count("status");
    dropped_count += line.value("dropped_lines", 0);
  }
  EXPECT_EQ(written_count + dropped_count, kLineCount);
  EXPECT_EQ(dropped_count, log->get_dropped_line_count());
}

TEST_F(AccessLogFileTest, ReportsAPathThatCannotBeOpened) {
  EXPECT_TRUE(has_error_code(AccessLogFile::open(directory_), ErrorCode::kIoError));
}

}  // namespace
}  // namespace dodeca
