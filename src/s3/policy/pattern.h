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

// The state of the matches in one evaluation of a policy.
struct MatchContext {
  bool is_exhausted() const { return remaining_step_count < 0; }

  std::string_view user_name;
  // About 2 ms. After that, no pattern matches, and the evaluation has no result.
  std::int64_t remaining_step_count = 1 << 20;
};

// A string of a policy that is compared with a value of a request.
class Pattern {
 public:
  // `text` must be UTF-8. Fails for an unknown variable.
  static Result<Pattern> parse(std::string_view text, PatternSyntax syntax = {});

  // A pattern with ${aws:username} matches nothing if the user name is empty. The number of steps
  // can reach the product of the two sizes.
  bool matches(std::string_view text, MatchContext& context) const;
  bool matches(std::string_view text, std::string_view user_name = {}) const {
    MatchContext context{user_name};
    return matches(text, context);
  }
  // Returns kYes if it matches every text that begins with `prefix`, and kNo if it matches none.
  Match match_prefix(std::string_view prefix, MatchContext& context) const;
  // Whether it has no wildcard and no variable.
  bool is_literal() const;

 private:
  std::string expand_user_name(std::string_view user_name) const;

  // UTF-8, in which bytes that UTF-8 excludes stand for the wildcards and the variable.
  std::string symbols_;
};

}  // namespace dodeca::s3
