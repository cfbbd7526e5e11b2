#include "report/report.h"

#include <fmt/chrono.h>

#include <boost/locale/utf.hpp>
#include <ranges>

#include "common/ids.h"

namespace dodeca {
namespace {

bool is_printable(char32_t code_point) {
  const bool is_control = code_point < 0x20 || (code_point >= 0x7f && code_point < 0xa0);
  const bool changes_layout = (code_point >= 0x2028 && code_point <= 0x202e) ||
                              (code_point >= 0x2066 && code_point <= 0x2069);
  return code_point <= 0x10ffff && !is_control && !changes_layout;
}

std::string_view get_error_code_name(ErrorCode code) {
  constexpr std::array kNames = {"INTERNAL",       "INVALID_ARGUMENT",  "NOT_FOUND",
                                 "ALREADY_EXISTS", "PERMISSION_DENIED", "FAILED_PRECONDITION",
                                 "TIMEOUT",        "UNAVAILABLE",       "OVERLOADED",
                                 "NO_SPACE",       "CORRUPTION",        "IO_ERROR",
                                 "NOT_LEADER",     "NO_MAJORITY",       "STALE_EPOCH",
                                 "UNSAFE",         "INVALID_RANGE"};
  return to_integer(code) < kNames.size() ? kNames[to_integer(code)] : "UNKNOWN";
}

ExitStatus get_exit_status(ErrorCode code) {
  if (code == ErrorCode::kInvalidArgument) return ExitStatus::kUsageError;
  if (code == ErrorCode::kUnsafe) return ExitStatus::kRefused;
  if (code == ErrorCode::kNoMajority) return ExitStatus::kNoMajority;
  return ExitStatus::kFailure;
}

std::tm convert_to_utc(WallTime time) {
  return fmt::gmtime(std::chrono::system_clock::to_time_t(time));
}

}  // namespace

void Report::add_text_line(std::string_view line) { text += escape_for_terminal(line) + '\n'; }

void Report::add_table(std::vector<std::string> headings, TableRows rows) {
  if (rows.empty()) return;
  if (!text.empty()) text += '\n';
  std::vector<std::size_t> widths(headings.size());
  rows.insert(rows.begin(), std::move(headings));
  for (std::vector<std::string>& row : rows) {
    for (std::size_t column = 0; column < row.size(); ++column) {
      row[column] = escape_for_terminal(row[column]);
      widths.at(column) = std::max(widths.at(column), row[column].size());
    }
  }
  for (const std::vector<std::string>& row : rows) {
    std::string line;
    for (std::size_t column = 0; column < row.size(); ++column) {
      line += fmt::format("{:{}}  ", row[column], widths[column]);
    }
    text += line.substr(0, line.find_last_not_of(' ') + 1) + '\n';
  }
}

Report make_error_report(const Error& error) {
  Report report{.exit_status = get_exit_status(error.code)};
  report.json["error"] = {{"code", get_error_code_name(error.code)}, {"message", error.message}};
  std::string_view prefix = "error: ";
  for (const auto line : std::views::split(error.message, '\n')) {
    report.add_line("{}{}", std::exchange(prefix, "  "),
                    std::string_view(line.begin(), line.end()));
  }
  return report;
}

std::string format_json(const Json& json) {
  return json.dump(2, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace) + '\n';
}

std::string escape_for_terminal(std::string_view text) {
  std::string escaped;
  for (const char* position = text.begin(); position != text.end();) {
    const char* next = position;
    if (is_printable(boost::locale::utf::utf_traits<char>::decode(next, text.end()))) {
      escaped.append(position, next);
      position = next;
    } else {
      escaped += fmt::format("\\x{:02x}", static_cast<unsigned char>(*position++));
    }
  }
  return escaped;
}

std::string format_timestamp(WallTime time) {
  return fmt::format("{:%FT%T}Z", convert_to_utc(time));
}

std::string format_time_of_day(WallTime time, WallTime now) {
  if (std::chrono::floor<std::chrono::days>(time) == std::chrono::floor<std::chrono::days>(now)) {
    return fmt::format("{:%T}", convert_to_utc(time));
  }
  return fmt::format("{:%F %T}", convert_to_utc(time));
}

std::string format_count(std::uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

}  // namespace dodeca
