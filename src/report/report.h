#pragma once

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "common/name_list.h"
#include "common/result.h"
#include "common/time.h"

namespace dodeca {

using Json = nlohmann::ordered_json;
using TableRows = std::vector<std::vector<std::string>>;

enum class ExitStatus { kSuccess, kFailure, kUsageError, kRefused, kNoMajority };

// The outcome of a command, in both output formats.
struct Report {
  // Escapes the line, so any argument may be a user's text.
  template <class... Args>
  void add_line(fmt::format_string<Args...> format, Args&&... arguments) {
    add_text_line(fmt::vformat(format, fmt::make_format_args(arguments...)));
  }
  void add_text_line(std::string_view line);
  // Adds aligned columns, after an empty line if there is text already. Adds nothing without rows.
  void add_table(std::vector<std::string> headings, TableRows rows);

  Json json = Json::object();
  std::string text;
  ExitStatus exit_status = ExitStatus::kSuccess;
};

Report make_error_report(const Error& error);

// Returns indented ASCII. Bytes that are not UTF-8 become U+FFFD.
std::string format_json(const Json& json);

// Replaces each byte of a control character, of a bidirectional override and of invalid UTF-8 with
// "\xNN".
std::string escape_for_terminal(std::string_view text);

// Returns "2027-01-06T14:02:00Z".
std::string format_timestamp(WallTime time);
// Returns "14:02:00", preceded by the date if that differs from the date of `now`. In UTC.
std::string format_time_of_day(WallTime time, WallTime now);
// Returns "1 node" or "2 nodes".
std::string format_count(std::uint64_t count, std::string_view noun);

}  // namespace dodeca
