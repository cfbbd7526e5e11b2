#include "cli/limit_parameters.h"
#include "cli/removal_history.h"
#include "command/admin_client.h"
#include "config/files.h"
#include "config/secure_random.h"
#include "protocol/identity_protocol.h"
#include "protocol/usage_protocol.h"
#include "report/admin_reports.h"
#include "s3/policy/policy_parser.h"

namespace dodeca {
namespace {

constexpr const char* kPolicyName = "default";

// Returns a change that keeps the user as it is. Its value is absent if there is no such user.
Result<IdentityChange> read_user(AdminClient& client, const Arguments& arguments) {
  DODECA_RETURN_IF_ERROR(validate_identity_name("user", arguments.get_text("user")));
  const Result<MapPointer> map = client.fetch_map();
  DODECA_RETURN_IF_ERROR(map);
  DODECA_RETURN_IF_ERROR(check_identity_support(**map));
  const std::string name = make_user_identity(arguments.get_text("user"));
  const auto entry = (*map)->identities.find(name);
  if (entry == (*map)->identities.end()) return IdentityChange{name};
  return IdentityChange{name, entry->second.id, entry->second.revision, entry->second};
}

Status apply_user_arguments(const Arguments& arguments, Identity& user) {
  apply_arguments(get_user_limits(), arguments, user.limits);
  if (!arguments.is_specified("policy-file")) return {};
  const Result<std::string> file = read_text_file(arguments.get_path("policy-file"));
  DODECA_RETURN_IF_ERROR(file);
  const std::string_view text = remove_byte_order_mark(*file);
  if (const Result<s3::Policy> policy = s3::parse_policy(text, s3::PolicyKind::kIdentity);
      !policy) {
    return make_error(ErrorCode::kInvalidArgument, "{}: {}", arguments.get_text("policy-file"),
                      policy.error().message);
  }
  user.policies = {{kPolicyName, std::string(text)}};
  return {};
}

Result<Report> commit_change(AdminClient& client, IdentityChange change, std::string_view outcome) {
  const std::string name(s3::get_user_name(change.name));
  const auto response = client.call_leader(ChangeIdentityRequest{std::move(change)});
  DODECA_RETURN_IF_ERROR(response);
  return make_change_report(ChangeResponse{
      .epoch = response->epoch, .message = fmt::format("User {} is {}.", name, outcome)});
}

Result<Report> run_create(AdminClient& client, const Arguments& arguments) {
  Result<IdentityChange> change = read_user(client, arguments);
  DODECA_RETURN_IF_ERROR(change);
  Identity user;
  DODECA_RETURN_IF_ERROR(apply_user_arguments(arguments, user));
  if (!change->value) {
    change->id = generate_secure_integer();
    change->value = std::move(user);
  } else if (change->value->policies != user.policies || change->value->limits != user.limits) {
    return make_error(
        ErrorCode::kAlreadyExists,
        "user={0} exists with other settings; to change them, run: dodeca user set {0}",
        arguments.get_text("user"));
  }
  change->adopted_buckets = arguments.get_list("own-bucket");
  return commit_change(client, std::move(*change), "created");
}

Result<Report> run_set(AdminClient& client, const Arguments& arguments) {
  Result<IdentityChange> change = read_user(client, arguments);
  DODECA_RETURN_IF_ERROR(change);
  if (!change->value)
    return make_error(ErrorCode::kNotFound, "user={} does not exist", arguments.get_text("user"));
  DODECA_RETURN_IF_ERROR(apply_user_arguments(arguments, *change->value));
  change->adopted_buckets = arguments.get_list("own-bucket");
  return commit_change(client, std::move(*change), "updated");
}

Result<Report> run_delete(AdminClient& client, const Arguments& arguments) {
  Result<IdentityChange> change = read_user(client, arguments);
  DODECA_RETURN_IF_ERROR(change);
  if (!change->value)
    DODECA_RETURN_IF_ERROR(check_earlier_removal(client, "user", change->name, "IDENTITY_DELETED"));
  change->value.reset();
  return commit_change(client, std::move(*change), "deleted");
}

Result<Report> run_list(AdminClient& client, const Arguments& /*arguments*/) {
  const Result<MapPointer> map = client.fetch_map();
  DODECA_RETURN_IF_ERROR(map);
  Result<UsageReport> usage =
      (*map)->identities.empty() ? UsageReport() : client.call_leader(GetBucketUsageRequest{});
  std::map<std::string, std::size_t> key_counts;
  for (const auto& [id, key] : (*map)->access_keys) ++key_counts[key.user];
  Report report{.json = {{"users", Json::array()}}};
  TableRows rows;
  for (const auto& [identity_name, user] : (*map)->identities) {
    const std::string name(s3::get_user_name(identity_name));
    if (name.empty()) continue;
    report.json["users"].push_back({{"name", name},
                                    {"creation_time", format_timestamp(user.creation_time)},
                                    {"key_count", key_counts[name]},
                                    {"policies", user.policies}});
    std::vector<std::string> policy_names;
    policy_names.reserve(user.policies.size());
    for (const auto& [policy_name, text] : user.policies) policy_names.push_back(policy_name);
    rows.push_back({name, format_timestamp(user.creation_time), std::to_string(key_counts[name]),
                    fmt::to_string(fmt::join(policy_names, ","))});
    describe_usage(usage ? &usage->users[name] : nullptr, get_user_limits(), user.limits,
                   rows.back(), report.json["users"].back());
  }
  if (!usage) report.add_line("The usage is unknown: {}", usage.error().message);
  if (rows.empty()) report.add_line("There is no user.");
  report.add_table({"USER", "CREATED", "KEYS", "POLICIES", "SIZE", "OBJECTS", "MAX SIZE",
                    "MAX OBJECTS", "REQUEST RATE", "BYTE RATE"},
                   std::move(rows));
  return report;
}

Parameter make_user_parameter() {
  return make_positional_parameter("user", ValueType::kText, "Its name");
}

std::vector<Parameter> make_setting_parameters() {
  std::vector<Parameter> parameters = {
      make_user_parameter(),
      {"policy-file", ValueType::kPath,
       "A policy in AWS's language, which replaces all of the user's"},
      {"own-bucket", ValueType::kName, "A bucket that counts toward the user's usage from now on",
       Occurrence::kRepeated}};
  append_parameters(get_user_limits(), parameters);
  parameters.push_back(make_reason_parameter());
  return parameters;
}

}  // namespace

Commands make_user_commands() {
  return {
      make_admin_command("user create",
                         "Create a user, whose keys may do only what a policy allows",
                         "news --policy-file news.json", make_setting_parameters(), run_create),
      make_admin_command("user set", "Change the policy or the limits of a user",
                         "news --request-rate 500", make_setting_parameters(), run_set),
      make_admin_command("user list", "List the users, with their usage and limits", "", {},
                         run_list),
      make_admin_command("user delete", "Delete a user that has no key", "news",
                         {make_user_parameter(), make_reason_parameter()}, run_delete),
  };
}

}  // namespace dodeca
