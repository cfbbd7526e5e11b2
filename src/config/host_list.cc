#include "config/host_list.h"

#include <algorithm>
#include <sstream>

#include "config/files.h"

namespace dodeca {

std::vector<std::string> parse_host_list(std::string_view text) {
  std::string normalized_text(remove_byte_order_mark(text));
  std::ranges::replace(normalized_text, '\r', '\n');
  std::vector<std::string> words;
  std::istringstream lines(normalized_text);
  for (std::string line; std::getline(lines, line);) {
    std::istringstream content(line.substr(0, line.find('#')));
    for (std::string word; content >> word;) words.push_back(word);
  }
  return words;
}

}  // namespace dodeca
