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
                                                                &context.requester, &version);
  }
  if (has_error_code(status, ErrorCode::kConditionFailed))
    co_return S3Failure(check.get_result().error());
  cluster_status = status;
  DODECA_CO_RETURN_IF_ERROR(status);
  if (!version.extension->is_delete_marker) co_return std::nullopt;
  co_return get_version_id(*version.extension);
}

}  // namespace dodeca::s3
