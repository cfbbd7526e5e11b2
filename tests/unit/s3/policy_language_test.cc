#include <gmock/gmock.h>

#include "s3/policy/action_names.h"
#include "s3/policy/policy_parser.h"
#include "s3/routing/route_table.h"

namespace dodeca::s3 {
namespace {

using testing::HasSubstr;

constexpr const char* kAllowRead =
    R"("Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "*")";

std::string make_policy(std::string_view statement) {
  return fmt::format(R"({{"Version": "2012-10-17", "Statement": [{{{}}}]}})", statement);
}

std::string make_conditional_policy(std::string_view condition) {
  return make_policy(fmt::format(R"({}, "Condition": {{{}}})", kAllowRead, condition));
}

// Every key has the same values.
struct FixedValues final : ConditionSource {
  std::optional<ConditionValues> find_values(const ConditionKey& /*key*/) const override {
    return values;
  }

  std::optional<ConditionValues> values = ConditionValues();
};

TEST(PatternTest, MatchesWildcardsAndVariables) {
  const struct {
    const char* pattern;
    const char* text;
    bool is_match;
  } cases[] = {{"", "", true},
               {"*", "", true},
               {"a*c", "abcbc", true},
               {"a*c", "abcb", false},
               {"a*b*c", "a/b/b/c", true},
               {"a?c", "aéc", true},
               {"a??c", "aéc", false},
               {"*?", "", false},
               {"A", "a", false},
               {"${*}", "*", true},
               {"${*}", "a", false},
               {"${$}{?}", "${a}", true},
               {"home/${aws:username}/*", "home/ann/a", true},
               {"home/${aws:username}/*", "home/bob/a", false}};
  for (const auto& [pattern, text, is_match] : cases) {
    EXPECT_EQ(Pattern::parse(pattern, {.has_variables = true})->matches(text, "ann"), is_match)
        << pattern << " " << text;
  }
  EXPECT_FALSE(Pattern::parse("a/${aws:username}*", {.has_variables = true})->matches("a/b"));
}

TEST(PatternTest, MatchesAllOrSomeOrNoTextsWithAPrefix) {
  using enum Match;
  const std::map<std::string, Match> cases = {
      {"*", kYes},          {"a?n/*", kYes},  {"${aws:username}*", kYes},
      {"ann/a*", kUnknown}, {"*b", kUnknown}, {"ann/?", kUnknown},
      {"ann", kNo},         {"anna/*", kNo},  {"b*", kNo}};
  MatchContext context{"ann"};
  for (const auto& [pattern, expected_match] : cases) {
    EXPECT_EQ(Pattern::parse(pattern, {.has_variables = true})->match_prefix("ann/", context),
              expected_match)
        << pattern;
  }
}

TEST(PatternTest, PolicyHasNoResultAfterItsLimitOfSteps) {
  const Policy policy =
      parse_policy(
          make_conditional_policy(fmt::format(
              R"("StringNotLike": {{"aws:Referer": ["*{0}b", "*{0}c"]}})", std::string(1000, 'a'))),
          PolicyKind::kBucket)
          .value();
  FixedValues source;
  source.values = {std::string(2048, 'd')};
  EXPECT_EQ(evaluate_policy(policy, {"", "s3:GetObject", "a", source}).allowance, Match::kYes);
  source.values = {std::string(2048, 'a')};
  EXPECT_EQ(evaluate_policy(policy, {"", "s3:GetObject", "a", source}).allowance, Match::kUnknown);
}

TEST(PolicyParserTest, RefusesWhatItWouldNotHonor) {
  const auto make_statement = [](std::string_view members) {
    return make_policy(fmt::format(R"("Effect": "Deny", {})", members));
  };
  const std::pair<std::string, const char*> cases[] = {
      {"", "JSON object"},
      {"[]", "JSON object"},
      {std::string("{\0}\0", 4), "UTF-16"},
      {std::string(10'000, '['), "max_depth"},
      {make_policy(kAllowRead) + std::string(kMaxPolicySize, ' '), "max_size"},
      {R"({"Version": "2012-10-17"})", "Statement must have a value"},
      {R"({"Version": "2020-01-01", "Statement": {}})", "Version"},
      {R"({"Statement": {"Resource": "${aws:username}"}})", "requires Version"},
      {make_policy(std::string(kAllowRead) + R"(, "Conditions": {})"), "element=Conditions"},
      {make_policy(std::string(kAllowRead) + R"(, "Effect": "Deny")"), "Effect is repeated"},
      {make_policy(std::string(kAllowRead) + R"(, "NotAction": "*")"), "either Action or"},
      {make_policy(R"("Effect": "allow")"), "Allow or Deny"},
      {make_policy(R"("Effect": "Allow", "NotPrincipal": "*")"), "requires Effect=Deny"},
      {make_statement(R"("Action": "*", "Resource": "*")"), "either Principal or"},
      {make_statement(R"("Principal": {"Service": "a"})"), "element=Service"},
      {make_statement(R"("Principal": {"AWS": "arn:aws:iam::1:user/a"})"), "principal="},
      {make_statement(R"("Principal": {"AWS": "arn:aws:iam::1:root"})"), "principal="},
      {make_statement(R"("Principal": {"AWS": "arn:aws:iam:::user/a*"})"), "principal="},
      {make_statement(R"("Principal": "*", "Resource": "bucket/*")"), "must begin with"},
      {make_statement(R"("Principal": "*", "Resource": "arn:aws:s3:::b/*")"), "not in bucket"},
      {make_statement(R"("Principal": "*", "Resource": "arn:aws:s3:::*/${a}")"), "variable=a"},
      {make_statement(R"("Principal": "*", "Resource": "*", "Action": [])"), "must have a value"},
      {make_statement(R"("Principal": "*", "Resource": "*", "Action": "s3:GetObjects")"),
       "action="},
      {make_statement(R"("Principal": "*", "Resource": "*", "Action": "iam:*")"), "action="},
      {make_statement(R"("Principal": "*", "Resource": "*", "Action": "s3:DeleteObject",
                         "Condition": {"Null": {"s3:ExistingObjectTag/hold": false}})"),
       "does not apply to action"},
      {make_conditional_policy(R"("StringEqual": {"s3:prefix": "a"})"), "operator=StringEqual"},
      {make_conditional_policy(R"("NullIfExists": {"s3:prefix": true})"), "operator="},
      {make_conditional_policy(R"("StringEquals": {"aws:SourceVpc": "a"})"), "key=aws:SourceVpc"},
      {make_conditional_policy(R"("StringEquals": {"": "a"})"), "key="},
      {make_conditional_policy(R"("StringEquals": {})"), "with members"},
      {make_conditional_policy(R"("StringLike": {"aws:SourceIp": "10.*"})"), "does not apply"},
      {make_conditional_policy(R"("StringEquals": {"s3:RequestObjectTagKeys": "a"})"), "ForAll"},
      {make_conditional_policy(R"("IpAddress": {"aws:SourceIp": "10.0.0.0/33"})"), "not valid"},
      {make_conditional_policy(R"("Bool": {"aws:SecureTransport": "no"})"), "not valid"},
      {make_conditional_policy(R"("DateLessThan": {"aws:CurrentTime": "May"})"), "not valid"},
      {make_conditional_policy(R"("Bool": {"aws:SecureTransport": true}, "Bool": {})"),
       "repeated"}};
  for (const auto& [text, expected_message] : cases) {
    const Result<Policy> policy = parse_policy(text, PolicyKind::kBucket, "bucket");
    ASSERT_FALSE(policy) << text;
    EXPECT_THAT(policy.error().message, HasSubstr(expected_message)) << text;
  }
  EXPECT_FALSE(parse_policy(make_policy(kAllowRead), PolicyKind::kIdentity));
  EXPECT_FALSE(parse_policy(make_policy(kAllowRead), PolicyKind::kTrust));
}

TEST(PolicyParserTest, KnowsTheActionOfEveryRoute) {
  for (const Route& route : get_routes()) {
    EXPECT_TRUE(matches_known_action(*Pattern::parse(convert_to_lowercase(route.action.name))))
        << route.name;
  }
}

TEST(PolicyParserTest, PolicyIsPublicUnlessAConditionFixesTheClients) {
  const std::pair<const char*, bool> cases[] = {
      {"", true},
      {R"("IpAddress": {"aws:SourceIp": ["10.0.0.0/8", "2001:db8::/32"]})", false},
      {R"("IpAddress": {"aws:SourceIp": ["10.0.0.0/8", "0.0.0.0/1"]})", true},
      {R"("NotIpAddress": {"aws:SourceIp": "10.0.0.0/8"})", true},
      {R"("StringEquals": {"aws:Referer": "a"})", true},
      {R"("StringEquals": {"aws:username": "a"})", false},
      {R"("StringEqualsIfExists": {"aws:username": "a"})", true},
      {R"("ForAllValues:StringEquals": {"aws:username": "a"})", true},
      {R"("StringEquals": {"aws:PrincipalAccount": "anonymous"})", true},
      {R"("ArnLike": {"aws:PrincipalArn": "*"})", true}};
  for (const auto& [condition, is_public] : cases) {
    EXPECT_EQ(
        parse_policy(make_conditional_policy(condition), PolicyKind::kBucket).value().is_public,
        is_public)
        << condition;
  }
}

TEST(PolicyEvaluatorTest, ConditionsFollowAws) {
  using enum Match;
  using Values = ConditionValues;
  const struct {
    const char* condition;
    std::optional<Values> values;
    Match expected_match;
  } cases[] = {
      {R"("StringEquals": {"s3:prefix": ["a", "b*"]})", Values{"a"}, kYes},
      {R"("StringEquals": {"s3:prefix": ["a", "b*"]})", Values{"bc"}, kNo},
      {R"("StringEquals": {"S3:Prefix": "a"})", Values{}, kNo},
      {R"("StringEquals": {"s3:prefix": "a"})", std::nullopt, kUnknown},
      {R"("StringEqualsIfExists": {"s3:prefix": "a"})", Values{}, kYes},
      {R"("StringEqualsIgnoreCase": {"s3:prefix": "aB"})", Values{"Ab"}, kYes},
      {R"("StringNotEquals": {"s3:prefix": ["a", "b"]})", Values{"b"}, kNo},
      {R"("StringNotEquals": {"s3:prefix": "a"})", Values{}, kYes},
      {R"("StringNotLike": {"s3:prefix": "a*"})", Values{"ba"}, kYes},
      {R"("StringNotLike": {"aws:Referer": "a*"})", Values{std::string(3000, 'b')}, kUnknown},
      {R"("NumericLessThan": {"s3:max-keys": 10})", Values{"10"}, kNo},
      {R"("NumericLessThanEquals": {"s3:max-keys": "10"})", Values{"010"}, kYes},
      {R"("NumericGreaterThan": {"s3:max-keys": 10})", Values{"18446744073709551615"}, kYes},
      {R"("NumericEquals": {"s3:max-keys": 10})", Values{"9"}, kNo},
      {R"("NumericNotEquals": {"s3:max-keys": 10})", Values{"10"}, kNo},
      {R"("DateGreaterThan": {"aws:CurrentTime": "1970-01-02"})", Values{"86401"}, kYes},
      {R"("DateLessThan": {"aws:CurrentTime": "1970-01-02T00:00:00Z"})", Values{"86400"}, kNo},
      {R"("Bool": {"aws:SecureTransport": false})", Values{"false"}, kYes},
      {R"("Null": {"s3:x-amz-acl": "true"})", Values{}, kYes},
      {R"("Null": {"s3:x-amz-acl": "true"})", Values{""}, kNo},
      {R"("IpAddress": {"aws:SourceIp": "10.1.16.0/20"})", Values{"10.1.31.255"}, kYes},
      {R"("IpAddress": {"aws:SourceIp": "10.1.16.0/20"})", Values{"10.1.32.0"}, kNo},
      {R"("IpAddress": {"aws:SourceIp": "0.0.0.0/0"})", Values{"::1"}, kNo},
      {R"("NotIpAddress": {"aws:SourceIp": "2001:db8::/32"})", Values{"2001:db8::1"}, kNo},
      {R"("ForAllValues:StringLike": {"s3:RequestObjectTagKeys": "a*"})", Values{"a", "b"}, kNo},
      {R"("ForAllValues:StringLike": {"s3:RequestObjectTagKeys": "a*"})", Values{}, kYes},
      {R"("ForAnyValue:StringLike": {"s3:RequestObjectTagKeys": "a*"})", Values{"a", "b"}, kYes},
      {R"("ForAnyValue:StringNotLike": {"s3:RequestObjectTagKeys": "a*"})", Values{}, kNo},
      {R"("StringLike": {"s3:prefix": "a*", "s3:delimiter": "/"})", Values{"a"}, kNo}};
  for (const auto& [condition, values, expected_match] : cases) {
    FixedValues source;
    source.values = values;
    const Policy policy =
        parse_policy(make_conditional_policy(condition), PolicyKind::kBucket).value();
    EXPECT_EQ(evaluate_policy(policy, {"", "s3:GetObject", "a", source}).allowance, expected_match)
        << condition;
  }
}

TEST(PolicyEvaluatorTest, PrincipalsFollowAws) {
  const std::string_view principals[] = {"", "root", "user/ann", "role/ann"};
  const std::pair<const char*, std::string> cases[] = {
      {R"("Effect": "Allow", "Principal": {"AWS": "*"})", "1111"},
      {R"("Effect": "Allow", "Principal": {"AWS": "000000000000"})", "0100"},
      {R"("Effect": "Allow", "Principal": {"AWS": "arn:aws:iam::1:root"})", "0000"},
      {R"("Effect": "Allow", "Principal": {"AWS": "arn:aws:iam:::user/ann"})", "0010"},
      {R"("Effect": "Deny", "Principal": {"AWS": "arn:aws:iam::000000000000:root"})", "0111"},
      {R"("Effect": "Deny", "NotPrincipal": {"AWS": ["arn:aws:iam:::root", "arn:aws:iam:::role/ann"]})",
       "1010"}};
  for (const auto& [members, expected_matches] : cases) {
    const std::string text =
        make_policy(fmt::format(R"({}, "NotAction": "s3:Put*", "Resource": "*")", members));
    const Policy policy = parse_policy(text, PolicyKind::kBucket).value();
    std::string matches;
    for (const std::string_view principal : principals) {
      const auto [allowance, denial, is_exhausted] =
          evaluate_policy(policy, {principal, "s3:GetObject", "a", FixedValues()});
      matches += std::max(allowance, denial) == Match::kYes ? '1' : '0';
    }
    EXPECT_EQ(matches, expected_matches) << members;
  }
}

}  // namespace
}  // namespace dodeca::s3
