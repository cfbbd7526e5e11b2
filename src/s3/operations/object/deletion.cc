#include "s3/operations/object/deletion.h"

#include "s3/operations/versioning/version_access.h"
#include "s3/request/preconditions.h"

namespace dodeca::s3 {
namespace {

// Keeps the S3 error of the last evaluation of a deletion's conditions.
class ConditionCheck {
 public:
  explicit ConditionCheck(const Deletion& deletion) : deletion_(deletion) {}

  WriteCondition make_condition() {
    if (deletion_.conditions.empty()) return {};
    return
        [this](const ConditionSubject* object) { return (result_ = evaluate(object)).has_value(); };
  }
  const S3Status& get_result() const { return result_; }

 private:
  S3Status evaluate(const ConditionSubject* object) const {
    const auto& [etag, modification_time, size] = deletion_.conditions;
    // As in S3, only a condition on the ETag requires an object.
    if (object == nullptr && !etag) return {};
    if (object == nullptr) return convert_read_error({ErrorCode::kNotFound}, deletion_.key.name);
    if (size && *size != object->size) return make_precondition_error("Size");
    if (etag && !matches_etag(*etag, object->etag)) return make_precondition_error("If-Match");
    if (modification_time && *modification_time != truncate_to_seconds(object->modification_time))
      return make_precondition_error("LastModifiedTime");
    return {};
  }

  const Deletion& deletion_;
  S3Status result_;
};

// For the removal of the null version as a deletion of its object, which versioning would turn into
// a delete marker.
class UnversionedRequester final : public Requester {
 public:
  explicit UnversionedRequester(OperationContext& context) : context_(context) {}

  RequestArrival get_arrival() const override { return context_.requester.get_arrival(); }
  Task<Status> check_cancellation() override { return context_.requester.check_cancellation(); }
  Status check_label() override {
    has_refused_ = is_versioned(context_.backend, context_.bucket_id);
    if (!has_refused_) return {};
    return make_error(ErrorCode::kSuperseded, "versioning was enabled during the deletion");
  }
  bool has_refused() const { return has_refused_; }

 private:
  OperationContext& context_;
  bool has_refused_ = false;
};

Task<S3Result<std::optional<VersionId>>> delete_key(OperationContext& context,
                                                    const Deletion& deletion, Requester& requester,
                                                    Status& cluster_status) {
  const ObjectKey& key = deletion.key;
  const bool is_version = key.kind == KeyKind::kVersion;
  ConditionCheck check(deletion);
  Status status;
  if (!deletion.conditions.empty()) {
    const Result<WriteRecord> record = co_await context.get_object_client().get_record(key);
    if (!record && record.error().code != ErrorCode::kNotFound) status = Failure(record.error());
    // The removal of an absent version succeeds.
    if (status && (record || !is_version) &&
        !evaluate_condition(check.make_condition(), record ? &*record : nullptr))
      co_return S3Failure(check.get_result().error());
    DODECA_CO_RETURN_IF_ERROR(context.check_client_waits());
  }
  Version version;
  if (status && is_version) {
    VersionChangeOptions options = make_change_options(context);
    options.defers_refresh = deletion.defers_refresh;
    auto removed = co_await context.backend.find_version_client()->remove_version(
        key, check.make_condition(), options);
    if (has_error_code(removed, ErrorCode::kPermissionDenied))
      co_return convert_change_error(removed.error(), key);
    status =
        removed.map([&](std::optional<Version>& value) { version = value.value_or(Version()); });
  } else if (status) {
    status = co_await context.get_object_client().delete_object(key, check.make_condition(),
                                                                &requester, &version);
  }
  if (has_error_code(status, ErrorCode::kConditionFailed))
    co_return S3Failure(check.get_result().error());
  cluster_status = status;
  DODECA_CO_RETURN_IF_ERROR(status);
  if (!version.extension->is_delete_marker) co_return std::nullopt;
  co_return get_version_id(*version.extension);
}

}  // namespace

S3Result<DeletionConditions> parse_deletion_conditions(
    std::optional<std::string_view> etag, std::optional<std::string_view> modification_time,
    std::optional<std::string_view> size) {
  DeletionConditions conditions;
  if (etag) conditions.etag = *etag;
  if (modification_time) {
    conditions.modification_time = parse_http_date(*modification_time);
    if (!conditions.modification_time)
      conditions.modification_time = parse_iso_date(*modification_time);
    if (!conditions.modification_time)
      return make_argument_error("LastModifiedTime", *modification_time, "must be a date");
  }
  if (size) {
    conditions.size = parse_unsigned(*size);
    if (!conditions.size) return make_argument_error("Size", *size, "must be a number of bytes");
  }
  return conditions;
}

Task<S3Result<std::optional<VersionId>>> run_deletion(OperationContext& context, Deletion deletion,
                                                      Status& cluster_status) {
  if (!deletion.has_version_id || deletion.key.kind == KeyKind::kVersion)
    co_return co_await delete_key(context, deletion, context.requester, cluster_status);
  if (!is_versioned(context.backend, context.bucket_id)) {
    UnversionedRequester requester(context);
    auto marker = co_await delete_key(context, deletion, requester, cluster_status);
    // A condition may have been checked against a numbered version.
    const bool is_refused = requester.has_refused() || (!marker && cluster_status);
    if (!is_refused || !is_versioned(context.backend, context.bucket_id)) co_return marker;
  }
  deletion.key = make_version_key(deletion.key, kNullVersionId);
  deletion.defers_refresh = false;
  cluster_status = {};
  co_return co_await delete_key(context, deletion, context.requester, cluster_status);
}

}  // namespace dodeca::s3
