#include "http/dates.h"
#include "map/identity_change.h"
#include "s3/authentication/session.h"
#include "s3/identity/identity_context.h"

namespace dodeca::s3 {
namespace {

constexpr std::uint64_t kMinDurationSeconds = 900;
constexpr std::uint64_t kMaxDurationSeconds = 12 * 3600;

std::string make_session_arn(std::string_view role, std::string_view session_name) {
  return fmt::format("arn:aws:sts::{}:assumed-{}/{}", kAccountId, role, session_name);
}

// Returns a session without its ids.
S3Result<Session> parse_session(const IdentityContext& context) {
  const std::string_view role = parse_iam_arn(context.get_parameter("RoleArn")).value_or("");
  if (!role.starts_with(kRolePrefix))
    return make_s3_error(kValidationError, "RoleArn must be {}", make_iam_arn("role/NAME"));
  S3Result<std::string> name = context.get_name_parameter("RoleSessionName");
  DODECA_RETURN_IF_ERROR(name);
  const std::string_view duration =
      context.facts.request.find_parameter("DurationSeconds").value_or("3600");
  const std::uint64_t seconds = parse_unsigned(duration).value_or(0);
  if (seconds < kMinDurationSeconds || seconds > kMaxDurationSeconds) {
    return make_s3_error(kValidationError, "DurationSeconds={} must be in [{}, {}]", duration,
                         kMinDurationSeconds, kMaxDurationSeconds);
  }
  Session session{.role = std::string(role),
                  .name = std::move(*name),
                  .expiry_time = context.facts.time + std::chrono::seconds(seconds)};
  if (!context.facts.request.find_parameter("Policy")) return session;
  S3Result<std::string> policy = context.get_policy_parameter("Policy", PolicyKind::kIdentity);
  DODECA_RETURN_IF_ERROR(policy);
  if (policy->size() > kMaxSessionPolicySize) {
    return make_s3_error({400, "PackedPolicyTooLarge"}, "Policy has size={}, above max_size={}",
                         policy->size(), kMaxSessionPolicySize);
  }
  session.policy = std::move(*policy);
  return session;
}

Task<S3Status> assume_role(IdentityContext& context) {
  if (get_user_name(context.facts.principal.name).empty())
    co_return make_s3_error(kAccessDenied, "only the key of a user can assume a role");
  S3Result<Session> session = parse_session(context);
  DODECA_CO_RETURN_IF_ERROR(session);
  const auto role =
      co_await find_map_entry(context.backend, &ClusterMap::identities, session->role);
  DODECA_CO_RETURN_IF_ERROR(role);
  const Result<Policy> trust_policy =
      *role ? parse_policy((*role)->trust_policy, PolicyKind::kTrust) : Policy();
  DODECA_CO_RETURN_IF_ERROR(trust_policy);
  DODECA_CO_RETURN_IF_ERROR(context.authorize(session->role, &*trust_policy));

  session->id = context.runtime.generate_random();
  session->source_key_id = context.record.access_key_id;
  session->role_id = (*role)->id;
  const MapPointer map = context.backend.get_map();
  const auto key = map->access_keys.find(session->source_key_id);
  if (key == map->access_keys.end() || key->second.user != context.facts.principal.user)
    co_return make_s3_error(kAccessDenied, "the access key has been revoked");
  session->expiry_time =
      std::min(session->expiry_time, key->second.expiry_time.value_or(WallTime::max()));
  const std::string token = encode_session_token(*session);
  XmlWriter& xml = context.result;
  xml.open_element("Credentials");
  xml.add_element("AccessKeyId", session->get_access_key_id());
  xml.add_element("SecretAccessKey", derive_session_secret(token, key->second));
  xml.add_element("SessionToken", token);
  xml.add_element("Expiration", format_xml_date(session->expiry_time));
  xml.close_element();
  xml.open_element("AssumedRoleUser");
  xml.add_element("Arn", make_session_arn(session->role, session->name));
  xml.add_element("AssumedRoleId", format_identity_id(session->role_id, session->name));
  co_return {};
}

Task<S3Status> get_caller_identity(IdentityContext& context) {
  const Principal& principal = context.facts.principal;
  context.result.add_element("Arn", principal.session_name.empty()
                                        ? make_iam_arn(principal.name)
                                        : make_session_arn(principal.name, principal.session_name));
  context.result.add_element(
      "UserId", principal.is_root()
                    ? std::string(kAccountId)
                    : format_identity_id(principal.identity_id, principal.session_name));
  context.result.add_element("Account", kAccountId);
  co_return {};
}

}  // namespace

std::vector<IdentityOperation> make_sts_operations() {
  return {{"AssumeRole",
           assume_role,
           {"DurationSeconds", "ExternalId", "Policy", "RoleArn", "RoleSessionName"}},
          {"GetCallerIdentity", get_caller_identity}};
}

}  // namespace dodeca::s3
