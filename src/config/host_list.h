#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace dodeca {

// Returns the words of `text`. It ignores a byte order mark, and comments from '#' to a line's end.
std::vector<std::string> parse_host_list(std::string_view text);

}  // namespace dodeca
