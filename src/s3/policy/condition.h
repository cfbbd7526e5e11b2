#pragma once

// The Condition element of a policy statement.

#include <variant>
#include <vector>

#include "http/ip_network.h"
#include "s3/policy/pattern.h"

namespace dodeca::s3 {

enum class ConditionKeyId {
  kAuthType,
  kCopySource,
  kCurrentTime,
  kExistingTag,
  kHeader,
  kListingParameter,
  kPrincipalAccount,
  kPrincipalArn,
  kPrincipalType,
  kRequestTag,
  kRequestTagKeys,
  kSecureTransport,
  kSignatureVersion,
  kSourceIp,
  kStsParameter,
  kUserName,
  kVersionId,
};

struct ConditionKey {
  ConditionKeyId id{};
  std::string name;  // Of the header, the parameter or the tag.
};

// Empty if the request lacks the key. A time is in seconds since 1970.
using ConditionValues = std::vector<std::string>;

// The values of the condition keys for one request.
class ConditionSource {
 public:
  virtual ~ConditionSource() = default;

  // Returns nothing if the values are not known yet.
  virtual std::optional<ConditionValues> find_values(const ConditionKey& key) const = 0;
};

struct ConditionOperator;

// One operator on one key.
class Condition {
 public:
  // Fails for an unknown operator or key, and unless both have the type of the `operands`.
  static Result<Condition> parse(std::string_view operator_name, std::string_view key_name,
                                 const std::vector<std::string>& operands, bool has_variables);

  Match evaluate(const ConditionSource& source, MatchContext& context) const;
  // Whether only fixed principals or networks satisfy it, so that its statement is not public.
  bool excludes_public() const;
  ConditionKeyId get_key_id() const { return key_.id; }

 private:
  enum class Quantifier { kNone, kAnyValue, kAllValues };
  using Operand = std::variant<Pattern, std::int64_t, IpNetwork>;

  Result<Operand> parse_operand(const std::string& text, bool has_variables) const;
  bool matches_operand(std::string_view value, const Operand& operand, MatchContext& context) const;

  const ConditionOperator* operator_ = nullptr;
  Quantifier quantifier_ = Quantifier::kNone;
  bool is_optional_ = false;  // The operator ends with IfExists.
  ConditionKey key_;
  std::vector<Operand> operands_;
};

}  // namespace dodeca::s3
