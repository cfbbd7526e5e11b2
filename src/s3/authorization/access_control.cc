#include "s3/authorization/access_control.h"

namespace dodeca::s3 {
namespace {

S3Status authorize_bucket(const std::string& bucket, const KeyScope& scope) {
  if (scope.contains_bucket(bucket)) return {};
  return make_s3_error(kAccessDenied, "the access key has no access to bucket={}", bucket);
}

bool is_listing(const Route& route) { return std::ranges::count(route.parameters, "prefix") > 0; }

// WriteConditions keeps the writes among these from replacing an object. The id of another key's
// upload would allow to replace its parts.
bool is_additive(const Route& route) {
  if (is_read_method(route.method)) return route.operation != list_multipart_uploads;
  const std::array operations = {put_object,   copy_object,      create_multipart_upload,
                                 upload_part,  upload_part_copy, complete_multipart_upload,
                                 create_bucket};
  return std::ranges::count(operations, route.operation) > 0;
}

// A checksum does not count: the holder can construct another body with the same CRC.
bool is_body_signed(const S3Request& request) {
  constexpr std::size_t kSha256HexSize = 64;
  if (request.query_signature_v2) return request.http.find_header("content-md5").has_value();
  for (std::string_view names = request.find_parameter("X-Amz-SignedHeaders").value_or("");
       !names.empty();) {
    if (take_token(names, ';') == "content-md5") return true;
  }
  return request.find_parameter("X-Amz-Content-Sha256").value_or("").size() == kSha256HexSize;
}

}  // namespace

S3Status authorize_request(const S3Request& request, const KeyScope& scope) {
  const std::string_view method = request.http.method;
  if (scope.is_read_only && !is_read_method(method)) {
    return make_s3_error(kAccessDenied, "the access key is read-only, and method={} writes",
                         method);
  }
  if (scope.buckets.empty() || request.bucket.empty()) return {};  // ListBuckets filters.
  DODECA_RETURN_IF_ERROR(authorize_bucket(request.bucket, scope));
  if (!request.find_header("x-amz-copy-source")) return {};
  const S3Result<Resource> source = parse_copy_source(request);
  DODECA_RETURN_IF_ERROR(source);
  return authorize_bucket(source->bucket, scope);
}

S3Status authorize_key(std::string_view key, const KeyScope& scope) {
  if (key.starts_with(scope.prefix)) return {};
  return make_s3_error(kAccessDenied,
                       "the access key is limited to prefix={}, which does not cover \"{}\"",
                       scope.prefix, key);
}

S3Status authorize_operation(const S3Request& request, const Route& route, const KeyScope& scope) {
  if (scope.is_append_only && !is_additive(route)) {
    return make_s3_error(kAccessDenied,
                         "the access key is append-only, which excludes operation={}", route.name);
  }
  if (scope.prefix.empty()) return {};
  if (route.target == TargetKind::kObject) {
    DODECA_RETURN_IF_ERROR(authorize_key(request.key, scope));
    if (route.method != "PUT" || !request.find_header("x-amz-copy-source")) return {};
    const S3Result<Resource> source = parse_copy_source(request);
    DODECA_RETURN_IF_ERROR(source);
    return authorize_key(source->key, scope);
  }
  if (route.target != TargetKind::kBucket || route.operation == delete_objects) return {};
  if (is_listing(route)) return authorize_key(request.find_parameter("prefix").value_or(""), scope);
  if (is_read_method(route.method)) return {};
  return make_s3_error(
      kAccessDenied,
      "the access key is limited to prefix={}, and operation={} affects the whole bucket",
      scope.prefix, route.name);
}

S3Status authorize_presigned_request(const S3Request& request, const Route& route) {
  if (!request.is_presigned()) return {};
  // A URL without a prefix may have had one, so every listing is refused.
  if (request.query_signature_v2 && is_listing(route)) {
    return make_s3_error(
        kAccessDenied,
        "Signature Version 2 does not sign the prefix of operation={}; presign it with "
        "Signature Version 4, in boto3 with Config(signature_version='s3v4')",
        route.name);
  }
  if (route.operation == delete_objects && !is_body_signed(request)) {
    return make_s3_error(
        kAccessDenied,
        "a presigned DeleteObjects must sign Content-MD5, because its body selects the objects");
  }
  return {};
}

}  // namespace dodeca::s3
