#pragma once

#include <fmt/core.h>

#include <functional>
#include <string_view>

namespace dodeca {

enum class LogLevel { kDebug, kInfo, kWarning, kError };
// A kJson line has "time", "level", "message" and "fields": each `name={}` of the format string.
enum class LogFormat { kText, kJson };
using LogSink = std::function<void(LogLevel, std::string_view message)>;

// Process-wide settings; change them only while no other thread logs. The default level is kInfo.
// The default sink, which an empty `sink` restores, writes one line to standard error and escapes
// control characters.
void set_log_level(LogLevel minimum_level);
void set_log_format(LogFormat format);
void set_log_sink(LogSink sink);

void write_log(LogLevel level, fmt::string_view format, fmt::format_args arguments);

template <class... Args>
void log_debug(fmt::format_string<Args...> format, Args&&... arguments) {
  write_log(LogLevel::kDebug, format, fmt::make_format_args(arguments...));
}
template <class... Args>
void log_info(fmt::format_string<Args...> format, Args&&... arguments) {
  write_log(LogLevel::kInfo, format, fmt::make_format_args(arguments...));
}
template <class... Args>
void log_warning(fmt::format_string<Args...> format, Args&&... arguments) {
  write_log(LogLevel::kWarning, format, fmt::make_format_args(arguments...));
}
template <class... Args>
void log_error(fmt::format_string<Args...> format, Args&&... arguments) {
  write_log(LogLevel::kError, format, fmt::make_format_args(arguments...));
}

}  // namespace dodeca
