#include "config/host_list.h"

#include <sstream>

namespace dodeca {

std::vector<std::string> parse_host_list(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  std::vector<std::string> words;
  std::istringstream lines{std::string(text)};
  for (std::string line; std::getline(lines, line);) {
    std::istringstream content(line.substr(0, line.find('#')));
    for (std::string word; content >> word;) words.push_back(word);
  }
  return words;
}

}  // namespace dodeca
