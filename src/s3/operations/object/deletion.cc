#include "s3/operations/object/deletion.h"

#include "s3/operations/versioning/version_access.h"
#include "s3/request/preconditions.h"

namespace dodeca::s3 {
namespace {

// A condition of the object client sees no size, so it also needs the record of an earlier read.
class ConditionCheck {
 public:
  explicit ConditionCheck(const Deletion& deletion) : deletion_(deletion) {}

  S3Status check_record(const WriteRecord* record) {
    const std::optional<std::uint64_t>& size = deletion_.conditions.size;
    if (record == nullptr) return result_ = evaluate(nullptr);
    if (size && *size != record->get_object_size()) return make_precondition_error("Size");
    if (size) measured_etag_ = record->version->attributes.etag;
    return result_ = evaluate(&record->version->attributes);
  }

  WriteCondition make_condition() {
    if (deletion_.conditions.empty()) return {};
    return [this](const ObjectAttributes* attributes) {
      return (result_ = evaluate(attributes)).has_value();
    };
  }
  const S3Status& get_result() const { return result_; }

 private:
  S3Status evaluate(const ObjectAttributes* attributes) const {
    const auto& [etag, modification_time, size] = deletion_.conditions;
    // As in S3, only a condition on the ETag requires an object.
    if (attributes == nullptr && !etag) return {};
    if (attributes == nullptr)
      return convert_read_error({ErrorCode::kNotFound}, deletion_.key.name);
    if (etag && !matches_etag(*etag, attributes->etag)) return make_precondition_error("If-Match");
    if (modification_time &&
        *modification_time != truncate_to_seconds(attributes->modification_time))
      return make_precondition_error("LastModifiedTime");
    if (size && attributes->etag != measured_etag_) return make_precondition_error("Size");
    return {};
  }

  const Deletion& deletion_;
  std::string measured_etag_;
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
    if (status && (record || !is_version))
      DODECA_CO_RETURN_IF_ERROR(check.check_record(record ? &*record : nullptr));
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
