#include "s3/operations/versioning/version_access.h"

#include "http/dates.h"

namespace dodeca::s3 {
namespace {

// Each further attempt follows a removal of the latest version.
constexpr int kMaxResolutionCount = 32;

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

Task<Status> reread_version(OperationContext& context, WriteRecord& record) {
  if (context.request.find_parameter("versionId")) co_return Status{};
  Result<WriteRecord> stored =
      co_await context.backend.find_version_client()->read_version(get_version_key(record));
  DODECA_CO_RETURN_IF_ERROR(stored);
  record = std::move(*stored);
  co_return Status{};
}

Task<Status> revise_record(OperationContext& context, const WriteRecord& record,
                           AttributeUpdate update, RevisionKind kind) {
  DODECA_CO_RETURN_IF_ERROR(context.requester.check_connection());
  if (!is_versioned(context.backend, context.bucket_id)) {
    const Result<ObjectAttributes> attributes = co_await context.get_object_client().revise_version(
        record, kind, update, &context.requester);
    // A cached read may have preceded the map that the revision has fetched.
    if (attributes || !is_versioned(context.backend, context.bucket_id))
      co_return attributes.map([](const ObjectAttributes&) {});
  }
  co_return co_await context.backend.find_version_client()->revise_version(
      get_version_key(record), std::move(update), make_change_options(context));
}

// Returns whether `error` reports the removal of a version that the request has selected as the
// latest.
bool is_latest_removed(OperationContext& context, const Error& error) {
  return error.code == ErrorCode::kNotFound && is_versioned(context.backend, context.bucket_id) &&
         !context.request.find_parameter("versionId");
}

S3Failure convert_record_error(OperationContext& context, const WriteRecord& record,
                               const Error& error) {
  if (!is_versioned(context.backend, context.bucket_id)) return S3Failure(error);
  return convert_change_error(error, get_version_key(record));
}

// Without a versionId, `run_action` is repeated on the latest version while it finds its own
// removed.
Task<S3Result<Version>> run_on_selected_version(
    OperationContext& context, std::function<Task<Status>(WriteRecord&)> run_action) {
  for (int attempt_count = 0; attempt_count < kMaxResolutionCount; ++attempt_count) {
    S3Result<WriteRecord> record = co_await read_record(context);
    DODECA_CO_RETURN_IF_ERROR(record);
    const Status status = co_await run_action(*record);
    if (status) co_return std::move(*record->version);
    if (!is_latest_removed(context, status.error()))
      co_return convert_record_error(context, *record, status.error());
  }
  co_return make_error(ErrorCode::kUnavailable,
                       "the latest version was removed in each of attempt_count={} attempts",
                       kMaxResolutionCount);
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

Task<S3Result<Version>> read_selected_version(OperationContext& context) {
  co_return co_await run_on_selected_version(
      context, [&](WriteRecord& record) { return reread_version(context, record); });
}

Task<S3Result<Version>> revise_object(OperationContext& context, AttributeUpdate update,
                                      RevisionKind kind) {
  S3Result<WriteRecord> record = co_await read_record(context);
  DODECA_CO_RETURN_IF_ERROR(record);
  const Status status = co_await revise_record(context, *record, std::move(update), kind);
  // The change then counts as made just before the removal.
  if (status || is_latest_removed(context, status.error())) co_return std::move(*record->version);
  co_return convert_record_error(context, *record, status.error());
}

Task<S3Result<Version>> revise_lock(OperationContext& context, AttributeUpdate update) {
  co_return co_await run_on_selected_version(context, [&](WriteRecord& record) {
    return revise_record(context, record, update, RevisionKind::kTags);
  });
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
