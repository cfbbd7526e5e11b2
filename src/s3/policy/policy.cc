#include "s3/policy/policy.h"

#include <algorithm>

#include "http/text.h"
#include "map/identity_change.h"

namespace dodeca::s3 {
namespace {

template <class Entry, class Predicate>
bool matches_element(const PolicyElement<Entry>& element, const Predicate& predicate) {
  return std::ranges::any_of(element.entries, predicate) != element.is_negated;
}

// As in AWS, a denial for the account covers its users, and an allowance does not.
bool matches_principal(const Statement& statement, std::string_view principal) {
  const bool covers_users = statement.is_denial && !statement.principals.is_negated;
  return matches_element(statement.principals, [&](const std::string& name) {
    return name == "*" || name == principal ||
           (name == kRootPrincipal && covers_users && !principal.empty());
  });
}

Match match_resource(const PolicyElement<Pattern>& resources, const PolicyRequest& request,
                     MatchContext& context) {
  Match match = Match::kNo;
  for (const Pattern& arn : resources.entries) {
    match = std::max(match, request.is_resource_prefix
                                ? arn.match_prefix(request.resource, context)
                                : make_match(arn.matches(request.resource, context)));
    if (match == Match::kYes) break;
  }
  return resources.is_negated ? negate_match(match) : match;
}

Match match_statement(const Statement& statement, const PolicyRequest& request,
                      std::string_view lowercase_action, MatchContext& context) {
  const auto matches_action = [&](const Pattern& name) { return name.matches(lowercase_action); };
  if (!matches_principal(statement, request.principal) ||
      !matches_element(statement.actions, matches_action)) {
    return Match::kNo;
  }
  Match match = match_resource(statement.resources, request, context);
  for (const Condition& condition : statement.conditions) {
    if (match == Match::kNo) break;
    match = std::min(match, condition.evaluate(request.conditions, context));
  }
  return context.is_exhausted() ? Match::kUnknown : match;
}

}  // namespace

Verdict evaluate_policy(const Policy& policy, const PolicyRequest& request) {
  const std::string action = convert_to_lowercase(request.action);
  Verdict verdict;
  MatchContext context{request.user_name};
  for (const Statement& statement : policy.statements) {
    Match& match = statement.is_denial ? verdict.denial : verdict.allowance;
    if (match != Match::kYes)
      match = std::max(match, match_statement(statement, request, action, context));
  }
  verdict.is_exhausted = context.is_exhausted();
  return verdict;
}

std::optional<std::string_view> parse_iam_arn(std::string_view arn) {
  if (consume_prefix(arn, make_iam_arn("")) || consume_prefix(arn, "arn:aws:iam:::")) return arn;
  return std::nullopt;
}

std::string_view get_user_name(std::string_view principal) {
  return consume_prefix(principal, kUserPrefix) ? principal : std::string_view();
}

}  // namespace dodeca::s3
