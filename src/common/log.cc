#include "common/log.h"

#include <fmt/chrono.h>

#include <array>
#include <atomic>
#include <cstdlib>
#include <nlohmann/json.hpp>

#include "common/check.h"
#include "common/log_output.h"

namespace dodeca {
namespace {

LogLevel global_minimum_level = LogLevel::kInfo;
LogFormat global_format = LogFormat::kText;
LogSink global_sink;
std::atomic<std::uint64_t> global_dropped_line_count = 0;

std::string format_text_line(std::string_view time, std::string_view level,
                             std::string_view message) {
  std::string line = fmt::format("{} {} ", time, level);
  for (const char character : message) {
    if (static_cast<unsigned char>(character) < ' ' || character == '\x7f') {
      line += fmt::format("\\x{:02x}", character);
    } else {
      line += character;
    }
  }
  return line;
}

// Returns "name" if `text` ends with `name=` or `name="`, or else the empty string.
std::string_view find_field_name(std::string_view text) {
  if (text.ends_with('"')) text.remove_suffix(1);
  if (!text.ends_with('=')) return "";
  text.remove_suffix(1);
  return text.substr(text.find_last_not_of("abcdefghijklmnopqrstuvwxyz0123456789_") + 1);
}

// The names come from the format string, so no argument can forge a field.
nlohmann::ordered_json extract_fields(std::string_view format, fmt::format_args arguments) {
  auto fields = nlohmann::ordered_json::object();
  for (int index = 0;; ++index) {
    const std::size_t start = format.find('{');
    const std::size_t end = format.find_first_of("{}", start + 1);
    if (start == format.npos || format[end] == '{') return fields;  // An escaped or nested brace.
    const std::string_view specification = format.substr(start + 1, end - start - 1);
    if (const std::string_view name = find_field_name(format.substr(0, start)); !name.empty()) {
      const bool has_index = !specification.empty() && specification.front() != ':';
      fields[std::string(name)] = fmt::vformat(
          fmt::format("{{{}{}}}", has_index ? "" : std::to_string(index), specification),
          arguments);
    }
    format.remove_prefix(end + 1);
  }
}

std::string format_json_line(std::string_view time, std::string_view level, std::string_view format,
                             fmt::format_args arguments) {
  const nlohmann::ordered_json json = {{"time", time},
                                       {"level", level},
                                       {"message", fmt::vformat(format, arguments)},
                                       {"fields", extract_fields(format, arguments)}};
  return json.dump(-1, ' ', /*ensure_ascii=*/true, nlohmann::json::error_handler_t::replace);
}

std::string format_line(LogLevel level, fmt::string_view format, fmt::format_args arguments) {
  constexpr std::array kLevelNames = {"DEBUG", "INFO", "WARNING", "ERROR"};
  const char* level_name = kLevelNames.at(static_cast<std::size_t>(level));
  const auto now = std::chrono::system_clock::now();
  const std::string time =
      fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(std::chrono::system_clock::to_time_t(now)),
                  now.time_since_epoch() / std::chrono::milliseconds(1) % 1000);
  const std::string line =
      global_format == LogFormat::kJson
          ? format_json_line(time, level_name, {format.data(), format.size()}, arguments)
          : format_text_line(time, level_name, fmt::vformat(format, arguments));
  return line + '\n';
}

void write_to_standard_error(LogLevel level, fmt::string_view format, fmt::format_args arguments) {
  const std::uint64_t dropped_count = global_dropped_line_count.exchange(0);
  std::string text;
  if (dropped_count > 0) {
    text =
        format_line(LogLevel::kWarning, "dropped line_count={} while standard error was not read",
                    fmt::make_format_args(dropped_count));
  }
  text += format_line(level, format, arguments);
  if (!write_log_line(text)) global_dropped_line_count += dropped_count + 1;
}

}  // namespace

void set_log_level(LogLevel minimum_level) { global_minimum_level = minimum_level; }

void set_log_format(LogFormat format) { global_format = format; }

void set_log_sink(LogSink sink) { global_sink = std::move(sink); }

void write_log(LogLevel level, fmt::string_view format, fmt::format_args arguments) {
  if (level < global_minimum_level) return;
  if (global_sink) {
    global_sink(level, fmt::vformat(format, arguments));
  } else {
    write_to_standard_error(level, format, arguments);
  }
}

void abort_on_failed_check(std::string_view condition, const char* file, int line) {
  write_to_standard_error(LogLevel::kError, "check failed at {}:{}: {}",
                          fmt::make_format_args(file, line, condition));
  std::abort();
}

}  // namespace dodeca
