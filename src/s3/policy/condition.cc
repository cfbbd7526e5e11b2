#include "s3/policy/condition.h"

#include <algorithm>

#include "http/dates.h"
#include "http/text.h"

namespace dodeca::s3 {

enum class ConditionType { kString, kNumber, kDate, kBool, kAddress, kAny };
enum class Comparison { kEqual, kEqualIgnoringCase, kLike, kLess, kGreater, kAbsent };

struct ConditionOperator {
  std::string_view name;
  ConditionType type{};
  Comparison comparison{};
  bool is_negated = false;
};

namespace {

using enum ConditionType;
using enum Comparison;
using enum ConditionKeyId;

// Bounds the time of a match. A longer value leaves the condition undecided, which denies.
constexpr std::size_t kMaxValueSize = 2048;

constexpr auto kOperators = std::to_array<ConditionOperator>({
    {"ArnEquals", kString, kLike},
    {"ArnLike", kString, kLike},
    {"ArnNotEquals", kString, kLike, true},
    {"ArnNotLike", kString, kLike, true},
    {"Bool", kBool, kEqualIgnoringCase},
    {"DateEquals", kDate, kEqual},
    {"DateGreaterThan", kDate, kGreater},
    {"DateGreaterThanEquals", kDate, kGreater},
    {"DateLessThan", kDate, kLess},
    {"DateLessThanEquals", kDate, kLess},
    {"DateNotEquals", kDate, kEqual, true},
    {"IpAddress", kAddress, kEqual},
    {"NotIpAddress", kAddress, kEqual, true},
    {"Null", kAny, kAbsent},
    {"NumericEquals", kNumber, kEqual},
    {"NumericGreaterThan", kNumber, kGreater},
    {"NumericGreaterThanEquals", kNumber, kGreater},
    {"NumericLessThan", kNumber, kLess},
    {"NumericLessThanEquals", kNumber, kLess},
    {"NumericNotEquals", kNumber, kEqual, true},
    {"StringEquals", kString, kEqual},
    {"StringEqualsIgnoreCase", kString, kEqualIgnoringCase},
    {"StringLike", kString, kLike},
    {"StringNotEquals", kString, kEqual, true},
    {"StringNotEqualsIgnoreCase", kString, kEqualIgnoringCase, true},
    {"StringNotLike", kString, kLike, true},
});

struct KeyDefinition {
  std::string_view name;  // If it ends with '/', the name of a tag follows.
  ConditionKeyId id{};
  ConditionType type = kString;
  std::string_view source_name;  // Of the header or parameter. The default follows the colon.
};

constexpr auto kKeys = std::to_array<KeyDefinition>({
    {"aws:CurrentTime", kCurrentTime, kDate},
    {"aws:EpochTime", kCurrentTime, kDate},
    {"aws:EpochTime", kCurrentTime, kNumber},
    {"aws:PrincipalAccount", kPrincipalAccount},
    {"aws:PrincipalArn", kPrincipalArn},
    {"aws:PrincipalType", kPrincipalType},
    {"aws:Referer", kHeader, kString, "referer"},
    {"aws:SecureTransport", kSecureTransport, kBool},
    {"aws:SourceIp", kSourceIp, kAddress},
    {"aws:UserAgent", kHeader, kString, "user-agent"},
    {"aws:username", kUserName},
    {"s3:ExistingObjectTag/", kExistingTag},
    {"s3:RequestObjectTag/", kRequestTag},
    {"s3:RequestObjectTagKeys", kRequestTagKeys},
    {"s3:VersionId", kVersionId},
    {"s3:authType", kAuthType},
    {"s3:delimiter", kListingParameter},
    {"s3:if-match", kHeader},
    {"s3:if-none-match", kHeader},
    {"s3:max-keys", kListingParameter, kNumber},
    {"s3:prefix", kListingParameter},
    {"s3:signatureversion", kSignatureVersion},
    {"s3:x-amz-acl", kHeader},
    {"s3:x-amz-content-sha256", kHeader},
    {"s3:x-amz-copy-source", kCopySource},
    {"s3:x-amz-metadata-directive", kHeader},
    {"s3:x-amz-server-side-encryption", kHeader},
    {"s3:x-amz-storage-class", kHeader},
    {"sts:ExternalId", kStsParameter},
    {"sts:RoleSessionName", kStsParameter},
});

Result<ConditionKey> parse_key(std::string_view name, const ConditionOperator& definition) {
  const std::size_t tag_offset = std::min(name.find('/'), name.size() - 1) + 1;
  bool is_known = false;
  for (const KeyDefinition& key : kKeys) {
    if (!is_equal_ignoring_case(key.name, name.substr(0, tag_offset))) continue;
    is_known = true;
    if (definition.type != kAny && definition.type != key.type) continue;
    if (key.name.ends_with('/')) return ConditionKey{key.id, std::string(name.substr(tag_offset))};
    const std::string_view suffix = key.name.substr(key.name.find(':') + 1);
    return ConditionKey{key.id, std::string(key.source_name.empty() ? suffix : key.source_name)};
  }
  if (!is_known)
    return make_error(ErrorCode::kInvalidArgument, "condition key={} is not supported", name);
  return make_error(ErrorCode::kInvalidArgument, "operator={} does not apply to key={}",
                    definition.name, name);
}

std::optional<std::int64_t> parse_number(std::string_view text) {
  const std::optional<std::uint64_t> value = parse_unsigned(text);
  if (!value) return std::nullopt;
  return std::min<std::uint64_t>(*value, INT64_MAX);
}

std::optional<std::int64_t> parse_date(const std::string& text) {
  if (const auto seconds = parse_number(text)) return seconds;
  std::optional<WallSeconds> time = parse_xml_date(text);
  if (!time) time = parse_xml_date(text + "T00:00:00Z");
  if (!time) return std::nullopt;
  return time->time_since_epoch().count();
}

}  // namespace

Result<Condition> Condition::parse(std::string_view operator_name, std::string_view key_name,
                                   const std::vector<std::string>& operands, bool has_variables) {
  Condition condition;
  std::string_view name = operator_name;
  if (consume_prefix(name, "ForAnyValue:")) {
    condition.quantifier_ = Quantifier::kAnyValue;
  } else if (consume_prefix(name, "ForAllValues:")) {
    condition.quantifier_ = Quantifier::kAllValues;
  }
  constexpr std::string_view kSuffix = "IfExists";
  condition.is_optional_ = name.ends_with(kSuffix);
  if (condition.is_optional_) name.remove_suffix(kSuffix.size());
  const auto* const definition = std::ranges::find(kOperators, name, &ConditionOperator::name);
  if (definition == kOperators.end() ||
      (definition->comparison == kAbsent && name != operator_name)) {
    return make_error(ErrorCode::kInvalidArgument, "condition operator={} is not supported",
                      operator_name);
  }
  condition.operator_ = definition;
  Result<ConditionKey> key = parse_key(key_name, *definition);
  DODECA_RETURN_IF_ERROR(key);
  condition.key_ = std::move(*key);
  if (condition.key_.id == kRequestTagKeys && condition.quantifier_ == Quantifier::kNone &&
      definition->comparison != kAbsent) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "key={} has several values, so it needs ForAllValues: or ForAnyValue:", key_name);
  }
  for (const std::string& text : operands) {
    Result<Operand> operand = condition.parse_operand(text, has_variables);
    DODECA_RETURN_IF_ERROR(operand);
    condition.operands_.push_back(std::move(*operand));
  }
  return condition;
}

Result<Condition::Operand> Condition::parse_operand(const std::string& text,
                                                    bool has_variables) const {
  const std::string lowercase_text = convert_to_lowercase(text);
  switch (operator_->type) {
    case kString:
      return Pattern::parse(operator_->comparison == kEqualIgnoringCase ? lowercase_text : text,
                            {operator_->comparison == kLike, has_variables});
    case kBool:
    case kAny:
      if (lowercase_text == "true" || lowercase_text == "false")
        return Pattern::parse(lowercase_text);
      break;
    case kNumber:
      if (const auto number = parse_number(text)) return *number;
      break;
    case kDate:
      if (const auto seconds = parse_date(text)) return *seconds;
      break;
    case kAddress:
      if (const auto network = parse_ip_network(text)) return *network;
      break;
  }
  return make_error(ErrorCode::kInvalidArgument, "value=\"{}\" is not valid for operator={}", text,
                    operator_->name);
}

bool Condition::matches_operand(std::string_view value, const Operand& operand,
                                MatchContext& context) const {
  if (const auto* pattern = std::get_if<Pattern>(&operand)) {
    if (operator_->comparison != kEqualIgnoringCase) return pattern->matches(value, context);
    context.remaining_step_count -= std::ssize(value);
    return !context.is_exhausted() &&
           pattern->matches(convert_to_lowercase(value), convert_to_lowercase(context.user_name));
  }
  if (const auto* network = std::get_if<IpNetwork>(&operand)) {
    const std::optional<IpAddress> address = parse_ip_address(value);
    return address && network->contains(*address);
  }
  const std::optional<std::int64_t> number = parse_number(value);
  if (!number) return false;
  const std::int64_t limit = std::get<std::int64_t>(operand);
  if (*number == limit) return operator_->name.ends_with("Equals");
  return operator_->comparison == (*number < limit ? kLess : kGreater);
}

Match Condition::evaluate(const ConditionSource& source, MatchContext& context) const {
  std::optional<ConditionValues> values = source.find_values(key_);
  if (!values) return Match::kUnknown;
  if (operator_->comparison == kAbsent)
    values = ConditionValues{values->empty() ? "true" : "false"};
  if (values->empty()) {
    return make_match(is_optional_ || quantifier_ == Quantifier::kAllValues ||
                      (quantifier_ == Quantifier::kNone && operator_->is_negated));
  }
  std::size_t match_count = 0;
  for (const std::string& value : *values) {
    if (value.size() > kMaxValueSize) return Match::kUnknown;
    match_count +=
        operator_->is_negated != std::ranges::any_of(operands_, [&](const auto& operand) {
          return matches_operand(value, operand, context);
        });
  }
  return make_match(quantifier_ == Quantifier::kAllValues ? match_count == values->size()
                                                          : match_count > 0);
}

bool Condition::excludes_public() const {
  if (is_optional_ || quantifier_ == Quantifier::kAllValues || operator_->is_negated ||
      operator_->comparison == kAbsent) {
    return false;
  }
  MatchContext context;
  return std::ranges::all_of(operands_, [&](const Operand& operand) {
    // S3's bounds for a network that is not public.
    if (const auto* network = std::get_if<IpNetwork>(&operand))
      return network->prefix_length >= (network->address.is_version4() ? 8U : 32U);
    return (key_.id == kPrincipalAccount || key_.id == kPrincipalArn || key_.id == kUserName) &&
           std::get<Pattern>(operand).is_literal() &&
           !matches_operand("anonymous", operand, context);
  });
}

}  // namespace dodeca::s3
