#include "s3/operations.h"

namespace dodeca::s3 {

OperationTask configure_versioning(OperationContext& context, ConfigureVersioningRequest request,
                                   int http_status) {
  DODECA_CO_RETURN_IF_ERROR(
      co_await context.check_feature_version("versioning, object lock and lifecycle rules"));
  request.name = context.request.bucket;
  request.bucket_id = context.bucket_id;
  request.origin = context.get_origin();
  const Status status = co_await context.backend.configure_versioning(std::move(request));
  if (status) co_return HttpResponse(http_status);
  switch (status.error().code) {
    case ErrorCode::kNotFound:
      co_return make_missing_bucket_error(context.request.bucket);
    case ErrorCode::kFailedPrecondition:
      co_return S3Failure(S3Error(kInvalidBucketState, status.error().message));
    case ErrorCode::kInvalidArgument:
      co_return S3Failure(S3Error(kInvalidRequest, status.error().message));
    default:
      co_return S3Failure(status.error());
  }
}

OperationTask get_bucket_versioning(OperationContext& context) {
  DODECA_CO_RETURN_IF_ERROR(co_await pass_bucket_fence(context.backend, context.bucket_id));
  XmlWriter xml("VersioningConfiguration");
  if (const VersioningState state = context.get_versioning().state;
      state != VersioningState::kUnversioned) {
    xml.add_element("Status", state == VersioningState::kEnabled ? "Enabled" : "Suspended");
  }
  co_return xml.finish_response();
}

OperationTask put_bucket_versioning(OperationContext& context) {
  const S3Result<XmlElement> root =
      co_await context.read_configuration("VersioningConfiguration", {"Status", "MfaDelete"});
  DODECA_CO_RETURN_IF_ERROR(root);
  if (root->find_child_text("MfaDelete").value_or("Disabled") != "Disabled") {
    co_return make_s3_error(kNotImplemented, "MfaDelete is not implemented");
  }
  const std::string_view status = root->find_child_text("Status").value_or("");
  if (status != "Enabled" && status != "Suspended") {
    co_return make_s3_error(kMalformedXml, "Status={} must be Enabled or Suspended", status);
  }
  co_return co_await configure_versioning(context, {.is_enabled = status == "Enabled"});
}

}  // namespace dodeca::s3
