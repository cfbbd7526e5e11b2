#include "s3/object_metadata.h"
#include "s3/operations.h"

namespace dodeca::s3 {
namespace {

OperationTask replace_tags(OperationContext& context, std::string tags, int http_status) {
  S3Result<WriteRecord> record = co_await read_record(context);
  DODECA_CO_RETURN_IF_ERROR(record);
  ObjectAttributes attributes = record->version->attributes;
  DODECA_CO_RETURN_IF_ERROR(set_tags(tags, attributes.metadata));
  HttpResponse response(http_status);
  add_version_header(context.backend, record->key, response);
  ObjectClient& client = context.get_object_client();
  if (context.get_versioning().has_object_lock) {
    // A concurrent change of the lock would supersede a revision.
    const auto update = [&tags](ObjectAttributes& present) {
      std::ignore = set_tags(tags, present.metadata);
    };
    DODECA_CO_RETURN_IF_ERROR(co_await client.change_version(
        make_version_key(record->key, get_version_id(record->key)), {update}));
  } else {
    DODECA_CO_RETURN_IF_ERROR(co_await client.revise_version(
        std::move(*record), RevisionKind::kTags, std::move(attributes)));
  }
  co_return response;
}

}  // namespace

OperationTask get_object_tagging(OperationContext& context) {
  const S3Result<WriteRecord> record = co_await read_record(context);
  DODECA_CO_RETURN_IF_ERROR(record);
  XmlWriter xml("Tagging");
  xml.open_element("TagSet");
  for (const auto& [name, value] : get_tags(record->version->attributes.metadata)) {
    xml.open_element("Tag");
    xml.add_element("Key", name);
    xml.add_element("Value", value);
    xml.close_element();
  }
  HttpResponse response = xml.finish_response();
  add_version_header(context.backend, record->key, response);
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
