#include "s3/operations/section_operations.h"

namespace dodeca::s3 {

S3Failure convert_section_error(const Error& error, std::string_view bucket) {
  switch (error.code) {
    case ErrorCode::kNotFound:
      return make_missing_bucket_error(bucket);
    case ErrorCode::kInvalidArgument:
      return S3Failure(S3Error(kInvalidRequest, error.message));
    case ErrorCode::kFailedPrecondition:
      return S3Failure(S3Error(kNotImplemented, error.message));
    default:
      return S3Failure(error);
  }
}

OperationTask store_document(OperationContext& context, std::string_view section_name,
                             std::optional<Buffer> document, int http_status) {
  const std::string& bucket = context.request.bucket;
  DODECA_CO_RETURN_IF_ERROR(co_await context.wait_for_leader());
  const Status status = co_await context.backend.set_bucket_configuration(
      {bucket, context.bucket_id, std::string(section_name), std::move(document)},
      context.get_origin(), &context.requester);
  if (status) co_return HttpResponse(http_status);
  co_return convert_section_error(status.error(), bucket);
}

}  // namespace dodeca::s3
