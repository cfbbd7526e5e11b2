#include "s3/policy/pattern.h"

#include <boost/algorithm/string/replace.hpp>

#include "http/text.h"

namespace dodeca::s3 {
namespace {

constexpr char kAnyText = '\xff';
constexpr char kAnyCharacter = '\xfe';
constexpr char kUserName = '\xfd';

void remove_first_character(std::string_view& text) {
  do {
    text.remove_prefix(1);
  } while (!text.empty() && (text.front() & 0xc0) == 0x80);
}

// After a mismatch, it suffices that the last kAnyText takes one more character.
bool match_symbols(std::string_view symbols, std::string_view text, MatchContext& context) {
  std::optional<std::string_view> retry_symbols;
  std::string_view retry_text;
  while (!text.empty()) {
    if (--context.remaining_step_count < 0) return false;
    if (symbols.starts_with(kAnyText)) {
      symbols.remove_prefix(1);
      if (symbols.empty()) return true;
      retry_symbols = symbols;
      retry_text = text;
    } else if (symbols.starts_with(kAnyCharacter)) {
      symbols.remove_prefix(1);
      remove_first_character(text);
    } else if (symbols.starts_with(text.front())) {
      symbols.remove_prefix(1);
      text.remove_prefix(1);
    } else if (retry_symbols) {
      remove_first_character(retry_text);
      symbols = *retry_symbols;
      text = retry_text;
    } else {
      return false;
    }
  }
  return symbols.find_first_not_of(kAnyText) == symbols.npos;
}

}  // namespace

Result<Pattern> Pattern::parse(std::string_view text, PatternSyntax syntax) {
  Pattern pattern;
  while (!text.empty()) {
    if (syntax.has_variables && consume_prefix(text, "${")) {
      const bool is_closed = text.find('}') != text.npos;
      const std::string_view name = take_token(text, '}');
      if (is_closed && is_equal_ignoring_case(name, "aws:username")) {
        pattern.symbols_ += kUserName;
      } else if (is_closed && (name == "*" || name == "?" || name == "$")) {
        pattern.symbols_ += name;
      } else {
        return make_error(ErrorCode::kInvalidArgument,
                          "variable={} is not supported; the only one is ${{aws:username}}", name);
      }
      continue;
    }
    char symbol = text.front();
    text.remove_prefix(1);
    if (syntax.has_wildcards && symbol == '*') symbol = kAnyText;
    if (syntax.has_wildcards && symbol == '?') symbol = kAnyCharacter;
    pattern.symbols_ += symbol;
  }
  return pattern;
}

bool Pattern::matches(std::string_view text, MatchContext& context) const {
  if (symbols_.find(kUserName) == symbols_.npos) return match_symbols(symbols_, text, context);
  return !context.user_name.empty() &&
         match_symbols(expand_user_name(context.user_name), text, context);
}

Match Pattern::match_prefix(std::string_view prefix, MatchContext& context) const {
  if (context.user_name.empty() && symbols_.find(kUserName) != symbols_.npos) return Match::kNo;
  const std::string symbols = expand_user_name(context.user_name);
  if (symbols.ends_with(kAnyText) && match_symbols(symbols, prefix, context)) return Match::kYes;
  for (const char symbol : symbols) {
    if (prefix.empty() || symbol == kAnyText) return Match::kUnknown;
    if (symbol == kAnyCharacter) {
      remove_first_character(prefix);
    } else if (!consume_prefix(prefix, {&symbol, 1})) {
      break;
    }
  }
  return Match::kNo;
}

std::string Pattern::expand_user_name(std::string_view user_name) const {
  return boost::replace_all_copy(symbols_, std::string(1, kUserName), user_name);
}

bool Pattern::is_literal() const {
  return symbols_.find_first_of({kAnyText, kAnyCharacter, kUserName}) == symbols_.npos;
}

}  // namespace dodeca::s3
