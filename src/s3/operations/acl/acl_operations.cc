#include "s3/operations/acl/acl_operations.h"

#include "s3/authorization/authorizer.h"
#include "s3/operations/policy/policy_operations.h"
#include "s3/operations/section_operations.h"
#include "s3/operations/versioning/version_access.h"

namespace dodeca::s3 {
namespace {

constexpr std::string_view kRootName = "AccessControlPolicy";

// A canned ACL that lets a group read.
struct GroupAcl {
  std::string_view name;
  std::string_view group_uri;
};

constexpr auto kGroupAcls = std::to_array<GroupAcl>({
    {kPublicReadAcl, "http://acs.amazonaws.com/groups/global/AllUsers"},
    {kAuthenticatedReadAcl, "http://acs.amazonaws.com/groups/global/AuthenticatedUsers"},
});

S3Failure make_unsupported_acl_error() {
  return add_elements(make_s3_error(kNotImplemented,
                                    "the ACL must be private, {} or {}; use a bucket policy for "
                                    "any other grant",
                                    kPublicReadAcl, kAuthenticatedReadAcl),
                      {{"Header", kAclHeader}});
}

void open_grant(XmlWriter& xml, std::string_view grantee_type) {
  xml.open_element("Grant");
  xml.open_element("Grantee",
                   fmt::format(R"(xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" )"
                               R"(xsi:type="{}")",
                               grantee_type));
}

void close_grant(XmlWriter& xml, std::string_view permission) {
  xml.close_element();
  xml.add_element("Permission", permission);
  xml.close_element();
}

HttpResponse make_acl_response(std::string_view acl) {
  XmlWriter xml(kRootName);
  add_owner_element(xml);
  xml.open_element("AccessControlList");
  for (const auto& [name, group_uri] : kGroupAcls) {
    if (name != acl) continue;
    open_grant(xml, "Group");
    xml.add_element("URI", group_uri);
    close_grant(xml, "READ");
  }
  open_grant(xml, "CanonicalUser");
  xml.add_element("ID", kOwnerId);
  xml.add_element("DisplayName", kOwnerId);
  close_grant(xml, "FULL_CONTROL");
  return xml.finish_response();
}

const XmlElement& get_child(const XmlElement& parent, std::string_view name) {
  static const XmlElement kMissingElement;
  const auto child = std::ranges::find(parent.children, name, &XmlElement::name);
  return child == parent.children.end() ? kMissingElement : *child;
}

// Returns the canned ACL that has these grants. The owner always has full control.
S3Result<std::string> convert_grants(const XmlElement& root) {
  std::string acl = "private";
  bool has_owner_grant = false;
  bool has_full_control = false;
  for (const XmlElement& grant : get_child(root, "AccessControlList").children) {
    const XmlElement& grantee = get_child(grant, "Grantee");
    if (get_child(grantee, "ID").text == kOwnerId) {
      has_owner_grant = true;
      has_full_control |= get_child(grant, "Permission").text == "FULL_CONTROL";
      continue;
    }
    const auto* const group =
        std::ranges::find(kGroupAcls, get_child(grantee, "URI").text, &GroupAcl::group_uri);
    if (group == kGroupAcls.end() || get_child(grant, "Permission").text != "READ")
      return make_unsupported_acl_error();
    if (acl != kPublicReadAcl) acl = group->name;
  }
  if (has_owner_grant && !has_full_control) return make_unsupported_acl_error();
  return acl;
}

// S3Service has admitted an ACL in the header.
Task<S3Result<std::string>> read_acl(OperationContext& context) {
  const auto root = co_await context.read_xml_body(kRootName);
  DODECA_CO_RETURN_IF_ERROR(root);
  const std::optional<std::string_view> header = context.request.find_header(kAclHeader);
  if (header.has_value() == root->has_value()) {
    co_return make_s3_error(kInvalidRequest, "the request must have either {} or an {}", kAclHeader,
                            kRootName);
  }
  if (header) co_return convert_to_lowercase(*header);
  S3Result<std::string> acl = convert_grants(**root);
  DODECA_CO_RETURN_IF_ERROR(acl);
  DODECA_CO_RETURN_IF_ERROR(context.access.set_request_acl(*acl));
  DODECA_CO_RETURN_IF_ERROR(co_await admit_acl(context, *acl));
  co_return acl;
}

}  // namespace

Task<S3Status> admit_acl(OperationContext& context, std::string_view acl) {
  if (is_private_acl(acl)) co_return {};
  const std::string& bucket = context.request.bucket;
  const S3Result<PublicAccessBlock> block = find_public_access_block(context);
  DODECA_CO_RETURN_IF_ERROR(block);
  if (block->blocks_public_acls) {
    co_return make_s3_error(kAccessDenied, "acl={} is public, and bucket={} has BlockPublicAcls",
                            acl, bucket);
  }
  if (std::ranges::count(kGroupAcls, convert_to_lowercase(acl), &GroupAcl::name) == 0)
    co_return make_unsupported_acl_error();
  const auto has_object_acls = context.backend.find_section<ObjectAclsSection>(bucket);
  DODECA_CO_RETURN_IF_ERROR(has_object_acls);
  if (*has_object_acls || context.request.key.empty()) co_return {};
  // It can undo no other change, so it needs none of the checks of store_document.
  const Status status = co_await context.backend.set_bucket_configuration(
      {bucket, context.bucket_id, std::string(ObjectAclsSection::kName), Buffer(serialize(true))},
      context.get_origin(), /*requester=*/nullptr);
  if (!status) co_return convert_section_error(status.error(), bucket);
  co_return {};
}

Task<S3Status> apply_new_bucket_acl(OperationContext& context, bool is_existing) {
  const std::string& bucket = context.request.bucket;
  const std::string acl =
      convert_to_lowercase(context.request.find_header(kAclHeader).value_or("private"));
  if (is_private_acl(acl) || is_existing) co_return {};
  const S3Result<BucketId> bucket_id = co_await find_bucket(context.backend, bucket);
  DODECA_CO_RETURN_IF_ERROR(bucket_id);
  context.bucket_id = *bucket_id;
  DODECA_CO_RETURN_IF_ERROR(co_await store_section<AclSection>(context, acl, 200));
  co_return {};
}

OperationTask get_bucket_acl(OperationContext& context) {
  DODECA_CO_RETURN_IF_ERROR(co_await context.backend.refresh_map());
  const auto acl = context.backend.find_section<AclSection>(context.request.bucket);
  DODECA_CO_RETURN_IF_ERROR(acl);
  co_return make_acl_response(*acl ? **acl : "private");
}

OperationTask put_bucket_acl(OperationContext& context) {
  const S3Result<std::string> acl = co_await read_acl(context);
  DODECA_CO_RETURN_IF_ERROR(acl);
  if (!is_private_acl(*acl)) co_return co_await store_section<AclSection>(context, *acl, 200);
  co_return co_await store_document(context, AclSection::kName, std::nullopt, 200);
}

OperationTask get_object_acl(OperationContext& context) {
  const S3Result<WriteRecord> record = co_await read_record(context);
  DODECA_CO_RETURN_IF_ERROR(record);
  co_return make_acl_response(get_acl(record->version->attributes.metadata));
}

OperationTask put_object_acl(OperationContext& context) {
  const S3Result<std::string> acl = co_await read_acl(context);
  DODECA_CO_RETURN_IF_ERROR(acl);
  const auto update = [&](ObjectAttributes& attributes) {
    set_acl(*acl, attributes.metadata);
    return true;
  };
  DODECA_CO_RETURN_IF_ERROR(co_await revise_object(context, update, RevisionKind::kMetadata));
  co_return HttpResponse(200);
}

}  // namespace dodeca::s3
