#include "s3/authorization/access_control.h"

#include "s3/authentication/signature_v2.h"

namespace dodeca::s3 {
namespace {

bool is_write(AccessLevel level) {
  return level == AccessLevel::kAppend || level == AccessLevel::kModify;
}

// Returns a parameter with which the holder of a URL of version 2 could select `route`.
std::optional<std::string_view> find_unsigned_selector(const Route& route) {
  // A URL without a prefix may have had one, so every listing counts.
  if (route.resource == ResourceKind::kKeyPrefix) return "prefix";
  for (std::string_view names = route.selector; !names.empty();) {
    const std::string_view name = take_token(names, '&');
    if (!name.starts_with(kAmzPrefix) && !is_signed_by_version2(name)) return name;
  }
  return std::nullopt;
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

S3Status check_key_scope(const KeyScope& scope, const AccessRequest& request) {
  const auto& [action_name, level] = request.action;
  if (scope.is_read_only && is_write(level)) {
    return make_s3_error(kAccessDenied, "the access key is read-only, which excludes action={}",
                         action_name);
  }
  if (request.bucket.empty()) return {};  // ListBuckets filters.
  if (!scope.contains_bucket(request.bucket)) {
    return make_s3_error(kAccessDenied, "the access key has no access to bucket={}",
                         request.bucket);
  }
  if (scope.is_append_only && level != AccessLevel::kRead && level != AccessLevel::kAppend) {
    return make_s3_error(kAccessDenied, "the access key is append-only, which excludes action={}",
                         action_name);
  }
  if (scope.prefix.empty() || request.is_preliminary) return {};
  if (request.key && !request.key->starts_with(scope.prefix)) {
    return make_s3_error(kAccessDenied,
                         "the access key is limited to prefix={}, which does not cover \"{}\"",
                         scope.prefix, *request.key);
  }
  if (!request.key && is_write(level)) {
    return make_s3_error(
        kAccessDenied,
        "the access key is limited to prefix={}, and action={} affects the whole bucket",
        scope.prefix, action_name);
  }
  return {};
}

S3Status validate_anonymous_request(const S3Request& request) {
  if (request.find_header("x-amz-content-sha256").value_or("").starts_with("STREAMING-AWS4"))
    return make_s3_error(kAccessDenied, "the request is not signed, but its chunks are");
  // A link could otherwise make a browser run any public object as a page of this site.
  for (const auto& [name, value] : request.parameters) {
    if (name.starts_with("response-"))
      return make_s3_error(kInvalidRequest, "parameter={} requires a signed request", name);
  }
  return {};
}

S3Status authorize_presigned_request(const S3Request& request, const Route& route) {
  if (!request.is_presigned()) return {};
  if (const auto name = find_unsigned_selector(route); name && request.query_signature_v2) {
    return make_s3_error(
        kAccessDenied,
        "Signature Version 2 does not sign the {} of operation={}; presign it with "
        "Signature Version 4, in boto3 with Config(signature_version='s3v4')",
        *name, route.name);
  }
  if (route.resource == ResourceKind::kKeysInBody && !is_body_signed(request)) {
    return make_s3_error(
        kAccessDenied, "a presigned {} must sign Content-MD5, because its body selects the objects",
        route.name);
  }
  return {};
}

}  // namespace dodeca::s3
