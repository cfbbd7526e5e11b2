#include "s3/authentication/authenticator.h"

#include "map/identity_change.h"
#include "s3/policy/policy_parser.h"

namespace dodeca::s3 {
namespace {

constexpr S3ErrorCode kExpiredToken{400, "ExpiredToken"};
constexpr std::size_t kMaxSessionPolicyCount = 1024;

S3Failure make_key_error(std::string_view access_key_id, std::string_view cause) {
  return add_elements(make_s3_error(kInvalidAccessKeyId, "the access key id {}", cause),
                      {{"AWSAccessKeyId", access_key_id}});
}

}  // namespace

Task<S3Result<std::shared_ptr<const AccessKey>>> Authenticator::find_key(
    std::string_view access_key_id, std::optional<std::string_view> session_token,
    std::optional<Session>& session) {
  if (session_token) {
    S3Result<Session> decoded = decode_session_token(*session_token, access_key_id);
    DODECA_CO_RETURN_IF_ERROR(decoded);
    session = std::move(*decoded);
  }
  Result<std::shared_ptr<const AccessKey>> entry =
      co_await find_map_entry(backend_, &ClusterMap::access_keys,
                              session ? session->source_key_id : std::string(access_key_id));
  DODECA_CO_RETURN_IF_ERROR(entry);
  if (!*entry || (session && (*entry)->session_secret.empty()))
    co_return make_key_error(access_key_id, "does not exist");
  co_return std::move(*entry);
}

Task<S3Result<Credentials>> Authenticator::authenticate(Authorization authorization,
                                                        SignedInput input, WallTime now) {
  const std::string_view id = authorization.access_key_id;
  std::optional<Session> session;
  const auto entry = co_await find_key(id, input.session_token, session);
  DODECA_CO_RETURN_IF_ERROR(entry);
  const AccessKey& key = **entry;
  const std::string session_secret =
      session ? derive_session_secret(*input.session_token, key) : "";
  const std::string_view secret = session ? session_secret : key.secret;
  S3Result<SignatureChain> signatures =
      input.form_policy
          ? verifier_.verify_policy(*input.form_policy, std::move(authorization), secret)
          : verifier_.verify_request(input.request, std::move(authorization), secret);
  DODECA_CO_RETURN_IF_ERROR(signatures);
  if (key.expiry_time && now >= *key.expiry_time && !session)
    co_return make_key_error(id, "has expired at " + format_xml_date(*key.expiry_time));
  S3Result<Principal> principal = find_user(key);
  DODECA_CO_RETURN_IF_ERROR(principal);
  if (session) DODECA_CO_RETURN_IF_ERROR(co_await enter_session(*session, now, *principal));
  co_return Credentials{std::move(*signatures), std::move(*principal)};
}

S3Result<Principal> Authenticator::find_user(const AccessKey& key) {
  if (key.user.empty()) return Principal{std::string(kRootPrincipal), key.scope};
  Principal principal{.name = make_user_identity(key.user), .scope = key.scope, .user = key.user};
  const MapPointer map = backend_.get_map();
  const auto user = map->identities.find(principal.name);
  // A recovery can combine the keys of one map with the users of another.
  if (user == map->identities.end())
    return make_s3_error(kAccessDenied, "{} does not exist", principal.name);
  Result<std::shared_ptr<const Policy>> policy = get_identity_policy(principal.name, user->second);
  DODECA_RETURN_IF_ERROR(policy);
  principal.policy = std::move(*policy);
  principal.identity_id = user->second.id;
  principal.requests_per_second = get_limit(user->second.limits, kRequestRateLimit);
  principal.bytes_per_second = get_limit(user->second.limits, kByteRateLimit);
  return principal;
}

// The session expires no later than its source key.
Task<S3Status> Authenticator::enter_session(const Session& session, WallTime now,
                                            Principal& principal) {
  if (now >= session.expiry_time) {
    co_return make_s3_error(kExpiredToken, "the session has expired at {}",
                            format_xml_date(session.expiry_time));
  }
  const auto role = co_await find_map_entry(backend_, &ClusterMap::identities, session.role);
  DODECA_CO_RETURN_IF_ERROR(role);
  if (!*role || (*role)->id != session.role_id)
    co_return make_key_error(session.get_access_key_id(), "belongs to a deleted role");
  Result<std::shared_ptr<const Policy>> policy = get_identity_policy(session.role, **role);
  DODECA_CO_RETURN_IF_ERROR(policy);
  Result<std::shared_ptr<const Policy>> session_policy = get_session_policy(session.policy);
  DODECA_CO_RETURN_IF_ERROR(session_policy);
  principal.name = session.role;
  principal.policy = std::move(*policy);
  principal.session_policy = std::move(*session_policy);
  principal.session_name = session.name;
  principal.identity_id = session.role_id;
  co_return {};
}

Result<std::shared_ptr<const Policy>> Authenticator::get_identity_policy(const std::string& name,
                                                                         const Identity& identity) {
  if (identity_policies_.size() > 2 * backend_.get_map()->identities.size())
    identity_policies_.clear();
  CachedPolicy& cached = identity_policies_[name];
  if (cached.policy && cached.identity_id == identity.id && cached.revision == identity.revision)
    return cached.policy;
  auto combined = std::make_shared<Policy>();
  for (const auto& [policy_name, text] : identity.policies) {
    Result<Policy> policy = parse_policy(text, PolicyKind::kIdentity);
    DODECA_RETURN_IF_ERROR(policy);
    std::ranges::move(policy->statements, std::back_inserter(combined->statements));
  }
  cached = {identity.id, identity.revision, std::move(combined)};
  return cached.policy;
}

Result<std::shared_ptr<const Policy>> Authenticator::get_session_policy(const std::string& text) {
  if (text.empty()) return nullptr;
  if (const auto entry = session_policies_.find(text); entry != session_policies_.end())
    return entry->second;
  Result<Policy> policy = parse_policy(text, PolicyKind::kIdentity);
  DODECA_RETURN_IF_ERROR(policy);
  if (session_policies_.size() >= kMaxSessionPolicyCount) session_policies_.clear();
  return session_policies_[text] = std::make_shared<Policy>(std::move(*policy));
}

}  // namespace dodeca::s3
