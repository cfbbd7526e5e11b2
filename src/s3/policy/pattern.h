#pragma once

#include <string>
#include <string_view>

#include "common/result.h"

namespace dodeca::s3 {

// A truth value. kUnknown depends on data that has not been read yet. In this order, std::min is
// the conjunction and std::max the disjunction.
enum class Match { kNo, kUnknown, kYes };

inline Match make_match(bool value) { return value ? Match::kYes : Match::kNo; }
inline Match negate_match(Match match) {
  return match == Match::kUnknown ? match : make_match(match == Match::kNo);
}

struct PatternSyntax {
  bool has_wildcards = true;   // '*' is any text, and '?' one character.
  bool has_variables = false;  // ${aws:username}, and ${*}, ${?} and ${$} for those characters.
};

// A string of a policy that is compared with a value of a request.
class Pattern {
 public:
  // `text` must be UTF-8. Fails for an unknown variable.
  static Result<Pattern> parse(std::string_view text, PatternSyntax syntax = {});

  // A pattern with ${aws:username} matches nothing if `user_name` is empty. The time is at most
  // proportional to the product of the two sizes.
  bool matches(std::string_view text, std::string_view user_name = {}) const;
  // Returns kYes if it matches every text that begins with `prefix`, and kNo if it matches none.
  Match match_prefix(std::string_view prefix, std::string_view user_name) const;
  // Whether it has no wildcard and no variable.
  bool is_literal() const;

 private:
  std::string expand_user_name(std::string_view user_name) const;

  // UTF-8, in which bytes that UTF-8 excludes stand for the wildcards and the variable.
  std::string symbols_;
};

}  // namespace dodeca::s3
