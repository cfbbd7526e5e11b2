#include "s3/authorization/authorizer.h"

#include "s3/authorization/access_control.h"
#include "s3/authorization/access_sections.h"
#include "s3/policy/action_names.h"

namespace dodeca::s3 {
namespace {

constexpr std::string_view kBucketLockHeader = "x-amz-bucket-object-lock-enabled";
constexpr std::string_view kBypassGovernanceHeader = "x-amz-bypass-governance-retention";

// A request for `base_action` also needs `action`, if it has the effect of the header or if none is
// named.
struct ImpliedAction {
  std::string_view base_action;
  std::string_view header_name;
  Action action;
};

constexpr auto kImpliedActions = std::to_array<ImpliedAction>({
    // These reveal the ETag, the date or the size.
    {"s3:GetObjectAttributes", "", kGetObjectAction},
    {"s3:PutObject", "if-match", kGetObjectAction},
    {"s3:DeleteObject", "if-match", kGetObjectAction},
    {"s3:DeleteObject", "x-amz-if-match-last-modified-time", kGetObjectAction},
    {"s3:DeleteObject", "x-amz-if-match-size", kGetObjectAction},
    {"s3:PutObject", kAclHeader, {"s3:PutObjectAcl", AccessLevel::kModify}},
    {"s3:PutObject", kTaggingHeader, {"s3:PutObjectTagging", AccessLevel::kAppend}},
    {"s3:PutObject", "x-amz-object-lock-mode", {"s3:PutObjectRetention", AccessLevel::kAppend}},
    {"s3:PutObject",
     "x-amz-object-lock-legal-hold",
     {"s3:PutObjectLegalHold", AccessLevel::kAppend}},
    {"s3:CreateBucket", kAclHeader, {"s3:PutBucketAcl", AccessLevel::kModify}},
    {"s3:CreateBucket",
     kBucketLockHeader,
     {"s3:PutBucketObjectLockConfiguration", AccessLevel::kModify}},
    {"s3:CreateBucket", kBucketLockHeader, {"s3:PutBucketVersioning", AccessLevel::kModify}},
    {"s3:CreateBucket",
     "x-amz-object-ownership",
     {"s3:PutBucketOwnershipControls", AccessLevel::kAppend}},
    {"s3:DeleteObject",
     kBypassGovernanceHeader,
     {"s3:BypassGovernanceRetention", AccessLevel::kModify}},
    {"s3:PutObjectRetention",
     kBypassGovernanceHeader,
     {"s3:BypassGovernanceRetention", AccessLevel::kModify}},
});

// Tags can also come from a copy source, and a condition from an entry of the body.
bool has_effect(const RequestFacts& facts, const AccessRequest& access,
                std::string_view header_name) {
  if (header_name.empty()) return true;
  if (header_name == kTaggingHeader) return !facts.tags.value_or("").empty();
  if (header_name == "if-match" && access.is_conditional_entry) return true;
  const std::optional<std::string_view> value = facts.request.find_header(header_name);
  if (!value) return false;
  if (header_name == kAclHeader) return !is_private_acl(*value);
  const bool is_flag = header_name == kBucketLockHeader || header_name == kBypassGovernanceHeader;
  return !is_flag || is_equal_ignoring_case(*value, "true");
}

bool copies_source_tags(const S3Request& request, const Route& route) {
  constexpr std::string_view kDirectiveHeader = "x-amz-tagging-directive";
  return std::ranges::count(route.headers, kDirectiveHeader) > 0 &&
         request.find_header(kDirectiveHeader) != "REPLACE";
}

bool continues_upload(const Route& route) {
  return route.action.name == kPutObjectAction.name && route.selector.starts_with("uploadId");
}

// A header that the operation ignores must not satisfy a condition.
std::optional<std::string_view> find_request_tags(const S3Request& request, const Route& route) {
  if (route.action.name == "s3:PutObjectTagging" || copies_source_tags(request, route))
    return std::nullopt;
  if (route.action.name != kPutObjectAction.name || continues_upload(route)) return "";
  return request.find_header(kTaggingHeader).value_or("");
}

std::string make_resource_arn(const AccessRequest& access) {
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
  facts_.upload = {.is_unread = continues_upload(*route)};
  AccessRequest access{route->action, request.bucket};
  switch (route->resource) {
    case ResourceKind::kService:
    case ResourceKind::kBucket:
      return authorize(access);
    case ResourceKind::kNewBucket:
      return authorize_bucket_lookup(access);
    case ResourceKind::kKeysInBody:
      // The body may name versions, which have an action of their own.
      if (may_access_some_key(access.action) || may_access_some_key(access.action, "null"))
        return {};
      access.is_preliminary = true;
      DODECA_RETURN_IF_ERROR(check_key_scope(facts_.principal.scope, access));
      return make_denial(access);
    case ResourceKind::kKeyPrefix:
      access.key = request.find_parameter("prefix").value_or("");
      access.is_listing = true;
      return authorize(access);
    case ResourceKind::kObject:
      access.key = request.key;
      access.version_id = request.find_parameter("versionId");
      return is_object_dependent_action(access.action.name) ? begin_object_access(access)
                                                            : begin_write_access(access);
    case ResourceKind::kObjectAndCopySource:
      break;
  }
  access.key = request.key;
  DODECA_RETURN_IF_ERROR(begin_write_access(access));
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

// CreateBucket tells a principal that may not create the bucket that it exists, because rclone
// creates it before every upload. So the principal must be able to learn that in another way.
S3Status Authorizer::authorize_bucket_lookup(const AccessRequest& creation) const {
  AccessRequest access = creation;
  access.is_preliminary = true;
  if (facts_.principal.is_anonymous()) return make_denial(access);
  DODECA_RETURN_IF_ERROR(check_key_scope(facts_.principal.scope, access));
  const AccessRequest listing{kListBucketAction, access.bucket, {}, true, true};
  if (evaluate_access(listing, {}).value_or(Match::kNo) != Match::kNo ||
      may_access_some_key(kPutObjectAction)) {
    return {};
  }
  return authorize(creation);
}

bool Authorizer::may_access_some_key(const Action& action,
                                     std::optional<std::string_view> version_id) const {
  const AccessRequest access{action, facts_.request.bucket, "", true, false, version_id};
  return evaluate_access(access, {}).value_or(Match::kNo) != Match::kNo;
}

// While the tags of a copy or the upload of a part are unread, only a denial is final.
S3Status Authorizer::begin_write_access(const AccessRequest& access) {
  if (facts_.tags && !facts_.upload.is_unread) return authorize(access);
  const S3Result<Match> match = evaluate_all_actions(access, {});
  DODECA_RETURN_IF_ERROR(match);
  depends_on_upload_ = facts_.upload.is_unread && match != Match::kYes;
  if (!depends_on_upload_) facts_.upload = {};
  return {};
}

S3Status Authorizer::authorize_upload(Metadata metadata) {
  upload_metadata_ = std::move(metadata);
  facts_.upload = {.metadata = &upload_metadata_};
  return authorize({route_->action, facts_.request.bucket, facts_.request.key});
}

S3Status Authorizer::begin_object_access(const AccessRequest& access) {
  object_access_.emplace(access);
  const S3Result<Match> match = evaluate_all_actions(access, {.is_unread = true});
  // The bucket of a copy source, with its policy, may enter the map before the source is read.
  depends_on_object_ = match != Match::kYes || copy_source_;
  is_object_authorized_ = !depends_on_object_;
  is_object_denied_ = !match;
  // A missing key is reported to whoever may list it.
  if (match || (is_read_method(facts_.request.http.method) && may_report_absence(access)))
    return {};
  return S3Failure(match.error());
}

S3Status Authorizer::authorize_object(const ObjectAttributes& attributes) {
  if (!depends_on_object_) return {};
  is_object_authorized_ = false;
  const bool copies_tags = copies_source_tags(facts_.request, *route_);
  if (copies_tags) {
    const auto tags = attributes.metadata.find(kTaggingHeader);
    facts_.tags = source_tags_ = tags == attributes.metadata.end() ? "" : tags->second;
  }
  DODECA_RETURN_IF_ERROR(authorize(*object_access_, {.metadata = &attributes.metadata}));
  if (copies_tags) {
    if (!source_tags_.empty())
      DODECA_RETURN_IF_ERROR(authorize_attribute_read(kGetTagsAction.name, attributes));
    DODECA_RETURN_IF_ERROR(authorize({route_->action, facts_.request.bucket, facts_.request.key}));
  }
  is_object_authorized_ = true;
  return {};
}

S3Status Authorizer::authorize_attribute_read(std::string_view action_name,
                                              const ObjectAttributes& attributes) const {
  if (!object_access_) return {};
  AccessRequest access = *object_access_;
  access.action = {action_name, AccessLevel::kRead};
  return authorize(access, {.metadata = &attributes.metadata});
}

S3Status Authorizer::authorize_result(const S3Result<HttpResponse>& result) const {
  // Any later error of a copy is about its destination.
  if (!object_access_ || (copy_source_ && is_object_authorized_)) return {};
  const S3ErrorCode code = result ? S3ErrorCode() : result.error().code;
  const bool is_absence = code.name == kNoSuchKey.name || code.name == "NoSuchVersion";
  const bool is_independent_of_object = (code.status == 400 && !is_object_denied_) ||
                                        code.status == 403 || code.status == 404 ||
                                        code.status >= 500;
  if (is_absence ? may_report_absence(*object_access_)
                 : is_object_authorized_ || is_independent_of_object) {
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
  const S3Result<Match> match = evaluate_all_actions(access, object);
  DODECA_RETURN_IF_ERROR(match);
  if (*match != Match::kYes) return make_denial(access);
  return {};
}

S3Result<Match> Authorizer::evaluate_all_actions(const AccessRequest& access,
                                                 ObjectFacts object) const {
  S3Result<Match> match = evaluate_access(access, object);
  DODECA_RETURN_IF_ERROR(match);
  if (*match == Match::kNo) return make_denial(access);
  for (const auto& [base_action, header_name, action] : kImpliedActions) {
    if (base_action != access.action.name || !has_effect(facts_, access, header_name)) continue;
    AccessRequest implied_access = access;
    implied_access.action = action;
    const S3Result<Match> implied_match = evaluate_all_actions(implied_access, object);
    DODECA_RETURN_IF_ERROR(implied_match);
    match = std::min(*match, *implied_match);
  }
  return match;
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
      make_resource_arn(access), conditions, access.is_preliminary && access.key};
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
      make_resource_arn(access));
}

}  // namespace dodeca::s3
