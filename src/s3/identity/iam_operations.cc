#include "http/dates.h"
#include "object/bucket_change.h"
#include "protocol/admin_protocol.h"
#include "protocol/bucket_protocol.h"
#include "protocol/identity_protocol.h"
#include "s3/identity/identity_context.h"

namespace dodeca::s3 {
namespace {

// Longer than a leader election and the wait for the nodes.
constexpr Duration kChangeTimeout = 5s + kMaxPersistenceTime;

constexpr S3ErrorCode kLimitExceeded{409, "LimitExceeded"};

// The names in the operations for users, or for roles.
struct IdentityKind {
  std::string_view prefix;
  std::string_view element;
  std::string_view list_element;
  std::string_view name_element;
  std::string_view id_element;
};

constexpr IdentityKind kUser{kUserPrefix, "User", "Users", "UserName", "UserId"};
constexpr IdentityKind kRole{kRolePrefix, "Role", "Roles", "RoleName", "RoleId"};

const IdentityKind& get_kind(const IdentityContext& context) {
  return context.action.find("Role") == std::string::npos ? kUser : kRole;
}

// The user or role that a request names, as last committed.
struct Target {
  std::string get_short_name() const { return name.substr(name.find('/') + 1); }

  std::string name;
  std::optional<Identity> identity;
};

// Authorizes the request. As in AWS, some operations have the caller as their default.
Task<S3Result<Target>> find_target(IdentityContext& context) {
  const IdentityKind& kind = get_kind(context);
  Target target{context.facts.principal.name};
  const bool has_default =
      context.action == "iam:GetUser" || context.action.find("AccessKey") != std::string::npos;
  if (context.facts.request.find_parameter(kind.name_element) || !has_default ||
      !target.name.starts_with(kUserPrefix)) {
    const S3Result<std::string> name = context.get_name_parameter(kind.name_element);
    DODECA_CO_RETURN_IF_ERROR(name);
    target.name = std::string(kind.prefix) + *name;
  }
  DODECA_CO_RETURN_IF_ERROR(context.authorize(target.name));
  DODECA_CO_RETURN_IF_ERROR(co_await context.backend.refresh_map());
  const MapPointer map = context.backend.get_map();
  if (const auto entry = map->identities.find(target.name); entry != map->identities.end())
    target.identity = entry->second;
  co_return target;
}

S3Failure make_missing_target_error(const Target& target) {
  return make_s3_error(kNoSuchEntity, "{} does not exist", target.name);
}

Task<S3Result<Target>> get_target(IdentityContext& context) {
  S3Result<Target> target = co_await find_target(context);
  if (!target || target->identity) co_return target;
  co_return make_missing_target_error(*target);
}

S3Failure convert_change_error(const Error& error, S3ErrorCode precondition_code) {
  if (error.code == ErrorCode::kInvalidArgument)
    return S3Failure(S3Error(kLimitExceeded, error.message));
  if (error.code == ErrorCode::kFailedPrecondition)
    return S3Failure(S3Error(precondition_code, error.message));
  // That includes a concurrent or a later change, after which clients repeat theirs.
  return S3Failure(error);
}

// For the change of a key, which can undo no later one.
template <class Request>
Task<S3Result<typename Request::Response>> call_leader(IdentityContext& context, Request request,
                                                       S3ErrorCode precondition_code) {
  DODECA_CO_RETURN_IF_ERROR(co_await context.requester.finish_request());
  request.origin = context.record.get_change_origin();
  auto response = co_await context.connection.call_leader(
      std::move(request), context.runtime.get_time() + kChangeTimeout);
  if (!response) co_return convert_change_error(response.error(), precondition_code);
  co_return std::move(*response);
}

// `target` has the new value and the revision of the old one.
Task<S3Status> store_target(IdentityContext& context, const Target& target,
                            bool is_deletion = false) {
  IdentityChange change{target.name, target.identity->id, target.identity->revision};
  if (!is_deletion) change.value = target.identity;
  DODECA_CO_RETURN_IF_ERROR(co_await context.requester.finish_request());
  const Result<Epoch> epoch = co_await change_identity(
      context.connection, {std::move(change), context.record.get_change_origin()},
      context.requester);
  if (epoch) co_return {};
  co_return convert_change_error(
      epoch.error(), is_deletion ? S3ErrorCode{409, "DeleteConflict"} : kServiceUnavailable);
}

void add_identity(IdentityContext& context, std::string_view element, const Target& target) {
  const IdentityKind& kind = get_kind(context);
  XmlWriter& xml = context.result;
  xml.open_element(element);
  xml.add_element("Path", "/");
  xml.add_element(kind.name_element, target.get_short_name());
  xml.add_element(kind.id_element, format_identity_id(target.identity->id));
  xml.add_element("Arn", make_iam_arn(target.name));
  xml.add_element("CreateDate", format_xml_date(target.identity->creation_time));
  if (&kind == &kRole)
    xml.add_element("AssumeRolePolicyDocument",
                    encode_uri_component(target.identity->trust_policy));
  xml.close_element();
}

// Every list has one page.
void open_list(IdentityContext& context, std::string_view element) {
  context.result.add_element("IsTruncated", "false");
  context.result.open_element(element);
}

Task<S3Status> create_identity(IdentityContext& context) {
  S3Result<Target> target = co_await find_target(context);
  DODECA_CO_RETURN_IF_ERROR(target);
  if (const auto name = find_identity_ignoring_case(target->name, *context.backend.get_map()))
    co_return make_s3_error({409, "EntityAlreadyExists"}, "{} exists", *name);
  target->identity = {context.runtime.generate_random(), context.facts.time};
  if (&get_kind(context) == &kRole) {
    const auto policy =
        context.get_policy_parameter("AssumeRolePolicyDocument", PolicyKind::kTrust);
    DODECA_CO_RETURN_IF_ERROR(policy);
    target->identity->trust_policy = *policy;
  }
  DODECA_CO_RETURN_IF_ERROR(co_await store_target(context, *target));
  add_identity(context, get_kind(context).element, *target);
  co_return {};
}

Task<S3Status> get_identity(IdentityContext& context) {
  const S3Result<Target> target = co_await get_target(context);
  DODECA_CO_RETURN_IF_ERROR(target);
  add_identity(context, get_kind(context).element, *target);
  co_return {};
}

Task<S3Status> list_identities(IdentityContext& context) {
  const IdentityKind& kind = get_kind(context);
  DODECA_CO_RETURN_IF_ERROR(context.authorize(kind.prefix));
  DODECA_CO_RETURN_IF_ERROR(co_await context.backend.refresh_map());
  open_list(context, kind.list_element);
  const MapPointer map = context.backend.get_map();
  for (const auto& [name, identity] : map->identities) {
    if (name.starts_with(kind.prefix)) add_identity(context, "member", {name, identity});
  }
  co_return {};
}

// A deletion of something absent also reaches the leader: an earlier attempt may have ended before
// the nodes had stored it, and a delayed creation must not follow it.
Task<S3Status> delete_identity(IdentityContext& context) {
  const S3Result<Target> target = co_await find_target(context);
  DODECA_CO_RETURN_IF_ERROR(target);
  DODECA_CO_RETURN_IF_ERROR(co_await store_target(
      context, {target->name, target->identity.value_or(Identity())}, /*is_deletion=*/true));
  if (!target->identity) co_return make_missing_target_error(*target);
  co_return {};
}

Task<S3Status> update_trust_policy(IdentityContext& context) {
  S3Result<Target> target = co_await get_target(context);
  DODECA_CO_RETURN_IF_ERROR(target);
  const auto policy = context.get_policy_parameter("PolicyDocument", PolicyKind::kTrust);
  DODECA_CO_RETURN_IF_ERROR(policy);
  target->identity->trust_policy = *policy;
  co_return co_await store_target(context, *target);
}

Task<S3Status> put_policy(IdentityContext& context) {
  S3Result<Target> target = co_await get_target(context);
  DODECA_CO_RETURN_IF_ERROR(target);
  const S3Result<std::string> name = context.get_name_parameter("PolicyName");
  DODECA_CO_RETURN_IF_ERROR(name);
  const auto policy = context.get_policy_parameter("PolicyDocument", PolicyKind::kIdentity);
  DODECA_CO_RETURN_IF_ERROR(policy);
  target->identity->policies[*name] = *policy;
  co_return co_await store_target(context, *target);
}

// Removes the policy that the request names from `target`, and returns it.
S3Result<std::string> take_policy(const IdentityContext& context, Target& target) {
  const std::string name(context.get_parameter("PolicyName"));
  auto entry = target.identity->policies.extract(name);
  if (entry.empty()) return make_s3_error(kNoSuchEntity, "{} has no policy={}", target.name, name);
  return std::move(entry.mapped());
}

Task<S3Status> get_policy(IdentityContext& context) {
  S3Result<Target> target = co_await get_target(context);
  DODECA_CO_RETURN_IF_ERROR(target);
  const S3Result<std::string> policy = take_policy(context, *target);
  DODECA_CO_RETURN_IF_ERROR(policy);
  context.result.add_element(get_kind(context).name_element, target->get_short_name());
  context.result.add_element("PolicyName", context.get_parameter("PolicyName"));
  context.result.add_element("PolicyDocument", encode_uri_component(*policy));
  co_return {};
}

Task<S3Status> delete_policy(IdentityContext& context) {
  S3Result<Target> target = co_await get_target(context);
  DODECA_CO_RETURN_IF_ERROR(target);
  const S3Result<std::string> policy = take_policy(context, *target);
  DODECA_CO_RETURN_IF_ERROR(co_await store_target(context, *target));  // See delete_identity.
  DODECA_CO_RETURN_IF_ERROR(policy);
  co_return {};
}

Task<S3Status> list_policies(IdentityContext& context) {
  const S3Result<Target> target = co_await get_target(context);
  DODECA_CO_RETURN_IF_ERROR(target);
  open_list(context, "PolicyNames");
  for (const auto& [name, text] : target->identity->policies)
    context.result.add_element("member", name);
  co_return {};
}

void add_key_elements(XmlWriter& xml, std::string_view id, const AccessKey& key, WallTime now) {
  xml.add_element("UserName", key.user);
  xml.add_element("AccessKeyId", id);
  xml.add_element("Status", now < key.expiry_time.value_or(WallTime::max()) ? "Active" : "Expired");
  xml.add_element("CreateDate", format_xml_date(key.creation_time));
}

Task<S3Status> create_access_key(IdentityContext& context) {
  const S3Result<Target> target = co_await get_target(context);
  DODECA_CO_RETURN_IF_ERROR(target);
  // One user must not use up the keys of the cluster.
  constexpr std::uint32_t kMaxKeyCount = 10;
  const AccessKey key{.creation_time = context.facts.time, .user = target->get_short_name()};
  const Status status = check_user_key_count(key.user, kMaxKeyCount, *context.backend.get_map());
  if (!status) co_return convert_change_error(status.error(), kLimitExceeded);
  const auto response =
      co_await call_leader(context,
                           CreateKeyRequest{.request_id = context.runtime.generate_random(),
                                            .user = key.user,
                                            .max_user_key_count = kMaxKeyCount},
                           kLimitExceeded);
  DODECA_CO_RETURN_IF_ERROR(response);
  context.result.open_element("AccessKey");
  add_key_elements(context.result, response->access_key, key, context.facts.time);
  context.result.add_element("SecretAccessKey", response->secret_key);
  co_return {};
}

Task<S3Status> list_access_keys(IdentityContext& context) {
  const S3Result<Target> target = co_await get_target(context);
  DODECA_CO_RETURN_IF_ERROR(target);
  open_list(context, "AccessKeyMetadata");
  const MapPointer map = context.backend.get_map();
  for (const auto& [id, key] : map->access_keys) {
    if (key.user != target->get_short_name()) continue;
    context.result.open_element("member");
    add_key_elements(context.result, id, key, context.facts.time);
    context.result.close_element();
  }
  co_return {};
}

Task<S3Status> delete_access_key(IdentityContext& context) {
  const S3Result<Target> target = co_await get_target(context);
  DODECA_CO_RETURN_IF_ERROR(target);
  const std::string id(context.get_parameter("AccessKeyId"));
  const MapPointer map = context.backend.get_map();
  const auto key = map->access_keys.find(id);
  // An earlier attempt may have removed the key without reaching the nodes, so the leader is
  // asked in any case, with an id that no key has.
  const bool is_own_key =
      key != map->access_keys.end() && key->second.user == target->get_short_name();
  DODECA_CO_RETURN_IF_ERROR(
      co_await call_leader(context, RevokeKeyRequest{is_own_key ? id : ""}, kServiceUnavailable));
  if (!is_own_key)
    co_return make_s3_error(kNoSuchEntity, "{} has no access_key={}", target->name, id);
  co_return {};
}

}  // namespace

std::vector<IdentityOperation> make_iam_operations() {
  return {
      {"CreateAccessKey", create_access_key, {"UserName"}},
      {"CreateRole", create_identity, {"RoleName", "AssumeRolePolicyDocument", "Path=/"}},
      {"CreateUser", create_identity, {"UserName", "Path=/"}},
      {"DeleteAccessKey", delete_access_key, {"UserName", "AccessKeyId"}},
      {"DeleteRole", delete_identity, {"RoleName"}},
      {"DeleteRolePolicy", delete_policy, {"RoleName", "PolicyName"}},
      {"DeleteUser", delete_identity, {"UserName"}},
      {"DeleteUserPolicy", delete_policy, {"UserName", "PolicyName"}},
      {"GetRole", get_identity, {"RoleName"}},
      {"GetRolePolicy", get_policy, {"RoleName", "PolicyName"}},
      {"GetUser", get_identity, {"UserName"}},
      {"GetUserPolicy", get_policy, {"UserName", "PolicyName"}},
      {"ListAccessKeys", list_access_keys, {"UserName", "MaxItems"}},
      {"ListRolePolicies", list_policies, {"RoleName", "MaxItems"}},
      {"ListRoles", list_identities, {"MaxItems", "PathPrefix=/"}},
      {"ListUserPolicies", list_policies, {"UserName", "MaxItems"}},
      {"ListUsers", list_identities, {"MaxItems", "PathPrefix=/"}},
      {"PutRolePolicy", put_policy, {"RoleName", "PolicyName", "PolicyDocument"}},
      {"PutUserPolicy", put_policy, {"UserName", "PolicyName", "PolicyDocument"}},
      {"UpdateAssumeRolePolicy", update_trust_policy, {"RoleName", "PolicyDocument"}},
  };
}

}  // namespace dodeca::s3
