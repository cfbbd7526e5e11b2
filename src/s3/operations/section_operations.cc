#include "s3/operations/section_operations.h"

namespace dodeca::s3 {

OperationTask store_document(OperationContext& context, std::string_view section_name,
                             std::optional<Buffer> document, int http_status) {
  const std::string& bucket = context.request.bucket;
  DODECA_CO_RETURN_IF_ERROR(co_await context.wait_for_leader());
  const Status status = co_await context.backend.set_bucket_configuration(
      {bucket, context.bucket_id, std::string(section_name), std::move(document)},
      context.get_origin(), &context.requester);
  if (status) co_return HttpResponse(http_status);
  switch (status.error().code) {
    case ErrorCode::kNotFound:
      co_return make_missing_bucket_error(bucket);
    case ErrorCode::kInvalidArgument:
      co_return S3Failure(S3Error(kInvalidRequest, status.error().message));
    case ErrorCode::kFailedPrecondition:
      co_return S3Failure(S3Error(kNotImplemented, status.error().message));
    default:
      co_return S3Failure(status.error());
  }
}

}  // namespace dodeca::s3
