#include "s3/operations/tagging/tagging_operations.h"

#include "s3/authorization/authorizer.h"
#include "s3/operations/versioning/version_access.h"
#include "s3/request/object_metadata.h"
#include "s3/request/tag_set.h"

namespace dodeca::s3 {
namespace {

OperationTask replace_tags(OperationContext& context, std::string tags, int http_status) {
  context.access.set_request_tags(tags);
  Metadata tag_metadata;
  DODECA_CO_RETURN_IF_ERROR(set_tags(tags, tag_metadata));
  const auto update = [&](ObjectAttributes& attributes) {
    attributes.metadata.erase(std::string(kTaggingHeader));
    attributes.metadata.insert(tag_metadata.begin(), tag_metadata.end());
    return true;
  };
  const S3Result<Version> version = co_await revise_object(context, update);
  DODECA_CO_RETURN_IF_ERROR(version);
  HttpResponse response(http_status);
  add_version_header(context, *version, response);
  co_return response;
}

}  // namespace

OperationTask get_object_tagging(OperationContext& context) {
  const S3Result<WriteRecord> record = co_await read_record(context);
  DODECA_CO_RETURN_IF_ERROR(record);
  HttpResponse response = make_tag_set_response(get_tags(record->version->attributes.metadata));
  add_version_header(context, *record->version, response);
  co_return response;
}

OperationTask put_object_tagging(OperationContext& context) {
  const auto tagging = co_await context.read_xml_body("Tagging");
  DODECA_CO_RETURN_IF_ERROR(tagging);
  S3Result<std::string> tags = encode_tag_set(tagging->value_or(XmlElement()));
  DODECA_CO_RETURN_IF_ERROR(tags);
  co_return co_await replace_tags(context, std::move(*tags), 200);
}

OperationTask delete_object_tagging(OperationContext& context) {
  return replace_tags(context, "", 204);
}

}  // namespace dodeca::s3
