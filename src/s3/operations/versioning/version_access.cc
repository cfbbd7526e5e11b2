#include "s3/operations/versioning/version_access.h"

#include "http/dates.h"

namespace dodeca::s3 {
namespace {

S3Failure make_missing_version_error(std::string_view name, const VersionId& id) {
  const std::string text = format_version_id(id);
  return add_elements(make_s3_error(kNoSuchVersion, "key={} has no version with id={}", name, text),
                      {{"Key", name}, {"VersionId", text}});
}

S3Failure add_marker_headers(S3Failure failure, const Version& marker) {
  auto& headers = failure.value().headers;
  headers.emplace_back(kDeleteMarkerHeader, "true");
  headers.emplace_back(kVersionIdHeader, format_version_id(get_version_id(*marker.extension)));
  return failure;
}

}  // namespace

bool is_versioned(Backend& backend, BucketId bucket) {
  return backend.get_map()->find_versioning(bucket) != nullptr;
}

Task<Result<std::optional<BucketVersioning>>> read_versioning(Backend& backend, BucketId bucket) {
  DODECA_CO_RETURN_IF_ERROR(co_await pass_deletion_fence(backend, bucket));
  const MapPointer map = backend.get_map();
  const BucketVersioning* versioning = map->find_versioning(bucket);
  co_return versioning != nullptr ? std::optional(*versioning) : std::nullopt;
}

Task<S3Result<ObjectKey>> select_version(Backend& backend, ObjectKey key,
                                         std::string_view version_id) {
  const VersionId id = parse_version_id(version_id).value();
  if (!is_versioned(backend, key.bucket))
    DODECA_CO_RETURN_IF_ERROR(co_await pass_deletion_fence(backend, key.bucket));
  if (is_versioned(backend, key.bucket)) co_return make_version_key(key, id);
  if (id != kNullVersionId) co_return make_missing_version_error(key.name, id);
  co_return key;
}

Task<S3Failure> explain_read_error(Backend& backend, ObjectKey key, Error error) {
  if (error.code != ErrorCode::kNotFound || !is_versioned(backend, key.bucket))
    co_return convert_read_error(error, key.name);
  if (key.kind == KeyKind::kVersion) {
    const Status status = co_await backend.find_version_client()->refresh_head(key);
    co_return status ? make_missing_version_error(key.name, *key.version_id)
                     : S3Failure(status.error());
  }
  const auto head = co_await backend.get_object_client().get_highest_version(key);
  S3Failure failure = convert_read_error(error, key.name);
  if (!head || !*head || !(*head)->extension->is_delete_marker) co_return failure;
  co_return add_marker_headers(std::move(failure), **head);
}

S3Status check_not_delete_marker(const Version& version) {
  if (!version.extension->is_delete_marker) return {};
  S3Failure failure = add_marker_headers(
      add_elements(make_s3_error(kMethodNotAllowed, "the version is a delete marker"),
                   {{"ResourceType", "DeleteMarker"}}),
      version);
  failure.value().headers.emplace_back("Allow", "DELETE");
  failure.value().headers.emplace_back(
      "Last-Modified", format_http_date(truncate_to_seconds(version.attributes.modification_time)));
  return failure;
}

Task<S3Status> revise_object(OperationContext& context, WriteRecord record, AttributeUpdate update,
                             RevisionKind kind) {
  if (!is_versioned(context.backend, context.bucket_id)) {
    const Result<ObjectAttributes> attributes = co_await context.get_object_client().revise_version(
        record, kind, update, &context.requester);
    // A cached read may have preceded the map that the revision has fetched.
    if (attributes || !is_versioned(context.backend, context.bucket_id)) {
      DODECA_CO_RETURN_IF_ERROR(attributes);
      co_return {};
    }
  }
  const ObjectKey key = make_version_key(record.key, get_version_id(*record.version->extension));
  const Status status = co_await context.backend.find_version_client()->revise_version(
      key, std::move(update), make_change_options(context));
  if (!status) co_return convert_change_error(status.error(), key);
  co_return {};
}

VersionChangeOptions make_change_options(OperationContext& context) {
  return {is_equal_ignoring_case(context.request.find_header(kBypassHeader).value_or(""), "true"),
          &context.requester};
}

S3Failure convert_change_error(const Error& error, const ObjectKey& key) {
  if (error.code == ErrorCode::kNotFound)
    return make_missing_version_error(key.name, *key.version_id);
  if (error.code != ErrorCode::kPermissionDenied) return S3Failure(error);
  return make_s3_error(kAccessDenied, "object lock protects key={}: {}", key.name, error.message);
}

void add_version_header(OperationContext& context, const Version& version, HttpResponse& response) {
  if (is_versioned(context.backend, context.bucket_id))
    response.add_header(kVersionIdHeader, format_version_id(get_version_id(*version.extension)));
}

void add_written_version_header(const VersionExtension& extension, HttpResponse& response) {
  if (const VersionId id = get_version_id(extension); id != kNullVersionId)
    response.add_header(kVersionIdHeader, format_version_id(id));
}

}  // namespace dodeca::s3
