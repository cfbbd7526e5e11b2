#include "s3/request/write_conditions.h"

#include "s3/request/preconditions.h"

namespace dodeca::s3 {

WriteConditions::WriteConditions(OperationContext& context)
    : context_(context),
      if_match_(context.request.http.find_header("if-match")),
      if_none_match_(context.request.http.find_header("if-none-match")) {}

Task<S3Status> WriteConditions::check_early() {
  const Result<WriteRecord> record =
      co_await context_.get_object_client().get_record(context_.get_object_key());
  if (!has_error_code(record, ErrorCode::kNotFound)) DODECA_CO_RETURN_IF_ERROR(record);
  co_return evaluate(record ? &record->version->attributes : nullptr);
}

WriteCondition WriteConditions::make_condition() {
  if (empty()) return {};
  return [this](const ObjectAttributes* attributes) {
    last_result_ = evaluate(attributes);
    return last_result_.has_value();
  };
}

S3Failure WriteConditions::convert_error(const Error& error) const {
  return error.code == ErrorCode::kConditionFailed ? S3Failure(last_result_.error())
                                                   : S3Failure(error);
}

S3Status WriteConditions::evaluate(const ObjectAttributes* attributes) const {
  const std::string& key = context_.request.key;
  if (context_.key_scope.is_append_only) {
    const MapPointer map = context_.backend.get_map();
    const BucketVersioning* versioning = map->find_versioning(context_.bucket_id);
    if (versioning != nullptr && !versioning->is_enabled) {
      return make_s3_error(kAccessDenied,
                           "the access key is append-only, and while versioning is suspended, a "
                           "write can replace an earlier null version");
    }
  }
  if (attributes == nullptr) {
    if (if_match_) return convert_read_error({ErrorCode::kNotFound}, key);
    return {};
  }
  if (if_match_ && !matches_etag(*if_match_, attributes->etag))
    return make_precondition_error("If-Match");
  if (if_none_match_) return make_precondition_error("If-None-Match");
  if (!context_.key_scope.is_append_only) return {};
  return make_s3_error(kAccessDenied, "the access key is append-only, and key={} exists", key);
}

}  // namespace dodeca::s3
