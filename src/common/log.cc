#include "common/log.h"

#include <fmt/chrono.h>

#include <array>
#include <cstdio>
#include <cstdlib>

#include "common/check.h"

namespace dodeca {
namespace {

LogLevel global_minimum_level = LogLevel::kInfo;
LogSink global_sink;

void write_to_standard_error(LogLevel level, std::string_view message) {
  constexpr std::array kLevelNames = {"DEBUG", "INFO", "WARNING", "ERROR"};
  const auto now = std::chrono::system_clock::now();
  std::string line =
      fmt::format("{:%FT%T}.{:03}Z {} ", fmt::gmtime(std::chrono::system_clock::to_time_t(now)),
                  now.time_since_epoch() / std::chrono::milliseconds(1) % 1000,
                  kLevelNames.at(static_cast<std::size_t>(level)));
  for (const char character : message) {
    if (static_cast<unsigned char>(character) < ' ' || character == '\x7f') {
      line += fmt::format("\\x{:02x}", character);
    } else {
      line += character;
    }
  }
  line += '\n';
  std::fputs(line.c_str(), stderr);
}

}  // namespace

void set_log_level(LogLevel minimum_level) { global_minimum_level = minimum_level; }

void set_log_sink(LogSink sink) { global_sink = std::move(sink); }

void write_log(LogLevel level, fmt::string_view format, fmt::format_args arguments) {
  if (level < global_minimum_level) return;
  const std::string message = fmt::vformat(format, arguments);
  if (global_sink) {
    global_sink(level, message);
  } else {
    write_to_standard_error(level, message);
  }
}

void abort_on_failed_check(std::string_view condition, const char* file, int line) {
  write_to_standard_error(LogLevel::kError,
                          fmt::format("check failed at {}:{}: {}", file, line, condition));
  std::abort();
}

}  // namespace dodeca
