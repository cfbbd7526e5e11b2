#include "s3/write_conditions.h"

#include "s3/preconditions.h"

namespace dodeca::s3 {

WriteConditions::WriteConditions(OperationContext& context)
    : WriteConditions(context, context.request,
                      {context.request.http.find_header("if-match"),
                       context.request.http.find_header("if-none-match")}) {}

WriteConditions::WriteConditions(OperationContext& context, const Resource& object,
                                 RequestedConditions requested)
    : context_(context),
      object_(object),
      requested_(requested),
      requires_absence_(context.key_scope.is_append_only &&
                        context.get_versioning().state != VersioningState::kEnabled) {}

Task<S3Status> WriteConditions::check_early() {
  DODECA_CO_RETURN_IF_ERROR(co_await context_.check_feature_version("conditional writes"));
  const Result<WriteRecord> record =
      co_await context_.get_object_client().get_record(object_.make_key(context_.bucket_id));
  if (!has_error_code(record, ErrorCode::kNotFound)) DODECA_CO_RETURN_IF_ERROR(record);
  co_return evaluate(record && !is_delete_marker(*record) ? &*record : nullptr);
}

WriteCondition WriteConditions::make_condition() {
  if (empty()) return {};
  return [this](const WriteRecord* record) {
    last_result_ = evaluate(record);
    return last_result_.has_value();
  };
}

std::unique_ptr<ObjectWriter> WriteConditions::begin_write(ObjectKey key) {
  ObjectClient& client = context_.get_object_client();
  if (key.kind == KeyKind::kPart) return client.begin_write(std::move(key));
  if (requires_new_version()) key = make_version_key(key, kMaxVersionId);
  return client.begin_write(std::move(key), make_condition());
}

S3Failure WriteConditions::convert_error(const Error& error) const {
  return error.code == ErrorCode::kConditionFailed ? S3Failure(last_result_.error())
                                                   : S3Failure(error);
}

S3Status WriteConditions::evaluate(const WriteRecord* record) const {
  const std::string& key = object_.key;
  const auto& [if_match, if_none_match, size, modification_time] = requested_;
  // Behind a delete marker, there may be a null version that the write would replace.
  if (requires_absence_ && context_.get_versioning().state == VersioningState::kSuspended) {
    return make_s3_error(kAccessDenied,
                         "the access key is append-only, and versioning is suspended");
  }
  if (record == nullptr) {
    if (if_match) return convert_read_error({ErrorCode::kNotFound}, key);
    return {};
  }
  const ObjectAttributes& attributes = record->version->attributes;
  if (own_upload_ && attributes.upload_id == own_upload_->first &&
      attributes.etag == own_upload_->second && (!own_blobs_ || *own_blobs_ == record->blobs))
    return {};
  if (if_match && !matches_etag(*if_match, attributes.etag))
    return make_precondition_error("If-Match");
  if (if_none_match && matches_etag_weakly(*if_none_match, attributes.etag))
    return make_precondition_error("If-None-Match");
  if (size && size != record->get_object_size())
    return make_precondition_error("x-amz-if-match-size");
  if (modification_time && modification_time != truncate_to_seconds(attributes.modification_time))
    return make_precondition_error("x-amz-if-match-last-modified-time");
  if (!requires_absence_) return {};
  return make_s3_error(kAccessDenied, "the access key is append-only, and key={} exists", key);
}

}  // namespace dodeca::s3
