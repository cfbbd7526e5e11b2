#pragma once

// What the operations of IAM and STS share.

#include "cluster/cluster_connection.h"
#include "s3/abandonment/write_requester.h"
#include "s3/authorization/request_conditions.h"
#include "s3/backend.h"
#include "s3/policy/policy_parser.h"
#include "s3/reporting/access_log.h"

namespace dodeca::s3 {

inline constexpr S3ErrorCode kNoSuchEntity{404, "NoSuchEntity"};
inline constexpr S3ErrorCode kValidationError{400, "ValidationError"};

// An authenticated request. The parameters of facts.request are those of its body.
struct IdentityContext {
  // Empty if the request lacks it.
  std::string_view get_parameter(std::string_view name) const {
    return facts.request.find_parameter(name).value_or("");
  }
  S3Result<std::string> get_name_parameter(std::string_view name) const;
  // Validates the policy in the parameter `name`.
  S3Result<std::string> get_policy_parameter(std::string_view name, PolicyKind kind) const;
  // Returns AccessDenied unless the principal may perform the action on `identity`. An action of
  // STS needs the identity's `trust_policy` too.
  S3Status authorize(std::string_view identity, const Policy* trust_policy = nullptr) const;

  Runtime& runtime;
  Backend& backend;
  ClusterConnection& connection;
  const AccessRecord& record;
  WriteRequester& requester;
  RequestFacts facts;
  std::string action;  // Such as "iam:CreateUser".
  XmlWriter& result;
};

// Returns the id of a user or a role, or that of its session if `session_name` is not empty.
inline std::string format_identity_id(std::uint64_t id, std::string_view session_name = {}) {
  return fmt::format("{:016X}{}{}", id, session_name.empty() ? "" : ":", session_name);
}

struct IdentityOperation {
  std::string_view name;
  Task<S3Status> (*run)(IdentityContext& context);
  // "name" allows any value, and "name=value" one. Any other parameter is refused.
  std::vector<std::string_view> parameters;
};

std::vector<IdentityOperation> make_iam_operations();
std::vector<IdentityOperation> make_sts_operations();

}  // namespace dodeca::s3
