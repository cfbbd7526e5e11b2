#include "s3/operations/lifecycle/lifecycle_document.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <set>

#include "http/dates.h"
#include "s3/request/s3_request.h"

namespace dodeca::s3 {
namespace {

using Form = LifecycleFilter::Form;

constexpr std::size_t kMaxIdSize = 255;
constexpr std::int64_t kMaxKeptCount = 100;

// Leaves `value` empty if `parent`, which may be null, has no child `name`.
template <class Number>
S3Status parse_number(const XmlElement* parent, std::string_view name, std::int64_t min_value,
                      std::int64_t max_value, std::optional<Number>& value) {
  const std::optional<std::string_view> text =
      parent != nullptr ? parent->find_text(name) : std::nullopt;
  if (!text) return {};
  if (value) return make_s3_error(kMalformedXml, "element={} is repeated", name);
  std::int64_t number = 0;
  const auto [end, error] = std::from_chars(text->begin(), text->end(), number);
  if (error != std::errc() || end != text->end())
    return make_s3_error(kMalformedXml, "{}={} must be an integer", name, *text);
  if (number < min_value || number > max_value)
    return make_argument_error(name, *text,
                               fmt::format("must be in [{}, {}]", min_value, max_value));
  value = static_cast<Number>(number);
  return {};
}

// Text in place of an element, or the reverse, would make a filter select every object.
S3Status check_content(const XmlElement& element) {
  static constexpr std::array<std::string_view, 7> kContainerNames = {
      "Rule",
      "Filter",
      "And",
      "Tag",
      "Expiration",
      "NoncurrentVersionExpiration",
      "AbortIncompleteMultipartUpload"};
  if (std::ranges::find(kContainerNames, element.name) == kContainerNames.end()) {
    if (element.children.empty()) return {};
    return make_s3_error(kMalformedXml, "element={} must contain only text", element.name);
  }
  if (!trim_whitespace(element.text).empty() || (element.name == "And" && element.children.empty()))
    return make_s3_error(kMalformedXml, "element={} must contain elements, and no text",
                         element.name);
  for (const XmlElement& child : element.children) DODECA_RETURN_IF_ERROR(check_content(child));
  return {};
}

// Adds the children of `parent` to `filter`, except for `skipped_child`, which may be null.
S3Status parse_predicates(const XmlElement& parent, const XmlElement* skipped_child,
                          LifecycleFilter& filter) {
  std::set<std::string_view> names;
  for (const XmlElement& element : parent.children) {
    if (&element == skipped_child) continue;
    if (element.name == "Tag") {
      DODECA_RETURN_IF_ERROR(element.check_child_names({"Key", "Value"}));
      const XmlElement* key = element.find_child("Key");
      const XmlElement* value = element.find_child("Value");
      if (key == nullptr || key->text.empty())
        return make_s3_error(kMalformedXml, "a Tag must have a Key");
      if (std::ranges::count(filter.tags, key->text, [](const auto& tag) { return tag.first; }) > 0)
        return make_s3_error(kInvalidRequest, "the Filter repeats the tag={}", key->text);
      filter.tags.emplace_back(key->text, value != nullptr ? value->text : "");
    } else if (!names.insert(element.name).second ||
               (element.name != "Prefix" && element.name != "ObjectSizeGreaterThan" &&
                element.name != "ObjectSizeLessThan")) {
      return make_s3_error(kMalformedXml, "{} has an unknown or repeated element={}", parent.name,
                           element.name);
    }
  }
  if (const XmlElement* prefix = parent.find_child("Prefix")) {
    const std::string other = filter.prefix.value_or("");
    if (!other.starts_with(prefix->text) && !prefix->text.starts_with(other))
      return make_s3_error(kInvalidRequest, "no key has both prefix={} and prefix={}", other,
                           prefix->text);
    filter.prefix = std::max(other, prefix->text);
  }
  DODECA_RETURN_IF_ERROR(
      parse_number(&parent, "ObjectSizeGreaterThan", 0, INT64_MAX, filter.size_greater_than));
  DODECA_RETURN_IF_ERROR(
      parse_number(&parent, "ObjectSizeLessThan", 1, INT64_MAX, filter.size_less_than));
  if (filter.size_greater_than && filter.size_less_than &&
      *filter.size_greater_than >= *filter.size_less_than)
    return make_s3_error(kInvalidRequest, "ObjectSizeGreaterThan must be below ObjectSizeLessThan");
  return {};
}

S3Result<LifecycleFilter> parse_filter(const XmlElement& rule) {
  const XmlElement* prefix = rule.find_child("Prefix");
  const XmlElement* element = rule.find_child("Filter");
  if (element == nullptr)
    return LifecycleFilter{Form::kRule,
                           prefix != nullptr ? std::optional(prefix->text) : std::nullopt};
  if (prefix != nullptr)
    return make_s3_error(kMalformedXml, "a Rule must not have both a Prefix and a Filter");
  // Unlike S3, and like Ceph, this also takes several predicates outside of And as a conjunction.
  const XmlElement* conjunction = element->find_child("And");
  LifecycleFilter filter{conjunction != nullptr || element->children.size() > 1 ? Form::kAnd
                                                                                : Form::kFilter};
  DODECA_RETURN_IF_ERROR(parse_predicates(*element, conjunction, filter));
  if (conjunction != nullptr)
    DODECA_RETURN_IF_ERROR(parse_predicates(*conjunction, nullptr, filter));
  return filter;
}

S3Status parse_expiration(const XmlElement& expiration, LifecycleRule& rule) {
  DODECA_RETURN_IF_ERROR(
      expiration.check_child_names({"Date", "Days", "ExpiredObjectDeleteMarker"}));
  DODECA_RETURN_IF_ERROR(parse_number(&expiration, "Days", 1, INT32_MAX, rule.days));
  if (const auto text = expiration.find_text("Date")) {
    const std::optional<WallSeconds> date = parse_iso_date(*text);
    if (!date || *date != std::chrono::floor<std::chrono::days>(*date) || *date < WallSeconds() ||
        *date >= truncate_to_seconds(WallTime::max()))
      return make_argument_error("Date", *text,
                                 "must be a midnight UTC in ISO 8601 format, from 1970 to 2261");
    rule.date = *date;
  }
  if (const auto text = expiration.find_text("ExpiredObjectDeleteMarker")) {
    if (*text != "true" && *text != "false")
      return make_s3_error(kMalformedXml, "ExpiredObjectDeleteMarker={} must be true or false",
                           *text);
    rule.removes_expired_markers = *text == "true";
  }
  if (expiration.children.empty() ||
      rule.days.has_value() + rule.date.has_value() + (rule.removes_expired_markers == true) > 1)
    return make_s3_error(kMalformedXml,
                         "Expiration must have one of Days, Date and ExpiredObjectDeleteMarker");
  return {};
}

S3Status parse_actions(const XmlElement& element, LifecycleRule& rule) {
  const XmlElement* expiration = element.find_child("Expiration");
  const XmlElement* noncurrent = element.find_child("NoncurrentVersionExpiration");
  const XmlElement* upload = element.find_child("AbortIncompleteMultipartUpload");
  if (expiration == nullptr && noncurrent == nullptr && upload == nullptr)
    return make_s3_error(kInvalidRequest, "rule={} has no action", rule.id);
  if (expiration != nullptr) DODECA_RETURN_IF_ERROR(parse_expiration(*expiration, rule));
  if (noncurrent != nullptr)
    DODECA_RETURN_IF_ERROR(
        noncurrent->check_child_names({"NoncurrentDays", "NewerNoncurrentVersions"}));
  if (upload != nullptr) DODECA_RETURN_IF_ERROR(upload->check_child_names({"DaysAfterInitiation"}));
  DODECA_RETURN_IF_ERROR(
      parse_number(noncurrent, "NoncurrentDays", 1, INT32_MAX, rule.noncurrent_days));
  DODECA_RETURN_IF_ERROR(parse_number(noncurrent, "NewerNoncurrentVersions", 0, kMaxKeptCount,
                                      rule.kept_noncurrent_count));
  DODECA_RETURN_IF_ERROR(
      parse_number(upload, "DaysAfterInitiation", 1, INT32_MAX, rule.upload_days));
  if (noncurrent != nullptr && !rule.noncurrent_days)
    return make_s3_error(kMalformedXml, "NoncurrentVersionExpiration must have NoncurrentDays");
  if (upload != nullptr && !rule.upload_days)
    return make_s3_error(kMalformedXml,
                         "AbortIncompleteMultipartUpload must have DaysAfterInitiation");
  const LifecycleFilter& filter = rule.filter;
  if ((rule.upload_days || rule.removes_expired_markers == true) &&
      (!filter.tags.empty() || filter.size_greater_than || filter.size_less_than))
    return make_s3_error(
        kInvalidRequest,
        "rule={} selects uploads or delete markers by tags or size, which they do not have",
        rule.id);
  return {};
}

S3Result<LifecycleRule> parse_rule(const XmlElement& element) {
  if (element.find_child("Transition") != nullptr ||
      element.find_child("NoncurrentVersionTransition") != nullptr)
    return make_s3_error(kNotImplemented,
                         "transitions are not implemented: the only storage class is STANDARD");
  DODECA_RETURN_IF_ERROR(
      element.check_child_names({"ID", "Status", "Prefix", "Filter", "Expiration",
                                 "NoncurrentVersionExpiration", "AbortIncompleteMultipartUpload"}));
  DODECA_RETURN_IF_ERROR(check_content(element));
  const std::optional<std::string_view> status = element.find_text("Status");
  if (status != "Enabled" && status != "Disabled")
    return make_s3_error(kMalformedXml, "Status must be Enabled or Disabled");
  S3Result<LifecycleFilter> filter = parse_filter(element);
  DODECA_RETURN_IF_ERROR(filter);
  LifecycleRule rule{std::string(element.find_text("ID").value_or("")), status == "Enabled",
                     std::move(*filter)};
  if (rule.id.size() > kMaxIdSize)
    return make_argument_error("ID", rule.id,
                               fmt::format("must have at most {} bytes", kMaxIdSize));
  DODECA_RETURN_IF_ERROR(parse_actions(element, rule));
  return rule;
}

void add_number(XmlWriter& xml, std::string_view name, std::optional<std::uint64_t> number) {
  if (number) xml.add_element(name, std::to_string(*number));
}

void add_filter(const LifecycleFilter& filter, XmlWriter& xml) {
  if (filter.form != Form::kRule) xml.open_element("Filter");
  if (filter.form == Form::kAnd) xml.open_element("And");
  if (filter.prefix) xml.add_element("Prefix", *filter.prefix);
  for (const auto& [key, value] : filter.tags) {
    xml.open_element("Tag");
    xml.add_element("Key", key);
    xml.add_element("Value", value);
    xml.close_element();
  }
  add_number(xml, "ObjectSizeGreaterThan", filter.size_greater_than);
  add_number(xml, "ObjectSizeLessThan", filter.size_less_than);
  if (filter.form == Form::kAnd) xml.close_element();
  if (filter.form != Form::kRule) xml.close_element();
}

void add_actions(const LifecycleRule& rule, XmlWriter& xml) {
  if (rule.expires_objects() || rule.removes_expired_markers.has_value()) {
    xml.open_element("Expiration");
    add_number(xml, "Days", rule.days);
    if (rule.date) xml.add_element("Date", format_xml_date(*rule.date));
    if (rule.removes_expired_markers.has_value())
      xml.add_element("ExpiredObjectDeleteMarker",
                      *rule.removes_expired_markers ? "true" : "false");
    xml.close_element();
  }
  if (rule.noncurrent_days) {
    xml.open_element("NoncurrentVersionExpiration");
    add_number(xml, "NoncurrentDays", rule.noncurrent_days);
    add_number(xml, "NewerNoncurrentVersions", rule.kept_noncurrent_count);
    xml.close_element();
  }
  if (rule.upload_days) {
    xml.open_element("AbortIncompleteMultipartUpload");
    add_number(xml, "DaysAfterInitiation", rule.upload_days);
    xml.close_element();
  }
}

}  // namespace

S3Result<std::vector<LifecycleRule>> parse_lifecycle_rules(const XmlElement& root) {
  if (root.children.empty() || root.children.size() > kMaxLifecycleRuleCount)
    return make_s3_error(kMalformedXml, "rule_count={} must be in [1, {}]", root.children.size(),
                         kMaxLifecycleRuleCount);
  std::vector<LifecycleRule> rules;
  std::set<std::string> ids;
  for (const XmlElement& element : root.children) {
    if (element.name != "Rule")
      return make_s3_error(kMalformedXml, "{} has an unknown element={}", root.name, element.name);
    S3Result<LifecycleRule> rule = parse_rule(element);
    DODECA_RETURN_IF_ERROR(rule);
    if (!rule->id.empty() && !ids.insert(rule->id).second)
      return make_argument_error("ID", rule->id, "must be unique");
    rules.push_back(std::move(*rule));
  }
  int number = 0;
  for (LifecycleRule& rule : rules) {
    while (rule.id.empty()) {
      const std::string id = fmt::format("rule-{}", ++number);
      if (!ids.contains(id)) rule.id = id;
    }
  }
  return rules;
}

HttpResponse format_lifecycle_rules(const std::vector<LifecycleRule>& rules) {
  XmlWriter xml(kLifecycleRootName);
  for (const LifecycleRule& rule : rules) {
    xml.open_element("Rule");
    xml.add_element("ID", rule.id);
    add_filter(rule.filter, xml);
    xml.add_element("Status", rule.is_enabled ? "Enabled" : "Disabled");
    add_actions(rule, xml);
    xml.close_element();
  }
  return xml.finish_response();
}

}  // namespace dodeca::s3
