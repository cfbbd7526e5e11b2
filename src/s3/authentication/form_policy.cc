#include "s3/authentication/form_policy.h"

#include <nlohmann/json.hpp>
#include <set>

#include "s3/authentication/signature.h"

namespace dodeca::s3 {
namespace {

using Json = nlohmann::json;

// The policy has an object, its list of conditions, a condition and the operands.
constexpr int kMaxDepth = 3;

S3Failure make_policy_error(std::string_view requirement) {
  return make_s3_error(kInvalidPolicyDocument, "Invalid Policy: {}", requirement);
}

bool requires_condition(std::string_view name) {
  return name != "policy" && name != "x-amz-signature" && name != "signature" &&
         name != "awsaccesskeyid" && !name.starts_with("x-ignore-");
}

std::optional<std::uint64_t> convert_size(const Json& value) {
  if (value.is_number_unsigned()) return value.get<std::uint64_t>();
  return value.is_string() ? parse_unsigned(value.get<std::string>()) : std::nullopt;
}

// A browser takes the last of several content types, so each of them must have the prefix.
bool has_prefix(std::string_view name, std::string_view value, std::string_view prefix) {
  if (name != "content-type" || value.empty()) return value.starts_with(prefix);
  while (!value.empty()) {
    if (!trim_whitespace(take_token(value, ',')).starts_with(prefix)) return false;
  }
  return true;
}

struct ConditionChecker {
  S3Status check_condition(const Json& condition) {
    if (condition.is_object() && !condition.empty()) {
      for (const auto& [name, value] : condition.items()) {
        DODECA_RETURN_IF_ERROR(check_field("eq", name, value));
      }
      return {};
    }
    if (!condition.is_array() || condition.size() != 3 || !condition[0].is_string()) {
      return make_policy_error("a condition must be {NAME: VALUE} or [OPERATOR, OPERAND, OPERAND]");
    }
    const std::string operation = convert_to_lowercase(condition[0].get<std::string>());
    if (operation == "content-length-range") return restrict_sizes(condition[1], condition[2]);
    const std::string name = condition[1].is_string() ? condition[1].get<std::string>() : "";
    if ((operation != "eq" && operation != "starts-with") || !name.starts_with('$')) {
      return make_policy_error("a condition on a field must be [eq or starts-with, $NAME, VALUE]");
    }
    return check_field(operation, name.substr(1), condition[2]);
  }

  S3Status restrict_sizes(const Json& min_operand, const Json& max_operand) {
    const std::optional<std::uint64_t> min_size = convert_size(min_operand);
    const std::optional<std::uint64_t> max_size = convert_size(max_operand);
    if (!min_size || !max_size)
      return make_policy_error("content-length-range needs two non-negative integers");
    sizes = {std::max(sizes.min_size, *min_size), std::min(sizes.max_size, *max_size)};
    return {};
  }

  S3Status check_field(std::string_view operation, std::string_view field_name,
                       const Json& operand) {
    if (!operand.is_string() && !operand.is_number_integer())
      return make_policy_error("the value of a condition must be a string");
    const std::string expected = operand.is_string() ? operand.get<std::string>() : operand.dump();
    const std::string name = convert_to_lowercase(field_name);
    checked_names.insert(name);
    const auto field = fields.find(name);
    const std::string_view value = field == fields.end() ? "" : std::string_view(field->second);
    if (operation == "eq" ? value == expected : has_prefix(name, value, expected)) return {};
    return make_s3_error(
        kAccessDenied,
        R"(Invalid according to Policy: Policy Condition failed: ["{}", "${}", "{}"])", operation,
        field_name, expected);
  }

  const FormFields& fields;
  std::set<std::string> checked_names;
  SizeRange sizes;
};

S3Status check_expiration(const Json& expiration, const FormFields& fields, WallSeconds now) {
  const std::optional<WallSeconds> time =
      expiration.is_string() ? parse_xml_date(expiration.get<std::string>()) : std::nullopt;
  if (!time) return make_policy_error("expiration must be a time such as 2030-01-01T00:00:00Z");
  if (now >= *time)
    return make_s3_error(kAccessDenied, "Invalid according to Policy: Policy expired.");
  // Only a form of version 4 states when it was signed.
  const auto date = fields.find("x-amz-date");
  const WallSeconds signing_time =
      date == fields.end() ? now : parse_amz_date(date->second).value_or(now);
  return validate_remaining_lifetime((*time - std::min(signing_time, now)).count());
}

}  // namespace

S3Result<SizeRange> enforce_form_policy(std::string_view policy, const FormFields& fields,
                                        WallSeconds now) {
  bool is_too_deep = false;
  const auto check_depth = [&](int depth, Json::parse_event_t /*event*/, Json& /*value*/) {
    is_too_deep |= depth > kMaxDepth;
    return !is_too_deep;
  };
  Json document = Json::parse(policy, check_depth, /*allow_exceptions=*/false);
  if (is_too_deep || !document.is_object() || !document["conditions"].is_array()) {
    return make_policy_error("the policy must be a JSON object with a list of conditions");
  }
  DODECA_RETURN_IF_ERROR(check_expiration(document["expiration"], fields, now));
  ConditionChecker checker{fields};
  for (const Json& condition : document["conditions"])
    DODECA_RETURN_IF_ERROR(checker.check_condition(condition));
  for (const auto& [name, value] : fields) {
    if (!requires_condition(name) || checker.checked_names.contains(name)) continue;
    return make_s3_error(kAccessDenied, "Invalid according to Policy: Extra input fields: {}",
                         name);
  }
  return checker.sizes;
}

}  // namespace dodeca::s3
