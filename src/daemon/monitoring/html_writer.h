#pragma once

#include "report/report.h"

namespace dodeca {

// Escapes markup, and also what escape_for_terminal escapes.
inline std::string escape_html(std::string_view text) {
  std::string escaped;
  for (const char character : escape_for_terminal(text)) {
    if (std::string_view("&<>\"'").find(character) == std::string_view::npos) {
      escaped += character;
    } else {
      escaped += fmt::format("&#{};", int{character});
    }
  }
  return escaped;
}

// Only a format string can contain markup: every argument that is not a number is escaped.
class HtmlWriter {
 public:
  template <class... Args>
  void add_markup(fmt::format_string<const Args&...> format, const Args&... arguments) {
    append_formatted(format, escape_argument(arguments)...);
  }
  std::string take_text() { return std::move(text_); }

 private:
  template <class T>
  static auto escape_argument(const T& value) {
    if constexpr (std::is_arithmetic_v<T>) {
      return value;
    } else {
      return escape_html(value);
    }
  }
  template <class... Args>
  void append_formatted(fmt::string_view format, const Args&... arguments) {
    fmt::vformat_to(std::back_inserter(text_), format, fmt::make_format_args(arguments...));
  }

  std::string text_;
};

}  // namespace dodeca
