#include "s3/operations/versioning/version_access.h"

#include "http/dates.h"
#include "s3/authorization/authorizer.h"

namespace dodeca::s3 {
namespace {

// Each further attempt follows a removal of the latest version.
constexpr int kMaxResolutionCount = 32;

Failure make_resolution_error() {
  return make_error(ErrorCode::kUnavailable,
                    "the latest version was removed in each of attempt_count={} attempts",
                    kMaxResolutionCount);
}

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

ObjectKey get_version_key(const WriteRecord& record) {
  return make_version_key(record.key, get_version_id(*record.version->extension));
}

// Returns the key of `record` if the request names it, and otherwise that of the head.
ObjectKey get_selected_key(OperationContext& context, const WriteRecord& record) {
  const bool is_named = is_versioned(context.backend, context.bucket_id) &&
                        context.request.find_parameter("versionId");
  return is_named ? get_version_key(record) : make_head_key(record.key);
}

// Returns the revised version. In a bucket without versioning, it has only its attributes.
Task<Result<Version>> revise_record(OperationContext& context, const WriteRecord& record,
                                    AttributeUpdate update, RevisionKind kind) {
  DODECA_CO_RETURN_IF_ERROR(context.requester.check_connection());
  if (!is_versioned(context.backend, context.bucket_id)) {
    Result<ObjectAttributes> attributes = co_await context.get_object_client().revise_version(
        record, kind, update, &context.requester);
    if (attributes) co_return Version{.attributes = std::move(*attributes)};
    // A cached read may have preceded the map that the revision has fetched.
    const ErrorCode code = attributes.error().code;
    if (!is_versioned(context.backend, context.bucket_id) ||
        (code != ErrorCode::kSuperseded && code != ErrorCode::kNotFound))
      co_return Failure(attributes.error());
  }
  co_return co_await context.backend.find_version_client()->revise_version(
      get_selected_key(context, record), std::move(update), make_change_options(context));
}

}  // namespace

bool is_versioned(Backend& backend, BucketId bucket) {
  return backend.get_map()->find_versioning(bucket) != nullptr;
}

bool is_versioning_enabled(Backend& backend, BucketId bucket) {
  const MapPointer map = backend.get_map();
  const BucketVersioning* versioning = map->find_versioning(bucket);
  return versioning != nullptr && versioning->is_enabled;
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

Task<std::optional<S3Failure>> explain_read_error(Backend& backend, ObjectKey key, Error error) {
  if (error.code != ErrorCode::kNotFound || !is_versioned(backend, key.bucket))
    co_return convert_read_error(error, key.name);
  if (key.kind == KeyKind::kVersion) {
    const Status status = co_await backend.find_version_client()->refresh_head(key);
    co_return status ? make_missing_version_error(key.name, *key.version_id)
                     : S3Failure(status.error());
  }
  const auto head = co_await backend.get_object_client().get_highest_version(key);
  if (!head) co_return S3Failure(head.error());
  if (*head && !is_deleted(**head)) co_return std::nullopt;
  S3Failure failure = convert_read_error(error, key.name);
  if (!*head || !(*head)->extension->is_delete_marker) co_return failure;
  // A listing of the versions does not refresh such a head after an interrupted removal.
  const Result<WriteRecord> marker = co_await backend.find_version_client()->read_version(
      make_version_key(key, get_version_id(*(*head)->extension)));
  if (has_error_code(marker, ErrorCode::kNotFound)) co_return std::nullopt;
  co_return add_marker_headers(std::move(failure), **head);
}

S3Status check_selected_version(Backend& backend, const ObjectKey& key, const WriteRecord* record) {
  if (key.kind == KeyKind::kVersion || !is_versioned(backend, key.bucket) ||
      (record != nullptr && get_version_id(*record->version->extension) == kNullVersionId)) {
    return {};
  }
  return make_s3_error(kServiceUnavailable, "versioning was enabled during the read of key={}",
                       key.name);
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

Task<S3Result<Version>> read_selected_version(OperationContext& context) {
  for (int attempt_count = 0; attempt_count < kMaxResolutionCount; ++attempt_count) {
    S3Result<WriteRecord> record = co_await read_record(context);
    DODECA_CO_RETURN_IF_ERROR(record);
    if (context.request.find_parameter("versionId")) co_return std::move(*record->version);
    Result<WriteRecord> stored =
        co_await context.backend.find_version_client()->read_version(get_version_key(*record));
    if (has_error_code(stored, ErrorCode::kNotFound)) continue;
    DODECA_CO_RETURN_IF_ERROR(stored);
    co_return std::move(*stored->version);
  }
  co_return make_resolution_error();
}

Task<S3Result<Version>> revise_object(OperationContext& context, AttributeUpdate update,
                                      RevisionKind kind) {
  // A repetition follows a deletion and a write of the key, or has read an outdated head.
  for (int attempt_count = 0; attempt_count < kMaxResolutionCount; ++attempt_count) {
    // Later writes could pass the request during a read that precedes its ticket.
    const bool needs_record = !is_versioned(context.backend, context.bucket_id) ||
                              context.request.find_parameter("versionId") ||
                              context.access.depends_on_object();
    S3Result<WriteRecord> record = WriteRecord{.key = context.get_object_key()};
    if (needs_record) record = co_await read_record(context);
    DODECA_CO_RETURN_IF_ERROR(record);
    // The change may follow another base than `record`.
    S3Status authorization;
    const auto update_if_authorized = [&](ObjectAttributes& attributes) {
      authorization = context.access.authorize_object(attributes);
      return authorization && update(attributes);
    };
    Result<Version> version = co_await revise_record(context, *record, update_if_authorized, kind);
    if (version) {
      DODECA_CO_RETURN_IF_ERROR(check_not_delete_marker(*version));
      co_return std::move(*version);
    }
    const Error& error = version.error();
    if (error.code == ErrorCode::kConditionFailed) DODECA_CO_RETURN_IF_ERROR(authorization);
    const ObjectKey key = get_selected_key(context, *record);
    if (error.code != ErrorCode::kNotFound) co_return convert_change_error(error, key);
    if (auto failure = co_await explain_read_error(context.backend, key, error))
      co_return std::move(*failure);
  }
  co_return make_resolution_error();
}

VersionChangeOptions make_change_options(OperationContext& context) {
  return {is_equal_ignoring_case(context.request.find_header(kBypassHeader).value_or(""), "true"),
          &context.requester};
}

S3Failure convert_change_error(const Error& error, const ObjectKey& key) {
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
