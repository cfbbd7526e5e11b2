#include "s3/operations/versioning/versioning_operations.h"

#include "s3/operations/section_operations.h"
#include "s3/operations/versioning/version_access.h"

namespace dodeca::s3 {
namespace {

constexpr std::string_view kRootName = "VersioningConfiguration";
constexpr S3ErrorCode kInvalidBucketState{409, "InvalidBucketState"};
// The AWS provider of OpenTofu needs this text of S3 to destroy a bucket with object lock.
constexpr const char* kLockedStateMessage =
    "An Object Lock configuration is present on this bucket, so the versioning state cannot be "
    "changed.";

}  // namespace

OperationTask change_versioning(OperationContext& context, std::optional<bool> is_enabled,
                                std::optional<DefaultRetention> object_lock) {
  VersionClient* client = context.backend.find_version_client();
  if (client == nullptr) co_return make_s3_error(kNotImplemented, "this gateway has no versioning");
  DODECA_CO_RETURN_IF_ERROR(co_await context.wait_for_leader());
  const Status status = co_await client->set_versioning(
      {context.bucket_id, is_enabled, object_lock, context.get_origin()}, &context.requester);
  if (has_error_code(status, ErrorCode::kConditionFailed))
    co_return S3Failure(
        S3Error(kInvalidBucketState, object_lock ? status.error().message : kLockedStateMessage));
  if (!status) co_return convert_section_error(status.error(), context.request.bucket);
  co_return HttpResponse(200);
}

OperationTask get_bucket_versioning(OperationContext& context) {
  const auto versioning = co_await read_versioning(context.backend, context.bucket_id);
  DODECA_CO_RETURN_IF_ERROR(versioning);
  XmlWriter xml(kRootName);
  if (*versioning) xml.add_element("Status", (*versioning)->is_enabled ? "Enabled" : "Suspended");
  co_return xml.finish_response();
}

OperationTask put_bucket_versioning(OperationContext& context) {
  const auto root = co_await context.read_xml_body(kRootName);
  DODECA_CO_RETURN_IF_ERROR(root);
  std::optional<bool> is_enabled;
  if (!*root) co_return make_s3_error(kMalformedXml, "the request must have a {}", kRootName);
  for (const XmlElement& element : (*root)->children) {
    const std::string_view text = trim_whitespace(element.text);
    if (element.name == "Status" && (text == "Enabled" || text == "Suspended")) {
      is_enabled = text == "Enabled";
    } else if (is_equal_ignoring_case(element.name, "MfaDelete") && text == "Enabled") {
      co_return make_s3_error(kNotImplemented, "MfaDelete is not implemented; use object lock");
    } else if (!is_equal_ignoring_case(element.name, "MfaDelete") || text != "Disabled") {
      co_return make_s3_error(kMalformedXml, "{} has an invalid element={}", kRootName,
                              element.name);
    }
  }
  if (!is_enabled) co_return make_s3_error(kMalformedXml, "Status must be Enabled or Suspended");
  co_return co_await change_versioning(context, is_enabled, std::nullopt);
}

}  // namespace dodeca::s3
