#include "s3/operations/lifecycle/lifecycle_operations.h"

#include "http/dates.h"
#include "map/settings.h"
#include "s3/operations/lifecycle/lifecycle_document.h"
#include "s3/operations/section_operations.h"
#include "s3/request/object_metadata.h"

namespace dodeca::s3 {
namespace {

constexpr S3ErrorCode kNoSuchLifecycle{404, "NoSuchLifecycleConfiguration"};
constexpr std::string_view kMinSizeHeader = "x-amz-transition-default-minimum-object-size";
constexpr std::size_t kMaxElementsPerRule = 50;

}  // namespace

OperationTask get_bucket_lifecycle(OperationContext& context) {
  const auto lifecycle = co_await read_section<LifecycleSection>(context, kNoSuchLifecycle);
  DODECA_CO_RETURN_IF_ERROR(lifecycle);
  HttpResponse response = format_lifecycle_rules((*lifecycle)->rules);
  response.add_header(kMinSizeHeader, (*lifecycle)->transition_min_size);
  co_return response;
}

OperationTask put_bucket_lifecycle(OperationContext& context) {
  const auto root = co_await context.read_xml_body(
      kLifecycleRootName, {.max_element_count = kMaxElementsPerRule * kMaxLifecycleRuleCount});
  DODECA_CO_RETURN_IF_ERROR(root);
  S3Result<std::vector<LifecycleRule>> rules = parse_lifecycle_rules(root->value_or(XmlElement()));
  DODECA_CO_RETURN_IF_ERROR(rules);
  const std::string min_size(
      context.request.find_header(kMinSizeHeader).value_or("all_storage_classes_128K"));
  S3Result<HttpResponse> response =
      co_await store_section<LifecycleSection>(context, {std::move(*rules), min_size}, 200);
  if (response) response->add_header(kMinSizeHeader, min_size);
  co_return response;
}

OperationTask delete_bucket_lifecycle(OperationContext& context) {
  return delete_section<LifecycleSection>(context);
}

void add_expiration_header(OperationContext& context, const ObjectAttributes& attributes,
                           std::uint64_t size, HttpResponse& response) {
  const auto lifecycle = context.backend.find_section<LifecycleSection>(context.request.bucket);
  if (!lifecycle || *lifecycle == nullptr || context.request.find_parameter("versionId")) return;
  TagMap tags;
  for (auto& [name, value] : get_tags(attributes.metadata)) tags[name] = value;
  const LifecycleEvaluator evaluator(
      (*lifecycle)->rules, parse_settings(context.backend.get_map()->header).lifecycle_day_length);
  if (const auto expiration = evaluator.find_object_expiration(
          {context.request.key, size, attributes.modification_time, &tags})) {
    response.add_header("x-amz-expiration",
                        fmt::format(R"(expiry-date="{}", rule-id="{}")",
                                    format_http_date(truncate_to_seconds(expiration->time)),
                                    encode_uri_component(expiration->rule_id)));
  }
}

}  // namespace dodeca::s3
