#include "s3/routing/features.h"

#include <algorithm>
#include <array>
#include <cctype>

#include "s3/request/object_metadata.h"

namespace dodeca::s3 {
namespace {

// Each prefix covers a family, with the members that S3 adds later.
constexpr auto kFeatureHeaderPrefixes = std::to_array<std::string_view>(
    {"x-amz-expected-bucket-owner", "x-amz-s3session-token", "x-amz-server-side-encryption",
     "x-amz-source-expected-bucket-owner"});

constexpr auto kWriteFeatureHeaderPrefixes = std::to_array<std::string_view>(
    {"content-range", "if-match", "if-none-match", "if-unmodified-since", "x-amz-bucket-",
     "x-amz-grant-", "x-amz-if-", "x-amz-mfa", "x-amz-object-if-", "x-amz-object-lock-",
     "x-amz-rename-source", "x-amz-website-redirect-location", "x-amz-write-offset-bytes"});

// The subresources, and the parameters that select a part of an object or of its history.
constexpr auto kFeatureParameters = std::to_array<std::string_view>({"abac",
                                                                     "accelerate",
                                                                     "acl",
                                                                     "analytics",
                                                                     "annotation",
                                                                     "annotationName",
                                                                     "attributes",
                                                                     "cors",
                                                                     "delete",
                                                                     "encryption",
                                                                     "intelligent-tiering",
                                                                     "inventory",
                                                                     "legal-hold",
                                                                     "lifecycle",
                                                                     "location",
                                                                     "logging",
                                                                     "metadataAnnotationTable",
                                                                     "metadataConfiguration",
                                                                     "metadataInventoryTable",
                                                                     "metadataJournalTable",
                                                                     "metadataTable",
                                                                     "metrics",
                                                                     "notification",
                                                                     "object-lock",
                                                                     "ownershipControls",
                                                                     "partNumber",
                                                                     "policy",
                                                                     "policyStatus",
                                                                     "publicAccessBlock",
                                                                     "renameObject",
                                                                     "replication",
                                                                     "requestPayment",
                                                                     "restore",
                                                                     "retention",
                                                                     "select",
                                                                     "session",
                                                                     "tagging",
                                                                     "torrent",
                                                                     "uploadId",
                                                                     "uploads",
                                                                     "versionId",
                                                                     "versioning",
                                                                     "versions",
                                                                     "website"});

// The other x-amz-checksum-* headers state a value, which must not remain unverified.
constexpr auto kChecksumOptions = std::to_array<std::string_view>(
    {"x-amz-checksum-algorithm", "x-amz-checksum-mode", "x-amz-checksum-type"});

}  // namespace

bool is_feature_header(std::string_view method, std::string_view name, std::string_view value) {
  const auto is_prefix = [&](std::string_view prefix) { return name.starts_with(prefix); };
  if (std::ranges::any_of(kFeatureHeaderPrefixes, is_prefix)) return true;
  if (name == kAclHeader) return !is_private_acl(value);
  if (is_read_method(method)) return false;
  // s3fs-fuse repeats the copy source in CreateMultipartUpload.
  if (is_prefix("x-amz-copy-source")) return method == "PUT";
  if (is_prefix("x-amz-checksum-"))
    return method != "DELETE" && std::ranges::count(kChecksumOptions, name) == 0;
  return std::ranges::any_of(kWriteFeatureHeaderPrefixes, is_prefix);
}

bool is_feature_parameter(std::string_view name) {
  return std::ranges::count(kFeatureParameters, name) > 0;
}

bool has_subresource_form(const QueryParameter& parameter) {
  const std::string& name = parameter.name;
  return parameter.value.empty() && !name.empty() &&
         std::isalpha(static_cast<unsigned char>(name[0])) != 0 &&
         !is_equal_ignoring_case(name.substr(0, 2), "x-");
}

}  // namespace dodeca::s3
