#include "s3/operations.h"

namespace dodeca::s3 {

Status check_client_waits(const HttpExchange& exchange) {
  if (!exchange.is_abandoned()) return {};
  return make_error(ErrorCode::kOverloaded,
                    "the client closed its connection while the request was queued");
}

ChangeOrigin OperationContext::get_origin() const {
  const std::string address = format_address(exchange.get_remote_address());
  return {fmt::format("{}@{}", record.access_key_id, address.substr(0, address.rfind(':')))};
}

Task<S3Status> OperationContext::check_feature_version(std::string_view feature) const {
  const auto is_enabled = [&] {
    return backend.get_map()->header.feature_version >= kFeatureVersion2;
  };
  if (!is_enabled()) DODECA_CO_RETURN_IF_ERROR(co_await backend.refresh_map());
  if (is_enabled()) co_return {};
  co_return make_s3_error(kNotImplemented,
                          "{} need feature version 2; run `dodeca cluster upgrade`", feature);
}

Task<Status> OperationContext::reserve_memory(std::uint64_t size) {
  reservation = {};
  Result<MemoryBudget::Reservation> result = co_await memory_budget.reserve(size);
  DODECA_CO_RETURN_IF_ERROR(result);
  DODECA_CO_RETURN_IF_ERROR(check_client_waits(exchange));
  reservation = std::move(*result);
  co_return {};
}

Task<S3Result<std::optional<XmlElement>>> OperationContext::read_xml_body(
    std::string_view root_name, XmlBodyOptions options) {
  S3Result<Payload> payload =
      Payload::create(request, exchange, signatures, options.max_size, options.payload);
  DODECA_CO_RETURN_IF_ERROR(payload);
  // For the text, the elements and the response.
  DODECA_CO_RETURN_IF_ERROR(co_await reserve_memory(4 * payload->get_max_size()));
  std::string text;
  while (true) {
    const S3Result<Buffer> bytes = co_await payload->read_next();
    DODECA_CO_RETURN_IF_ERROR(bytes);
    if (bytes->empty()) break;
    text += bytes->get_view();
  }
  if (text.empty()) co_return std::nullopt;
  co_return parse_xml(text, root_name, options.max_element_count);
}

Task<S3Result<XmlElement>> OperationContext::read_configuration(
    std::string_view root_name, std::initializer_list<std::string_view> child_names) {
  S3Result<std::optional<XmlElement>> root = co_await read_xml_body(root_name);
  DODECA_CO_RETURN_IF_ERROR(root);
  if (!*root) co_return make_s3_error(kMalformedXml, "the body must be a {} element", root_name);
  DODECA_CO_RETURN_IF_ERROR((*root)->validate_children(child_names));
  co_return std::move(**root);
}

S3Failure convert_read_error(const Error& error, std::string_view key) {
  if (error.code != ErrorCode::kNotFound) return S3Failure(error);
  return add_elements(make_s3_error(kNoSuchKey, "key={} does not exist", key), {{"Key", key}});
}

S3Failure convert_read_error(const Error& error, const Resource& resource) {
  if (error.code != ErrorCode::kNotFound || !resource.version_id) {
    return convert_read_error(error, resource.key);
  }
  const std::string id = format_version_id(*resource.version_id);
  return add_elements(make_s3_error(kNoSuchVersion, "key={} has no versionId={}", resource.key, id),
                      {{"Key", resource.key}, {"VersionId", id}});
}

S3Status check_no_delete_marker(const WriteRecord& record, const Resource& resource) {
  if (!is_delete_marker(record)) return {};
  const std::string id = format_version_id(get_version_id(record.key));
  S3Failure failure =
      resource.version_id
          ? add_elements(make_s3_error(kMethodNotAllowed, "versionId={} is a delete marker", id),
                         {{"ResourceType", "DeleteMarker"}})
          : convert_read_error({ErrorCode::kNotFound}, resource.key);
  auto& headers = failure.value().headers;
  headers = {{kDeleteMarkerHeader, "true"}, {kVersionIdHeader, id}};
  if (resource.version_id) {
    headers.emplace_back("Allow", "DELETE");
    headers.emplace_back(
        "Last-Modified",
        format_http_date(truncate_to_seconds(record.version->attributes.modification_time)));
  }
  return failure;
}

void add_version_header(Backend& backend, const ObjectKey& key, HttpResponse& response,
                        std::string_view name) {
  if (backend.get_map()->header.versioned_buckets.contains(key.bucket)) {
    response.add_header(name, format_version_id(get_version_id(key)));
  }
}

void add_new_version_header(const VersionId& id, HttpResponse& response) {
  if (!id.is_null()) response.add_header(kVersionIdHeader, format_version_id(id));
}

Task<S3Result<WriteRecord>> read_record(OperationContext& context) {
  Result<WriteRecord> record =
      co_await context.get_object_client().get_record(context.request.make_key(context.bucket_id));
  if (!record) co_return convert_read_error(record.error(), context.request);
  DODECA_CO_RETURN_IF_ERROR(check_no_delete_marker(*record, context.request));
  co_return std::move(*record);
}

void add_owner_element(XmlWriter& xml, std::string_view name) {
  xml.open_element(name);
  xml.add_element("ID", "dodeca");
  xml.add_element("DisplayName", "dodeca");
  xml.close_element();
}

}  // namespace dodeca::s3
