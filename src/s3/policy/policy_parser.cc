#include "s3/policy/policy_parser.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "http/text.h"
#include "map/identity_change.h"
#include "s3/policy/action_names.h"

namespace dodeca::s3 {
namespace {

using Json = nlohmann::json;
using Texts = std::vector<std::string>;

// The policy, its statements, one of them, its conditions, an operator and a list of operands.
constexpr int kMaxDepth = 6;

template <class... Args>
Failure make_policy_error(fmt::format_string<Args...> format, Args&&... arguments) {
  return make_error(ErrorCode::kInvalidArgument, format, std::forward<Args>(arguments)...);
}

// A repeated member would silently replace the earlier one, which may be a restriction.
Result<Json> parse_json(std::string_view text) {
  if (text.size() > kMaxPolicySize)
    return make_policy_error("policy size={} exceeds max_size={}", text.size(), kMaxPolicySize);
  if (text.find('\0') != text.npos)
    return make_policy_error("the policy has a NUL byte; save it as UTF-8, not as UTF-16");
  Status status;
  std::vector<std::set<std::string>> names_by_depth(kMaxDepth + 2);
  const auto check_event = [&](int depth, Json::parse_event_t event, Json& value) {
    if (depth > kMaxDepth) {
      status = make_policy_error("the policy exceeds max_depth={}", kMaxDepth);
    } else if (event == Json::parse_event_t::object_start) {
      names_by_depth[depth + 1].clear();
    } else if (event == Json::parse_event_t::key &&
               !names_by_depth[depth].insert(value.get<std::string>()).second) {
      status = make_policy_error("member={} is repeated in one object", value.get<std::string>());
    }
    return status.has_value();
  };
  Json document = Json::parse(text, check_event, /*allow_exceptions=*/false);
  DODECA_RETURN_IF_ERROR(status);
  if (!document.is_object()) return make_policy_error("the policy must be a JSON object");
  return document;
}

Status check_members(const Json& object, std::string_view name,
                     const std::set<std::string_view>& known_names) {
  if (!object.is_object() || object.empty())
    return make_policy_error("{} must be an object with members", name);
  for (const auto& member : object.items()) {
    if (!known_names.empty() && !known_names.contains(member.key()))
      return make_policy_error("element={} is not supported in {}", member.key(), name);
  }
  return {};
}

// A single value stands for a list with that value.
Result<Json> parse_list(const Json& value, std::string_view name) {
  if (value.empty()) return make_policy_error("{} must have a value", name);
  return value.is_array() ? value : Json::array({value});
}

Result<Texts> parse_texts(const Json& value, std::string_view name) {
  const Result<Json> list = parse_list(value, name);
  DODECA_RETURN_IF_ERROR(list);
  Texts texts;
  for (const Json& entry : *list) {
    if (!entry.is_string() && !entry.is_boolean() && !entry.is_number_integer())
      return make_policy_error("{} must be a string or a list of strings", name);
    texts.push_back(entry.is_string() ? entry.get<std::string>() : entry.dump());
  }
  return texts;
}

// Returns the member `name` or Not`name`.
template <class Entry>
Result<Json> select_member(const Json& statement, const std::string& name,
                           PolicyElement<Entry>& element) {
  element.is_negated = statement.contains("Not" + name);
  if (element.is_negated == statement.contains(name))
    return make_policy_error("a statement must have either {0} or Not{0}", name);
  return statement.at(element.is_negated ? "Not" + name : name);
}

Status add_principal(const std::string& arn, Statement& statement) {
  const std::string_view name =
      arn == kAccountId ? kRootPrincipal : parse_iam_arn(arn).value_or("");
  const bool is_identity = (name.starts_with(kUserPrefix) || name.starts_with(kRolePrefix)) &&
                           validate_identity_name("", name.substr(name.find('/') + 1));
  if (arn == "*" || name == kRootPrincipal || is_identity) {
    statement.principals.entries.emplace_back(arn == "*" ? "*" : name);
    return {};
  }
  // Another account has no key here, so nobody gets what it is allowed.
  if (!statement.is_denial && arn.starts_with("arn:aws:iam::") && arn.ends_with(":root")) return {};
  return make_policy_error("principal={} must be *, {}, {} or {}", arn,
                           make_iam_arn(kRootPrincipal), make_iam_arn("user/NAME"),
                           make_iam_arn("role/NAME"));
}

bool is_public(const Statement& statement) {
  return !statement.is_denial && std::ranges::count(statement.principals.entries, "*") > 0 &&
         std::ranges::none_of(statement.conditions, &Condition::excludes_public);
}

struct StatementParser {
  Result<Statement> parse_statement(const Json& json) const {
    std::set<std::string_view> names = {"Sid", "Effect", "Action", "NotAction", "Condition"};
    if (kind != PolicyKind::kIdentity) names.insert({"Principal", "NotPrincipal"});
    if (kind != PolicyKind::kTrust) names.insert({"Resource", "NotResource"});
    DODECA_RETURN_IF_ERROR(check_members(json, "a statement of this kind of policy", names));
    const Json effect = json.value("Effect", Json());
    if (effect != "Allow" && effect != "Deny")
      return make_policy_error("Effect={} must be Allow or Deny", effect.dump());
    Statement statement{.is_denial = effect == "Deny"};
    DODECA_RETURN_IF_ERROR(parse_principals(json, statement));
    DODECA_RETURN_IF_ERROR(parse_resources(json, statement));
    if (json.contains("Condition"))
      DODECA_RETURN_IF_ERROR(parse_conditions(json.at("Condition"), statement));
    DODECA_RETURN_IF_ERROR(parse_actions(json, statement));
    return statement;
  }

  Status parse_principals(const Json& json, Statement& statement) const {
    Result<Json> member = kind == PolicyKind::kIdentity
                              ? Json("*")
                              : select_member(json, "Principal", statement.principals);
    DODECA_RETURN_IF_ERROR(member);
    if (statement.principals.is_negated && !statement.is_denial)
      return make_policy_error("NotPrincipal requires Effect=Deny");
    if (*member == "*") return add_principal("*", statement);
    DODECA_RETURN_IF_ERROR(check_members(*member, "Principal", {"AWS"}));
    const Result<Texts> arns = parse_texts(member->at("AWS"), "Principal");
    DODECA_RETURN_IF_ERROR(arns);
    for (const std::string& arn : *arns) DODECA_RETURN_IF_ERROR(add_principal(arn, statement));
    return {};
  }

  // Requires: `statement` has its conditions.
  Status parse_actions(const Json& json, Statement& statement) const {
    const Result<Json> member = select_member(json, "Action", statement.actions);
    DODECA_RETURN_IF_ERROR(member);
    const Result<Texts> names = parse_texts(*member, "Action");
    DODECA_RETURN_IF_ERROR(names);
    const bool needs_object = !statement.actions.is_negated &&
                              std::ranges::count(statement.conditions, ConditionKeyId::kExistingTag,
                                                 &Condition::get_key_id) > 0;
    const std::string_view service = kind == PolicyKind::kBucket  ? "s3:"
                                     : kind == PolicyKind::kTrust ? "sts:"
                                                                  : "";
    for (const std::string& name : *names) {
      const std::string lowercase_name = convert_to_lowercase(name);
      Pattern pattern = Pattern::parse(lowercase_name).value();
      if (!matches_known_action(pattern) || (name != "*" && !lowercase_name.starts_with(service)))
        return make_policy_error("action={} is not supported in this kind of policy", name);
      if (needs_object && pattern.is_literal() && !is_object_dependent_action(name))
        return make_policy_error("s3:ExistingObjectTag does not apply to action={}", name);
      statement.actions.entries.push_back(std::move(pattern));
    }
    return {};
  }

  Status parse_resources(const Json& json, Statement& statement) const {
    const Result<Json> member = kind == PolicyKind::kTrust
                                    ? Json("*")
                                    : select_member(json, "Resource", statement.resources);
    DODECA_RETURN_IF_ERROR(member);
    const Result<Texts> arns = parse_texts(*member, "Resource");
    DODECA_RETURN_IF_ERROR(arns);
    for (const std::string& text : *arns) {
      const Result<std::string> arn = normalize_resource(text);
      DODECA_RETURN_IF_ERROR(arn);
      Result<Pattern> pattern = Pattern::parse(*arn, {.has_variables = has_variables});
      DODECA_RETURN_IF_ERROR(pattern);
      statement.resources.entries.push_back(std::move(*pattern));
    }
    return {};
  }

  Result<std::string> normalize_resource(const std::string& arn) const {
    if (arn == "*") return arn;
    if (std::string_view path = arn; consume_prefix(path, kS3ArnPrefix) && !path.empty()) {
      if (bucket.empty() || Pattern::parse(take_token(path, '/'))->matches(bucket)) return arn;
      return make_policy_error("resource={} is not in bucket={}", arn, bucket);
    }
    std::optional<std::string_view> name = parse_iam_arn(arn);
    if (std::string_view rest = arn; consume_prefix(rest, "arn:aws:iam::*:")) name = rest;
    if (name && kind == PolicyKind::kIdentity) return make_iam_arn(*name);
    return make_policy_error("resource={} must begin with {}{}", arn, kS3ArnPrefix,
                             kind == PolicyKind::kIdentity ? " or " + make_iam_arn("") : "");
  }

  Status parse_conditions(const Json& json, Statement& statement) const {
    if (json == Json::object()) return {};
    DODECA_RETURN_IF_ERROR(check_members(json, "Condition", {}));
    for (const auto& block : json.items()) {
      DODECA_RETURN_IF_ERROR(check_members(block.value(), block.key(), {}));
      for (const auto& entry : block.value().items()) {
        const Result<Texts> operands = parse_texts(entry.value(), entry.key());
        DODECA_RETURN_IF_ERROR(operands);
        Result<Condition> condition =
            Condition::parse(block.key(), entry.key(), *operands, has_variables);
        DODECA_RETURN_IF_ERROR(condition);
        statement.conditions.push_back(std::move(*condition));
      }
    }
    return {};
  }

  PolicyKind kind;
  std::string_view bucket;
  bool has_variables;
};

}  // namespace

Result<Policy> parse_policy(std::string_view text, PolicyKind kind, std::string_view bucket) {
  const Result<Json> document = parse_json(text);
  DODECA_RETURN_IF_ERROR(document);
  DODECA_RETURN_IF_ERROR(check_members(*document, "the policy", {"Version", "Id", "Statement"}));
  const Json version = document->value("Version", Json("2008-10-17"));
  const bool has_variables = version == "2012-10-17";
  if (!has_variables && version != "2008-10-17")
    return make_policy_error("Version={} must be 2012-10-17", version.dump());
  if (!has_variables && text.find("${") != text.npos)
    return make_policy_error("a variable requires Version=2012-10-17");
  const Result<Json> statements = parse_list(document->value("Statement", Json()), "Statement");
  DODECA_RETURN_IF_ERROR(statements);
  const StatementParser parser{kind, bucket, has_variables};
  Policy policy;
  for (const Json& json : *statements) {
    Result<Statement> statement = parser.parse_statement(json);
    if (!statement) {
      return make_policy_error("statement {}: {}", policy.statements.size() + 1,
                               statement.error().message);
    }
    policy.is_public |= is_public(*statement);
    policy.statements.push_back(std::move(*statement));
  }
  return policy;
}

}  // namespace dodeca::s3
