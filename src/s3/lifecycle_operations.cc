#include "s3/operations.h"

namespace dodeca::s3 {
namespace {

constexpr std::size_t kMaxRuleCount = 1000;
constexpr std::size_t kMaxRuleIdSize = 255;
constexpr std::uint32_t kMaxDayCount = 1'000'000;
constexpr std::uint32_t kMaxKeptVersionCount = 100;

// Ignoring a filter would expire too much, and ignoring an action too little.
constexpr auto kUnimplementedElements = std::to_array<std::string_view>(
    {"AbortIncompleteMultipartUpload", "And", "Date", "Days", "NoncurrentVersionTransition",
     "ObjectSizeGreaterThan", "ObjectSizeLessThan", "Tag", "Transition"});

S3Status validate_element(const XmlElement& element,
                          std::initializer_list<std::string_view> child_names) {
  for (const std::string_view name : kUnimplementedElements) {
    if (element.find_child(name) == nullptr) continue;
    return make_s3_error(kNotImplemented,
                         "element={} of {} is not implemented; rules can expire noncurrent "
                         "versions and delete markers by prefix",
                         name, element.name);
  }
  return element.validate_children(child_names);
}

S3Status parse_count(const XmlElement& parent, std::string_view name, std::uint32_t max_count,
                     std::uint32_t& count) {
  const std::string_view text = parent.find_child_text(name).value_or("");
  const std::uint64_t value = parse_unsigned(text).value_or(0);
  if (value == 0 || value > max_count) {
    return make_argument_error(name, text, fmt::format("must be in [1, {}]", max_count));
  }
  count = value;
  return {};
}

S3Status parse_actions(const XmlElement& element, LifecycleRule& rule) {
  const XmlElement* noncurrent = element.find_child("NoncurrentVersionExpiration");
  const XmlElement* expiration = element.find_child("Expiration");
  if (noncurrent == nullptr && expiration == nullptr) {
    return make_s3_error(kInvalidRequest, "the Rule with ID={} must have an action", rule.id);
  }
  if (expiration != nullptr) {
    DODECA_RETURN_IF_ERROR(validate_element(*expiration, {"ExpiredObjectDeleteMarker"}));
    const std::string_view text =
        expiration->find_child_text("ExpiredObjectDeleteMarker").value_or("");
    if (text != "true" && text != "false") {
      return make_s3_error(kMalformedXml, "ExpiredObjectDeleteMarker={} must be true or false",
                           text);
    }
    rule.expires_delete_markers = text == "true";
  }
  if (noncurrent == nullptr) return {};
  DODECA_RETURN_IF_ERROR(
      validate_element(*noncurrent, {"NoncurrentDays", "NewerNoncurrentVersions"}));
  DODECA_RETURN_IF_ERROR(
      parse_count(*noncurrent, "NoncurrentDays", kMaxDayCount, rule.noncurrent_day_count));
  if (noncurrent->find_child("NewerNoncurrentVersions") == nullptr) return {};
  return parse_count(*noncurrent, "NewerNoncurrentVersions", kMaxKeptVersionCount,
                     rule.kept_version_count);
}

S3Status parse_rule(const XmlElement& element, LifecycleRule& rule) {
  DODECA_RETURN_IF_ERROR(validate_element(
      element, {"Expiration", "Filter", "ID", "NoncurrentVersionExpiration", "Prefix", "Status"}));
  if (const std::string_view id = element.find_child_text("ID").value_or(""); !id.empty()) {
    rule.id = id;
  }
  if (rule.id.size() > kMaxRuleIdSize || !count_code_points(rule.id)) {
    return make_argument_error("ID", rule.id,
                               fmt::format("must be at most {} bytes of UTF-8", kMaxRuleIdSize));
  }
  const std::string_view status = element.find_child_text("Status").value_or("");
  const XmlElement* filter = element.find_child("Filter");
  rule.is_enabled = status == "Enabled";
  rule.has_filter = filter != nullptr;
  if (element.name != "Rule" || (!rule.is_enabled && status != "Disabled") ||
      (rule.has_filter && element.find_child("Prefix") != nullptr)) {
    return make_s3_error(kMalformedXml,
                         "element={} must be a Rule with a Status of Enabled or Disabled, and "
                         "at most one of Filter and Prefix",
                         element.name);
  }
  if (rule.has_filter) DODECA_RETURN_IF_ERROR(validate_element(*filter, {"Prefix"}));
  if (const XmlElement* prefix = (rule.has_filter ? *filter : element).find_child("Prefix")) {
    DODECA_RETURN_IF_ERROR(validate_key(prefix->text));
    rule.prefix = prefix->text;
  }
  return parse_actions(element, rule);
}

S3Result<std::vector<LifecycleRule>> parse_rules(const XmlElement& configuration,
                                                 Runtime& runtime) {
  if (configuration.children.empty() || configuration.children.size() > kMaxRuleCount) {
    return make_s3_error(kMalformedXml, "a LifecycleConfiguration must have 1 to {} rules",
                         kMaxRuleCount);
  }
  std::vector<LifecycleRule> rules;
  for (const XmlElement& element : configuration.children) {
    LifecycleRule rule{.id = fmt::format("{:016x}", runtime.generate_random())};
    DODECA_RETURN_IF_ERROR(parse_rule(element, rule));
    if (std::ranges::count(rules, rule.id, &LifecycleRule::id) > 0) {
      return make_argument_error("ID", rule.id, "must be unique");
    }
    rules.push_back(std::move(rule));
  }
  return rules;
}

void add_rule_element(const LifecycleRule& rule, XmlWriter& xml) {
  xml.open_element("Rule");
  xml.add_element("ID", rule.id);
  if (rule.has_filter) xml.open_element("Filter");
  xml.add_element("Prefix", rule.prefix);
  if (rule.has_filter) xml.close_element();
  xml.add_element("Status", rule.is_enabled ? "Enabled" : "Disabled");
  if (rule.expires_delete_markers || rule.noncurrent_day_count == 0) {
    xml.open_element("Expiration");
    xml.add_element("ExpiredObjectDeleteMarker", rule.expires_delete_markers ? "true" : "false");
    xml.close_element();
  }
  if (rule.noncurrent_day_count > 0) {
    xml.open_element("NoncurrentVersionExpiration");
    xml.add_element("NoncurrentDays", std::to_string(rule.noncurrent_day_count));
    if (rule.kept_version_count > 0) {
      xml.add_element("NewerNoncurrentVersions", std::to_string(rule.kept_version_count));
    }
    xml.close_element();
  }
  xml.close_element();
}

}  // namespace

OperationTask put_bucket_lifecycle(OperationContext& context) {
  const auto configuration = co_await context.read_xml_body("LifecycleConfiguration");
  DODECA_CO_RETURN_IF_ERROR(configuration);
  auto rules = parse_rules(configuration->value_or(XmlElement()), context.runtime);
  DODECA_CO_RETURN_IF_ERROR(rules);
  co_return co_await configure_versioning(context, {.lifecycle_rules = std::move(*rules)});
}

OperationTask delete_bucket_lifecycle(OperationContext& context) {
  return configure_versioning(context, {.lifecycle_rules = std::vector<LifecycleRule>()}, 204);
}

OperationTask get_bucket_lifecycle(OperationContext& context) {
  DODECA_CO_RETURN_IF_ERROR(co_await context.backend.refresh_map());
  const std::string& name = context.request.bucket;
  const auto bucket = co_await find_map_entry(context.backend, &ClusterMap::buckets, name);
  DODECA_CO_RETURN_IF_ERROR(bucket);
  if (!*bucket || (*bucket)->lifecycle_rules.empty()) {
    co_return add_elements(
        make_s3_error(kNoSuchLifecycleConfiguration, "bucket={} has no lifecycle rules", name),
        {{"BucketName", name}});
  }
  XmlWriter xml("LifecycleConfiguration");
  for (const LifecycleRule& rule : (*bucket)->lifecycle_rules) add_rule_element(rule, xml);
  co_return xml.finish_response();
}

}  // namespace dodeca::s3
