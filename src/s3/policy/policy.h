#pragma once

// Policies in AWS's language. docs/policies.md lists what they may contain.

#include "s3/policy/condition.h"

namespace dodeca::s3 {

// The cluster is one account.
inline constexpr std::string_view kAccountId = "000000000000";
inline constexpr std::string_view kS3ArnPrefix = "arn:aws:s3:::";
// The name of the principal of a key without a user. The others are "user/NAME" and "role/NAME".
inline constexpr std::string_view kRootPrincipal = "root";

inline std::string make_iam_arn(std::string_view principal) {
  return fmt::format("arn:aws:iam::{}:{}", kAccountId, principal);
}

// The value of an element such as Action, or of its counterpart NotAction.
template <class Entry>
struct PolicyElement {
  std::vector<Entry> entries;
  bool is_negated = false;
};

struct Statement {
  bool is_denial = false;
  // Each is "*" or the name of a principal. An identity's policy has "*".
  PolicyElement<std::string> principals;
  PolicyElement<Pattern> actions;  // In lowercase.
  PolicyElement<Pattern> resources;
  std::vector<Condition> conditions;
};

struct Policy {
  std::vector<Statement> statements;
  // Whether it allows anything to everybody, by S3's definition.
  bool is_public = false;
};

// Returns the NAME of "user/NAME", and nothing for another principal.
std::string_view get_user_name(std::string_view principal);

struct PolicyRequest {
  std::string_view principal;  // Empty for an anonymous request.
  std::string_view action;
  std::string resource;  // An ARN.
  const ConditionSource& conditions;
  bool is_resource_prefix = false;  // The rest of the ARN is not known yet.
  // The value of ${aws:username}, also if `principal` is later replaced by its account.
  std::string_view user_name = get_user_name(principal);
};

// Whether a statement allows a request, and whether one denies it.
struct Verdict {
  Match allowance = Match::kNo;
  Match denial = Match::kNo;
  bool is_exhausted = false;  // The limit of match steps has left statements undecided.
};

Verdict evaluate_policy(const Policy& policy, const PolicyRequest& request);

// Returns the rest of an IAM ARN of this cluster. The account may be omitted.
std::optional<std::string_view> parse_iam_arn(std::string_view arn);

}  // namespace dodeca::s3
