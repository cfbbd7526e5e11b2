#include "s3/operations/policy/policy_operations.h"

#include "s3/operations/section_operations.h"

namespace dodeca::s3 {
namespace {

constexpr S3ErrorCode kMalformedPolicy{400, "MalformedPolicy"};
constexpr S3ErrorCode kNoSuchBucketPolicy{404, "NoSuchBucketPolicy"};
constexpr S3ErrorCode kNoSuchPublicAccessBlock{404, "NoSuchPublicAccessBlockConfiguration"};
constexpr std::string_view kBlockRootName = "PublicAccessBlockConfiguration";

using BlockField = std::pair<std::string_view, bool PublicAccessBlock::*>;
constexpr auto kBlockFields = std::to_array<BlockField>({
    {"BlockPublicAcls", &PublicAccessBlock::blocks_public_acls},
    {"IgnorePublicAcls", &PublicAccessBlock::ignores_public_acls},
    {"BlockPublicPolicy", &PublicAccessBlock::blocks_public_policy},
    {"RestrictPublicBuckets", &PublicAccessBlock::restricts_public_buckets},
});

S3Result<PublicAccessBlock> parse_block(const XmlElement& root) {
  PublicAccessBlock block;
  for (const XmlElement& element : root.children) {
    const auto* const field = std::ranges::find(kBlockFields, element.name, &BlockField::first);
    const std::string value = convert_to_lowercase(trim_whitespace(element.text));
    if (field == kBlockFields.end() || (value != "true" && value != "false")) {
      return make_s3_error(kMalformedXml, "element={} must be a setting that is true or false",
                           element.name);
    }
    block.*field->second |= value == "true";
  }
  return block;
}

}  // namespace

S3Result<PublicAccessBlock> find_public_access_block(OperationContext& context) {
  const auto block = context.backend.find_section<PublicAccessBlockSection>(context.request.bucket);
  DODECA_RETURN_IF_ERROR(block);
  return *block ? **block : PublicAccessBlock();
}

OperationTask get_bucket_policy(OperationContext& context) {
  const auto policy = co_await read_section<PolicySection>(context, kNoSuchBucketPolicy);
  DODECA_CO_RETURN_IF_ERROR(policy);
  HttpResponse response;
  response.add_header("Content-Type", "application/json");
  response.content_length = (*policy)->text.size();
  response.body.push_back(Buffer::copy_from((*policy)->text));
  co_return response;
}

OperationTask put_bucket_policy(OperationContext& context) {
  const S3Result<std::string> body = co_await context.read_body(kMaxPolicySize);
  DODECA_CO_RETURN_IF_ERROR(body);
  const std::string_view text = remove_byte_order_mark(*body);
  const std::string& bucket = context.request.bucket;
  const Result<Policy> policy = parse_policy(text, PolicyKind::kBucket, bucket);
  if (!policy) co_return S3Failure(S3Error(kMalformedPolicy, policy.error().message));
  if (policy->is_public) {
    DODECA_CO_RETURN_IF_ERROR(co_await context.backend.refresh_map());
    const S3Result<PublicAccessBlock> block = find_public_access_block(context);
    DODECA_CO_RETURN_IF_ERROR(block);
    if (block->blocks_public_policy) {
      co_return make_s3_error(kAccessDenied,
                              "the policy is public, and bucket={} has BlockPublicPolicy", bucket);
    }
  }
  co_return co_await store_document(context, PolicySection::kName, Buffer::copy_from(text), 204);
}

OperationTask delete_bucket_policy(OperationContext& context) {
  return delete_section<PolicySection>(context);
}

OperationTask get_bucket_policy_status(OperationContext& context) {
  DODECA_CO_RETURN_IF_ERROR(co_await context.backend.refresh_map());
  const auto policy = context.backend.find_section<PolicySection>(context.request.bucket);
  DODECA_CO_RETURN_IF_ERROR(policy);
  const auto acl = context.backend.find_section<AclSection>(context.request.bucket);
  DODECA_CO_RETURN_IF_ERROR(acl);
  XmlWriter xml("PolicyStatus");
  xml.add_element("IsPublic", *acl || (*policy && (*policy)->policy.is_public) ? "true" : "false");
  co_return xml.finish_response();
}

OperationTask get_public_access_block(OperationContext& context) {
  const auto block =
      co_await read_section<PublicAccessBlockSection>(context, kNoSuchPublicAccessBlock);
  DODECA_CO_RETURN_IF_ERROR(block);
  XmlWriter xml(kBlockRootName);
  for (const auto& [name, field] : kBlockFields)
    xml.add_element(name, (**block).*field ? "true" : "false");
  co_return xml.finish_response();
}

OperationTask put_public_access_block(OperationContext& context) {
  const auto root = co_await context.read_xml_body(kBlockRootName);
  DODECA_CO_RETURN_IF_ERROR(root);
  if (!*root) co_return make_s3_error(kMalformedXml, "the body must have a {}", kBlockRootName);
  const S3Result<PublicAccessBlock> block = parse_block(**root);
  DODECA_CO_RETURN_IF_ERROR(block);
  co_return co_await store_section<PublicAccessBlockSection>(context, *block, 200);
}

OperationTask delete_public_access_block(OperationContext& context) {
  return delete_section<PublicAccessBlockSection>(context);
}

}  // namespace dodeca::s3
