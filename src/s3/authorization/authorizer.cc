#include "s3/authorization/authorizer.h"

#include "s3/authorization/access_control.h"
#include "s3/authorization/access_sections.h"
#include "s3/policy/action_names.h"

namespace dodeca::s3 {
namespace {

// A request for `base_action` also needs `action`, if it has the header or if none is named.
struct ImpliedAction {
  std::string_view base_action;
  std::string_view header_name;
  Action action;
};

constexpr auto kImpliedActions = std::to_array<ImpliedAction>({
    // These reveal the ETag.
    {"s3:GetObjectAttributes", "", kGetObjectAction},
    {"s3:PutObject", "if-match", kGetObjectAction},
    {"s3:DeleteObject", "if-match", kGetObjectAction},
    {"s3:PutObject", kAclHeader, {"s3:PutObjectAcl", AccessLevel::kModify}},
    {"s3:PutObject", kTaggingHeader, {"s3:PutObjectTagging", AccessLevel::kAppend}},
    {"s3:PutObject", "x-amz-object-lock-mode", {"s3:PutObjectRetention", AccessLevel::kAppend}},
    {"s3:PutObject",
     "x-amz-object-lock-legal-hold",
     {"s3:PutObjectLegalHold", AccessLevel::kAppend}},
    {"s3:CreateBucket", kAclHeader, {"s3:PutBucketAcl", AccessLevel::kModify}},
    {"s3:CreateBucket",
     "x-amz-bucket-object-lock-enabled",
     {"s3:PutBucketObjectLockConfiguration", AccessLevel::kModify}},
    {"s3:DeleteObject",
     "x-amz-bypass-governance-retention",
     {"s3:BypassGovernanceRetention", AccessLevel::kModify}},
    {"s3:PutObjectRetention",
     "x-amz-bypass-governance-retention",
     {"s3:BypassGovernanceRetention", AccessLevel::kModify}},
});

bool has_effect(const S3Request& request, std::string_view header_name) {
  if (header_name.empty()) return true;
  const std::string_view value = request.find_header(header_name).value_or("");
  if (header_name == kAclHeader) return !value.empty() && !is_private_acl(value);
  return !value.empty() &&
         (header_name == kTaggingHeader || !is_equal_ignoring_case(value, "false"));
}

// A header that the operation ignores must not satisfy a condition.
std::optional<std::string_view> find_request_tags(const S3Request& request, const Route& route) {
  if (route.action.name == "s3:PutObjectTagging") return std::nullopt;
  const bool keeps_source_tags = route.resource == ResourceKind::kObjectAndCopySource &&
                                 request.find_header("x-amz-tagging-directive") != "REPLACE";
  if (keeps_source_tags || route.action.name != kPutObjectAction.name) return "";
  return request.find_header(kTaggingHeader).value_or("");
}

std::optional<std::string> make_resource_arn(const AccessRequest& access) {
  if (access.is_preliminary) return std::nullopt;
  if (!access.key || access.is_listing)
    return fmt::format("{}{}", kS3ArnPrefix, access.bucket.empty() ? "*" : access.bucket.c_str());
  return fmt::format("{}{}/{}", kS3ArnPrefix, access.bucket, *access.key);
}

// As in S3, no bucket policy locks the account out of that policy.
bool is_policy_recovery(const Principal& principal, const Action& action) {
  return principal.is_root() && principal.scope == KeyScope() &&
         action.name.ends_with("BucketPolicy");
}

bool grants_read(std::string_view acl, const Principal& principal) {
  return acl == kPublicReadAcl || (acl == kAuthenticatedReadAcl && !principal.is_anonymous());
}

}  // namespace

Match evaluate_principal(const Principal& principal, const PolicyRequest& request,
                         Verdict resource_verdict) {
  const Verdict own = principal.policy ? evaluate_policy(*principal.policy, request) : Verdict();
  const Verdict session = principal.session_policy
                              ? evaluate_policy(*principal.session_policy, request)
                              : Verdict{Match::kYes};
  return std::min({std::max(own.allowance, resource_verdict.allowance), session.allowance,
                   negate_match(std::max({own.denial, session.denial, resource_verdict.denial}))});
}

S3Status Authorizer::authorize_route(const Route* route) {
  const S3Request& request = facts_.request;
  const bool is_anonymous = facts_.principal.is_anonymous();
  route_ = route;
  if (route == nullptr) {
    const std::string_view method = request.http.method;
    const Action action{method, is_read_method(method) ? AccessLevel::kRead : AccessLevel::kAppend};
    const AccessRequest access{action, request.bucket, {}, true};
    return is_anonymous ? make_denial(access) : check_key_scope(facts_.principal.scope, access);
  }
  // Nothing restricts the usual request.
  if (facts_.principal.is_root() && facts_.principal.scope == KeyScope() &&
      route->resource != ResourceKind::kObjectAndCopySource &&
      backend_.find_section<PolicySection>(request.bucket) == nullptr) {
    return {};
  }
  if (!is_read_method(request.http.method)) facts_.tags = find_request_tags(request, *route);
  AccessRequest access{route->action, request.bucket};
  switch (route->resource) {
    case ResourceKind::kService:
    case ResourceKind::kBucket:
      return authorize(access);
    case ResourceKind::kNewBucket:
      access.is_preliminary = true;
      return is_anonymous ? make_denial(access) : check_key_scope(facts_.principal.scope, access);
    case ResourceKind::kKeysInBody:
      access.is_preliminary = true;
      // The body may name versions, which have an action of their own.
      for (const auto version_id : {std::optional<std::string_view>(), {"null"}}) {
        access.version_id = version_id;
        if (evaluate_access(access, {}).value_or(Match::kNo) != Match::kNo) return {};
      }
      access.version_id.reset();
      return authorize(access);
    case ResourceKind::kKeyPrefix:
      access.key = request.find_parameter("prefix").value_or("");
      access.is_listing = true;
      return authorize(access);
    case ResourceKind::kObject:
      access.key = request.key;
      access.version_id = request.find_parameter("versionId");
      return is_object_dependent_action(access.action.name) ? begin_object_access(access)
                                                            : authorize(access);
    case ResourceKind::kObjectAndCopySource:
      break;
  }
  access.key = request.key;
  DODECA_RETURN_IF_ERROR(authorize(access));
  S3Result<Resource> source = parse_copy_source(request);
  DODECA_RETURN_IF_ERROR(source);
  copy_source_ = std::make_unique<Resource>(std::move(*source));
  AccessRequest source_access{kGetObjectAction, copy_source_->bucket, copy_source_->key};
  // It is the only valid parameter.
  if (!copy_source_->parameters.empty())
    source_access.version_id = copy_source_->parameters[0].value;
  return begin_object_access(source_access);
}

S3Status Authorizer::set_request_acl(std::string acl) {
  facts_.body_acl = std::move(acl);
  return authorize_route(route_);
}

S3Status Authorizer::begin_object_access(const AccessRequest& access) {
  object_access_.emplace(access);
  const S3Result<Match> match = evaluate_access(access, {.is_unread = true});
  is_object_undecided_ =
      match != Match::kYes ||
      std::ranges::count(kImpliedActions, access.action.name, &ImpliedAction::base_action) > 0;
  if (match.value_or(Match::kNo) != Match::kNo) return {};
  // A missing key is reported to whoever may list it.
  if (is_read_method(facts_.request.http.method) && may_report_absence(access)) return {};
  DODECA_RETURN_IF_ERROR(match);
  return make_denial(access);
}

// The bucket of a copy source, with its policy, may have entered the map since authorize_route.
S3Status Authorizer::authorize_object(const ObjectAttributes& attributes) {
  if (!is_object_undecided_ && !copy_source_) return {};
  S3Status status = authorize(*object_access_, {.metadata = &attributes.metadata});
  is_object_undecided_ = !status;
  return status;
}

S3Status Authorizer::authorize_result(const S3Result<HttpResponse>& result) const {
  if (!object_access_) return {};
  const S3ErrorCode code = result ? S3ErrorCode() : result.error().code;
  const bool is_absence = code.name == kNoSuchKey.name || code.name == "NoSuchVersion";
  const bool is_independent_of_object =
      code.status == 400 || code.status == 403 || code.status == 404 || code.status >= 500;
  if (is_absence ? may_report_absence(*object_access_)
                 : !is_object_undecided_ || is_independent_of_object) {
    return {};
  }
  return make_denial(*object_access_);
}

// Clients such as rclone test whether the directory that they may list is an object.
bool Authorizer::may_report_absence(const AccessRequest& access) const {
  const auto may_list = [&](std::string_view prefix) {
    const AccessRequest listing{kListBucketAction, access.bucket, prefix, false, true};
    return evaluate_access(listing, {}) == Match::kYes;
  };
  return may_list(*access.key) || may_list(std::string(*access.key) + "/");
}

S3Status Authorizer::authorize(const AccessRequest& access, ObjectFacts object) const {
  const S3Result<Match> match = evaluate_access(access, object);
  DODECA_RETURN_IF_ERROR(match);
  if (*match != Match::kYes) return make_denial(access);
  for (const auto& [base_action, header_name, action] : kImpliedActions) {
    if (base_action != access.action.name || !has_effect(facts_.request, header_name)) continue;
    DODECA_RETURN_IF_ERROR(authorize({.action = action,
                                      .bucket = access.bucket,
                                      .key = access.key,
                                      .version_id = access.version_id},
                                     object));
  }
  return {};
}

// A denial by the scope is an error, which says more than make_denial.
S3Result<Match> Authorizer::evaluate_access(const AccessRequest& access, ObjectFacts object) const {
  const Principal& principal = facts_.principal;
  DODECA_RETURN_IF_ERROR(check_key_scope(principal.scope, access));
  const auto bucket_policy = backend_.find_section<PolicySection>(access.bucket);
  if (principal.is_root() &&
      (bucket_policy == nullptr || is_policy_recovery(principal, access.action)))
    return Match::kYes;
  DODECA_RETURN_IF_ERROR(bucket_policy);
  const RequestConditions conditions(facts_, access, object);
  const PolicyRequest request{
      principal.name,
      access.version_id ? get_version_action(access.action.name) : access.action.name,
      make_resource_arn(access), conditions};
  Verdict verdict = *bucket_policy ? evaluate_policy((*bucket_policy)->policy, request) : Verdict();
  if (principal.is_root()) return negate_match(verdict.denial);

  const auto block = backend_.find_section<PublicAccessBlockSection>(access.bucket);
  DODECA_RETURN_IF_ERROR(block);
  if (principal.is_anonymous() && *block && (*block)->restricts_public_buckets && *bucket_policy &&
      (*bucket_policy)->policy.is_public) {
    verdict.allowance = Match::kNo;
  }
  if (verdict.allowance != Match::kYes && !(*block && (*block)->ignores_public_acls)) {
    const S3Result<Match> granted = evaluate_acls(access, object);
    DODECA_RETURN_IF_ERROR(granted);
    verdict.allowance = std::max(verdict.allowance, *granted);
  }
  return evaluate_principal(principal, request, verdict);
}

S3Result<Match> Authorizer::evaluate_acls(const AccessRequest& access, ObjectFacts object) const {
  if (access.action.name == kListBucketAction.name) {
    const auto acl = backend_.find_section<AclSection>(access.bucket);
    DODECA_RETURN_IF_ERROR(acl);
    return make_match(*acl && grants_read(**acl, facts_.principal));
  }
  if (access.action.name != kGetObjectAction.name) return Match::kNo;
  if (object.metadata != nullptr)
    return make_match(grants_read(get_acl(*object.metadata), facts_.principal));
  const auto has_object_acls = backend_.find_section<ObjectAclsSection>(access.bucket);
  DODECA_RETURN_IF_ERROR(has_object_acls);
  return *has_object_acls && object.is_unread ? Match::kUnknown : Match::kNo;
}

// It is the same for every cause, so that it reveals nothing about a bucket or an object.
S3Failure Authorizer::make_denial(const AccessRequest& access) const {
  const Principal& principal = facts_.principal;
  return make_s3_error(
      kAccessDenied, "{}, and the policies do not allow action={} on resource={}",
      principal.is_anonymous() ? "the request is not signed"
                               : "the request is from " + make_iam_arn(principal.name),
      access.version_id ? get_version_action(access.action.name) : access.action.name,
      make_resource_arn({access.action, access.bucket, access.key, false, access.is_listing})
          .value());
}

}  // namespace dodeca::s3
