#include "s3/operations/cors/cors_operations.h"

#include <algorithm>

#include "s3/operations/section_operations.h"

namespace dodeca::s3 {
namespace {

constexpr S3ErrorCode kNoSuchCorsConfiguration{404, "NoSuchCORSConfiguration"};
constexpr std::size_t kMaxRuleCount = 100;
constexpr std::array<std::string_view, 5> kMethods = {"GET", "HEAD", "PUT", "POST", "DELETE"};

struct ListField {
  std::string_view element_name;
  std::vector<std::string> CorsRule::* member;
};

constexpr std::array<ListField, 4> kListFields = {{{"AllowedHeader", &CorsRule::request_headers},
                                                   {"AllowedMethod", &CorsRule::methods},
                                                   {"AllowedOrigin", &CorsRule::origins},
                                                   {"ExposeHeader", &CorsRule::exposed_headers}}};

S3Status parse_field(const XmlElement& element, CorsRule& rule) {
  const std::string_view text = trim_whitespace(element.text);
  const auto* field = std::ranges::find(kListFields, element.name, &ListField::element_name);
  if (field != kListFields.end()) {
    if (!is_valid_header_value(text) || std::ranges::count(text, '*') > 1 ||
        (field->member == &CorsRule::methods && std::ranges::count(kMethods, text) == 0)) {
      return make_s3_error(kInvalidRequest,
                           "{}={} is an unknown method, or has a control character or several '*'",
                           element.name, text);
    }
    (rule.*field->member).emplace_back(text);
  } else if (element.name == "ID" && is_valid_header_value(text)) {
    rule.id = text;
  } else if (element.name == "MaxAgeSeconds" && parse_unsigned(text)) {
    rule.max_age_s = parse_unsigned(text);
  } else {
    return make_s3_error(kMalformedXml, "{}={} is not valid in a CORSRule", element.name, text);
  }
  return {};
}

S3Result<std::vector<CorsRule>> parse_rules(const std::optional<XmlElement>& configuration) {
  if (!configuration || configuration->children.empty() ||
      configuration->children.size() > kMaxRuleCount) {
    return make_s3_error(kMalformedXml, "a CORSConfiguration must have 1 to {} rules",
                         kMaxRuleCount);
  }
  std::vector<CorsRule> rules;
  for (const XmlElement& element : configuration->children) {
    CorsRule& rule = rules.emplace_back();
    for (const XmlElement& field : element.children) {
      DODECA_RETURN_IF_ERROR(parse_field(field, rule));
    }
    if (element.name != "CORSRule" || rule.methods.empty() || rule.origins.empty()) {
      return make_s3_error(kMalformedXml,
                           "element={} must be a CORSRule with an AllowedMethod and an "
                           "AllowedOrigin",
                           element.name);
    }
  }
  return rules;
}

}  // namespace

OperationTask put_bucket_cors(OperationContext& context) {
  const auto configuration = co_await context.read_xml_body("CORSConfiguration");
  DODECA_CO_RETURN_IF_ERROR(configuration);
  S3Result<std::vector<CorsRule>> rules = parse_rules(*configuration);
  DODECA_CO_RETURN_IF_ERROR(rules);
  co_return co_await store_section<CorsSection>(context, std::move(*rules), 200);
}

OperationTask delete_bucket_cors(OperationContext& context) {
  return delete_section<CorsSection>(context);
}

OperationTask get_bucket_cors(OperationContext& context) {
  const auto rules = co_await read_section<CorsSection>(context, kNoSuchCorsConfiguration);
  DODECA_CO_RETURN_IF_ERROR(rules);
  XmlWriter xml("CORSConfiguration");
  for (const CorsRule& rule : **rules) {
    xml.open_element("CORSRule");
    if (!rule.id.empty()) xml.add_element("ID", rule.id);
    for (const auto& [element_name, member] : kListFields) {
      for (const std::string& value : rule.*member) xml.add_element(element_name, value);
    }
    if (rule.max_age_s) xml.add_element("MaxAgeSeconds", std::to_string(*rule.max_age_s));
    xml.close_element();
  }
  co_return xml.finish_response();
}

}  // namespace dodeca::s3
