#pragma once

#include <string>
#include <string_view>

#include "common/result.h"

namespace dodeca::s3 {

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
  // Whether it has no wildcard and no variable.
  bool is_literal() const;

 private:
  // UTF-8, in which bytes that UTF-8 excludes stand for the wildcards and the variable.
  std::string symbols_;
};

}  // namespace dodeca::s3
