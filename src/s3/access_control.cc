#include "s3/access_control.h"

namespace dodeca::s3 {
namespace {

S3Status authorize_bucket(const std::string& bucket, const KeyScope& scope) {
  if (scope.contains_bucket(bucket)) return {};
  return make_s3_error(kAccessDenied, "the access key has no access to bucket={}", bucket);
}

}  // namespace

S3Status authorize_request(const S3Request& request, const KeyScope& scope) {
  const std::string_view method = request.http.method;
  if (scope.is_read_only && method != "GET" && method != "HEAD") {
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

}  // namespace dodeca::s3
