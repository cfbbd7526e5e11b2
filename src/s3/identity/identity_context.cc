#include "s3/identity/identity_context.h"

#include "map/identity_change.h"
#include "s3/authorization/authorizer.h"

namespace dodeca::s3 {

S3Result<std::string> IdentityContext::get_name_parameter(std::string_view name) const {
  const Status status = validate_identity_name(name, get_parameter(name));
  if (!status) return S3Failure(S3Error(kValidationError, status.error().message));
  return std::string(get_parameter(name));
}

S3Result<std::string> IdentityContext::get_policy_parameter(std::string_view name,
                                                            PolicyKind kind) const {
  const std::string_view text = remove_byte_order_mark(get_parameter(name));
  const Result<Policy> policy = parse_policy(text, kind);
  if (!policy) return S3Failure(S3Error({400, "MalformedPolicyDocument"}, policy.error().message));
  return std::string(text);
}

// A key of the account has no policy, and so none of these rights.
S3Status IdentityContext::authorize(std::string_view identity, const Policy* trust_policy) const {
  const Principal& principal = facts.principal;
  // A new key would have no scope. A session keeps that of its key.
  if (trust_policy == nullptr && principal.scope != KeyScope())
    return make_s3_error(kAccessDenied, "action={} needs a key without a scope", action);
  const AccessRequest access{{action}, facts.request.bucket};
  const RequestConditions conditions(facts, access, {});
  PolicyRequest request{principal.name, action, make_iam_arn(identity), conditions};
  const Verdict trust =
      trust_policy != nullptr ? evaluate_policy(*trust_policy, request) : Verdict();
  bool is_allowed = evaluate_principal(principal, request, trust) == Match::kYes;
  if (trust_policy != nullptr && trust.allowance != Match::kYes) {
    // Only if the role trusts the account does the user's own policy decide.
    request.principal = kRootPrincipal;
    is_allowed &= evaluate_policy(*trust_policy, request).allowance == Match::kYes;
  }
  if (is_allowed) return {};
  return make_s3_error(
      kAccessDenied,
      "the request is from {}, and the policies do not allow action={} on resource={}",
      make_iam_arn(principal.name), action, request.resource);
}

}  // namespace dodeca::s3
