#include <boost/algorithm/string/trim.hpp>

#include "cli/removal_history.h"
#include "command/admin_client.h"
#include "config/files.h"
#include "config/secure_random.h"
#include "map/key_scope.h"
#include "protocol/identity_protocol.h"
#include "report/admin_reports.h"

namespace dodeca {
namespace {

Json convert_key(const KeyStatus& key) {
  return {{"access_key", key.access_key},
          {"description", key.description},
          {"creation_time", format_timestamp(key.creation_time)},
          {"read_only", key.scope.is_read_only},
          {"buckets", key.scope.buckets.empty() ? Json() : Json(key.scope.buckets)},
          {"prefix", key.scope.prefix},
          {"append_only", key.scope.is_append_only},
          {"user", key.user.empty() ? Json() : Json(key.user)},
          {"expiry_time", key.expiry_time ? Json(format_timestamp(*key.expiry_time)) : Json()}};
}

const char* describe_access(const KeyStatus& key) {
  if (key.scope.is_read_only) return "read-only";
  if (key.scope.is_append_only) return "append-only";
  return key.user.empty() ? "read-write" : "by policy";
}

// Appends the parameters that describe a new key.
std::vector<Parameter> make_key_parameters(std::vector<Parameter> parameters) {
  parameters.insert(
      parameters.end(),
      {{"description", ValueType::kText, "Shown by `key list`"},
       {"user", ValueType::kText, "Allow only what this user's policies allow"},
       {"expires", ValueType::kDuration, "Refuse the key after this time, such as 90d"},
       {"bucket", ValueType::kName, "A bucket that the key may use (default: all)",
        Occurrence::kRepeated},
       {"prefix", ValueType::kText, "Allow only the objects whose keys start with this text"},
       {"append-only", ValueType::kFlag,
        "Allow reads and new objects, but no overwrite or deletion"},
       {"read-only", ValueType::kFlag, "Allow only GET and HEAD requests"}});
  return parameters;
}

Result<KeyScope> parse_scope(const Arguments& arguments) {
  const std::vector<std::string> buckets = arguments.get_list("bucket");
  KeyScope scope{arguments.is_specified("read-only"),
                 {buckets.begin(), buckets.end()},
                 arguments.get_text("prefix"),
                 arguments.is_specified("append-only")};
  if (scope.is_read_only && scope.is_append_only) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--read-only and --append-only exclude each other");
  }
  if (arguments.is_specified("prefix") && scope.prefix.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--prefix must not be empty; omit it to allow every object");
  }
  DODECA_RETURN_IF_ERROR(validate_key_scope(scope));
  return scope;
}

// Sets the fields of make_key_parameters.
template <class Request>
Status describe_new_key(AdminClient& client, const Arguments& arguments, Request& request) {
  const Result<KeyScope> scope = parse_scope(arguments);
  DODECA_RETURN_IF_ERROR(scope);
  request.scope = *scope;
  request.description = arguments.get_text("description");
  request.user = arguments.get_text("user");
  // An empty name would give the key all rights.
  if (arguments.is_specified("user"))
    DODECA_RETURN_IF_ERROR(validate_identity_name("--user", request.user));
  if (arguments.is_specified("expires"))
    request.expiry_time = client.get_runtime().get_wall_time() + arguments.get_duration("expires");
  if (request.user.empty() && !request.expiry_time) return {};
  const Result<MapPointer> map = client.fetch_map();
  DODECA_RETURN_IF_ERROR(map);
  return check_identity_support(**map);
}

// A repeated import must name the expiry time of the first one. The leader dates the creation of a
// key, so its stored lifetime differs from --expires by the clock skew and the delay of that call.
Status keep_expiry_time(AdminClient& client, Duration lifetime, ImportKeyRequest& request) {
  const Result<MapPointer> map = client.fetch_map();
  DODECA_RETURN_IF_ERROR(map);
  const auto entry = (*map)->access_keys.find(request.access_key);
  if (entry == (*map)->access_keys.end()) return {};
  const AccessKey& key = entry->second;
  if (key.expiry_time && *key.expiry_time > client.get_runtime().get_wall_time() &&
      std::chrono::abs(*key.expiry_time - key.creation_time - lifetime) <=
          std::min<Duration>(lifetime / 10, 1min)) {
    request.expiry_time = key.expiry_time;
  }
  return {};
}

Result<Report> run_import(AdminClient& client, const Arguments& arguments) {
  ImportKeyRequest request{arguments.get_text("access_key")};
  DODECA_RETURN_IF_ERROR(describe_new_key(client, arguments, request));
  if (request.expiry_time)
    DODECA_RETURN_IF_ERROR(keep_expiry_time(client, arguments.get_duration("expires"), request));
  const Result<std::string> text = read_text_file(arguments.get_path("secret-file"));
  DODECA_RETURN_IF_ERROR(text);
  request.secret_key = boost::trim_copy(std::string(remove_byte_order_mark(*text)));
  Result<ChangeResponse> response = client.call_leader(request);
  if (response && request.expiry_time)
    response->message += fmt::format(" It expires at {}.", format_timestamp(*request.expiry_time));
  return make_change_report(response);
}

Result<Report> run_create(AdminClient& client, const Arguments& arguments) {
  CreateKeyRequest request{generate_secure_integer()};
  DODECA_RETURN_IF_ERROR(describe_new_key(client, arguments, request));
  const auto key = client.call_leader(std::move(request));
  DODECA_RETURN_IF_ERROR(key);
  Report report{.json = {{"epoch", key->epoch},
                         {"access_key", key->access_key},
                         {"secret_key", key->secret_key}}};
  report.add_line("Access key  {}", key->access_key);
  report.add_line("Secret key  {}", key->secret_key);
  report.add_line("No command shows the secret key again.");
  return report;
}

Result<Report> run_list(AdminClient& client, const Arguments& /*arguments*/) {
  const auto response = client.call_leader(ListKeysRequest{});
  DODECA_RETURN_IF_ERROR(response);
  Report report{.json = {{"keys", convert_list_to_json(response->keys, convert_key)}}};
  TableRows rows;
  for (const KeyStatus& key : response->keys) {
    const std::string buckets = fmt::to_string(fmt::join(key.scope.buckets, ","));
    rows.push_back({key.access_key, format_timestamp(key.creation_time), describe_access(key),
                    buckets.empty() ? "(all)" : buckets, key.scope.prefix, key.user,
                    key.expiry_time ? format_timestamp(*key.expiry_time) : "", key.description});
  }
  if (rows.empty()) report.add_line("There is no access key.");
  report.add_table(
      {"ACCESS KEY", "CREATED", "ACCESS", "BUCKETS", "PREFIX", "USER", "EXPIRES", "DESCRIPTION"},
      std::move(rows));
  return report;
}

Result<Report> run_revoke(AdminClient& client, const Arguments& arguments) {
  const std::string access_key = arguments.get_text("access_key");
  const Result<MapPointer> map = client.fetch_map();
  DODECA_RETURN_IF_ERROR(map);
  if (!(*map)->access_keys.contains(access_key)) {
    DODECA_RETURN_IF_ERROR(check_earlier_removal(client, "access_key", access_key, "KEY_REVOKED"));
  }
  return make_change_report(client.call_leader(RevokeKeyRequest{access_key}));
}

}  // namespace

Commands make_key_commands() {
  return {
      make_admin_command("key create", "Create an S3 access key and print its secret",
                         "--description 'video player' --bucket videos --read-only",
                         make_key_parameters({}), run_create),
      make_admin_command("key import", "Add an access key that clients already have",
                         "AKIAIOSFODNN7EXAMPLE --secret-file /dev/stdin --bucket videos",
                         make_key_parameters(
                             {make_positional_parameter("access_key", ValueType::kText, "Its id"),
                              {"secret-file", ValueType::kPath,
                               "A file that contains only the secret key", Occurrence::kRequired}}),
                         run_import),
      make_admin_command("key list", "List the access keys, without their secrets", "", {},
                         run_list),
      make_admin_command(
          "key revoke", "Revoke an access key", "ACCESS_KEY",
          {make_positional_parameter("access_key", ValueType::kText, "As shown by `key list`"),
           make_reason_parameter()},
          run_revoke),
  };
}

}  // namespace dodeca
