#include "http/http_message.h"

#include "http/text.h"

namespace dodeca {

std::optional<std::string_view> HttpResponse::find_header(std::string_view name) const {
  for (std::string_view lines = header_lines; !lines.empty();) {
    std::string_view line = take_token(lines, '\n');
    if (take_token(line, ':') == name) return trim_whitespace(take_token(line, '\r'));
  }
  return std::nullopt;
}

}  // namespace dodeca
