#include "protocol/list_protocol.h"

namespace dodeca {

std::optional<std::string_view> find_common_prefix(std::string_view name, std::string_view prefix,
                                                   std::string_view delimiter) {
  if (delimiter.empty()) return std::nullopt;
  const std::size_t position = name.find(delimiter, prefix.size());
  if (position == std::string_view::npos) return std::nullopt;
  return name.substr(0, position + delimiter.size());
}

std::optional<std::string> get_prefix_end(std::string_view prefix) {
  while (prefix.ends_with('\xff')) prefix.remove_suffix(1);
  if (prefix.empty()) return std::nullopt;
  std::string end(prefix);
  end.back() = static_cast<char>(static_cast<unsigned char>(end.back()) + 1);
  return end;
}

}  // namespace dodeca
