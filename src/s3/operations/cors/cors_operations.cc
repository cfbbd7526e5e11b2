#include "s3/operations/cors/cors_operations.h"

#include <algorithm>

namespace dodeca::s3 {
namespace {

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

OperationTask store_rules(OperationContext& context, std::vector<CorsRule> rules, int http_status) {
  DODECA_CO_RETURN_IF_ERROR(co_await context.wait_for_leader());
  const Status status = co_await context.backend.set_bucket_cors(
      {context.request.bucket, context.bucket_id, std::move(rules), context.get_origin()});
  if (status) co_return HttpResponse(http_status);
  if (has_error_code(status, ErrorCode::kNotFound)) {
    co_return make_missing_bucket_error(context.request.bucket);
  }
  if (has_error_code(status, ErrorCode::kInvalidArgument)) {
    co_return S3Failure(S3Error(kInvalidRequest, status.error().message));
  }
  co_return S3Failure(status.error());
}

}  // namespace

OperationTask put_bucket_cors(OperationContext& context) {
  const auto configuration = co_await context.read_xml_body("CORSConfiguration");
  DODECA_CO_RETURN_IF_ERROR(configuration);
  S3Result<std::vector<CorsRule>> rules = parse_rules(*configuration);
  DODECA_CO_RETURN_IF_ERROR(rules);
  co_return co_await store_rules(context, std::move(*rules), 200);
}

OperationTask delete_bucket_cors(OperationContext& context) {
  return store_rules(context, {}, 204);
}

OperationTask get_bucket_cors(OperationContext& context) {
  DODECA_CO_RETURN_IF_ERROR(co_await context.backend.refresh_map());
  const MapPointer map = context.backend.get_map();
  const auto bucket = map->buckets.find(context.request.bucket);
  if (bucket == map->buckets.end() || bucket->second.cors_rules.empty()) {
    co_return add_elements(
        make_s3_error(kNoSuchCorsConfiguration, "bucket={} has no CORS configuration",
                      context.request.bucket),
        {{"BucketName", context.request.bucket}});
  }
  XmlWriter xml("CORSConfiguration");
  for (const CorsRule& rule : bucket->second.cors_rules) {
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
