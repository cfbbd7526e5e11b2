#pragma once

// The steps that the Get, Put and Delete operations of every bucket setting share.

#include "s3/operations/operations.h"

namespace dodeca::s3 {

// Converts an error of Backend::set_bucket_configuration.
S3Failure convert_section_error(const Error& error, std::string_view bucket);

// An absent `document` deletes the section. The response has `http_status`.
OperationTask store_document(OperationContext& context, std::string_view section_name,
                             std::optional<Buffer> document, int http_status);

// Returns the last committed value, or the error `missing_code`.
template <ConfigurationSection Section>
Task<S3Result<SectionCache::Pointer<Section>>> read_section(OperationContext& context,
                                                            S3ErrorCode missing_code) {
  const std::string& bucket = context.request.bucket;
  DODECA_CO_RETURN_IF_ERROR(co_await context.backend.refresh_map());
  Result<SectionCache::Pointer<Section>> value = context.backend.find_section<Section>(bucket);
  DODECA_CO_RETURN_IF_ERROR(value);
  if (*value) co_return std::move(*value);
  co_return add_elements(
      make_s3_error(missing_code, "bucket={} has no {} configuration", bucket, Section::kName),
      {{"BucketName", bucket}});
}

template <ConfigurationSection Section>
OperationTask store_section(OperationContext& context, typename Section::Value value,
                            int http_status) {
  Buffer document(serialize(value));
  if (document.size() > Section::kMaxSize) {
    co_return make_s3_error(kInvalidRequest, "the {} configuration has size={}, above max_size={}",
                            Section::kName, document.size(), Section::kMaxSize);
  }
  co_return co_await store_document(context, Section::kName, std::move(document), http_status);
}

template <ConfigurationSection Section>
OperationTask delete_section(OperationContext& context) {
  return store_document(context, Section::kName, std::nullopt, 204);
}

}  // namespace dodeca::s3
