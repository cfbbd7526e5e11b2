#include "s3/routing/routes.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "s3/routing/features.h"

namespace dodeca::s3 {
namespace {

using Names = std::vector<std::string_view>;

Names join_names(std::initializer_list<Names> lists) {
  Names names;
  for (const Names& list : lists) names.insert(names.end(), list.begin(), list.end());
  return names;
}

// The first matching route applies, so one with a selector precedes the one without.
std::vector<Route> make_routes() {
  using enum TargetKind;
  Names checksums;
  for (const ChecksumAlgorithm& algorithm : get_checksum_algorithms()) {
    checksums.push_back(algorithm.header_name);
  }
  const Names payload = join_names({checksums,
                                    {"x-amz-checksum-algorithm", "x-amz-decoded-content-length",
                                     "x-amz-sdk-checksum-algorithm", "x-amz-trailer"}});
  const Names new_bucket =
      join_names({payload,
                  {"x-amz-bucket-namespace=global", "x-amz-bucket-object-lock-enabled=false",
                   "x-amz-object-ownership=BucketOwnerEnforced"}});
  const Names new_object = {"x-amz-storage-class=STANDARD", "x-amz-tagging"};
  const Names write_conditions = {"if-match", "if-none-match=*"};
  const Names copy_conditions = {
      "x-amz-copy-source-if-match", "x-amz-copy-source-if-modified-since",
      "x-amz-copy-source-if-none-match", "x-amz-copy-source-if-unmodified-since"};
  // No object has annotations or is archived, so these select nothing.
  const Names annotations = {"x-amz-object-annotation-directive=COPY",
                             "x-amz-object-annotation-directive=EXCLUDE"};
  const Names list_headers = {"x-amz-optional-object-attributes=RestoreStatus"};
  const Names copy = join_names({new_object,
                                 write_conditions,
                                 copy_conditions,
                                 annotations,
                                 {"x-amz-checksum-algorithm", "x-amz-copy-source",
                                  "x-amz-metadata-directive", "x-amz-tagging-directive"}});
  const Names new_upload =
      join_names({new_object, {"x-amz-checksum-algorithm", "x-amz-checksum-type"}});
  const Names completion =
      join_names({checksums,
                  write_conditions,
                  {"x-amz-checksum-type", "x-amz-decoded-content-length", "x-amz-mp-object-size"}});
  const Names read = {
      "if-match", "if-modified-since",          "if-none-match", "if-range", "if-unmodified-since",
      "range",    "x-amz-checksum-mode=ENABLED"};
  // Without object lock there is no retention to bypass.
  const Names deletion = {"x-amz-bypass-governance-retention"};
  const Names read_parameters = {"partNumber",
                                 "response-cache-control",
                                 "response-content-disposition",
                                 "response-content-encoding",
                                 "response-content-language",
                                 "response-content-type",
                                 "response-expires",
                                 "versionId"};
  const Names list = {"delimiter", "encoding-type", "max-keys", "prefix"};

  return {
      {"GetObjectTagging", "GET", kObject, "tagging", get_object_tagging, {"versionId"}},
      {"PutObjectTagging", "PUT", kObject, "tagging", put_object_tagging, {"versionId"}, payload},
      {"DeleteObjectTagging", "DELETE", kObject, "tagging", delete_object_tagging, {"versionId"}},
      {"ListParts", "GET", kObject, "uploadId", list_parts, {"max-parts", "part-number-marker"}},
      {"GetObject", "GET", kObject, "", get_object, read_parameters, read},
      {"HeadObject", "HEAD", kObject, "", head_object, read_parameters, read},
      {"CreateMultipartUpload",
       "POST",
       kObject,
       "uploads",
       create_multipart_upload,
       {},
       new_upload},
      {"CompleteMultipartUpload",
       "POST",
       kObject,
       "uploadId",
       complete_multipart_upload,
       {},
       completion},
      {"UploadPartCopy",
       "PUT",
       kObject,
       "uploadId&x-amz-copy-source",
       upload_part_copy,
       {"partNumber", "uploadId"},
       join_names({copy_conditions, {"x-amz-copy-source", "x-amz-copy-source-range"}})},
      {"UploadPart", "PUT", kObject, "uploadId", upload_part, {"partNumber"}, payload},
      {"AbortMultipartUpload", "DELETE", kObject, "uploadId", abort_multipart_upload},
      {"CopyObject", "PUT", kObject, "x-amz-copy-source", copy_object, {}, copy},
      {"PutObject",
       "PUT",
       kObject,
       "",
       put_object,
       {},
       join_names({new_object, payload, write_conditions})},
      {"DeleteObject",
       "DELETE",
       kObject,
       "",
       delete_object,
       {"versionId"},
       join_names({deletion, {"if-match"}})},
      {"GetBucketCors", "GET", kBucket, "cors", get_bucket_cors},
      {"PutBucketCors", "PUT", kBucket, "cors", put_bucket_cors, {}, payload},
      {"DeleteBucketCors", "DELETE", kBucket, "cors", delete_bucket_cors},
      {"GetBucketLocation", "GET", kBucket, "location", get_bucket_location},
      {"GetBucketVersioning", "GET", kBucket, "versioning", get_bucket_versioning},
      {"ListMultipartUploads",
       "GET",
       kBucket,
       "uploads",
       list_multipart_uploads,
       {"delimiter", "encoding-type", "key-marker", "max-uploads", "prefix", "upload-id-marker"}},
      {"ListObjectVersions", "GET", kBucket, "versions", list_object_versions,
       join_names({list, {"key-marker", "version-id-marker"}}), list_headers},
      {"ListObjectsV2", "GET", kBucket, "list-type", list_objects_v2,
       join_names({list, {"continuation-token", "fetch-owner", "start-after"}}), list_headers},
      {"ListObjects", "GET", kBucket, "", list_objects_v1, join_names({list, {"marker"}}),
       list_headers},
      {"DeleteBucket", "DELETE", kBucket, "", delete_bucket},
      {"HeadBucket", "HEAD", kBucket, "", head_bucket},
      {"DeleteObjects",
       "POST",
       kBucket,
       "delete",
       delete_objects,
       {},
       join_names({deletion, payload})},
      {"CreateBucket", "PUT", kNewBucket, "", create_bucket, {}, new_bucket},
      {"ListBuckets",
       "GET",
       kService,
       "",
       list_buckets,
       {"bucket-region", "continuation-token", "max-buckets", "prefix"}},
  };
}

const std::vector<Route>& get_routes() {
  static const std::vector<Route> kRoutes = make_routes();
  return kRoutes;
}

bool matches_target(TargetKind target, const S3Request& request) {
  if (request.bucket.empty()) return target == TargetKind::kService;
  if (!request.key.empty()) return target == TargetKind::kObject;
  return target == TargetKind::kBucket || target == TargetKind::kNewBucket;
}

bool matches_selector(std::string_view selector, const S3Request& request) {
  while (!selector.empty()) {
    const std::string_view name = take_token(selector, '&');
    if (!(name.starts_with(kAmzPrefix) ? request.find_header(name) : request.find_parameter(name)))
      return false;
  }
  return true;
}

bool is_header_allowed(const Route& route, std::string_view name, std::string_view value) {
  if (!name.starts_with(kAmzPrefix) && !name.starts_with("if-") && name != "content-range")
    return true;
  if (name == "x-amz-date" || name == "x-amz-content-sha256") return true;
  bool is_value_restricted = false;
  for (std::string_view pattern : route.headers) {
    if (take_token(pattern, '=') != name) continue;
    if (pattern.empty() || is_equal_ignoring_case(pattern, value)) return true;
    is_value_restricted = true;
  }
  return !is_value_restricted && !is_feature_header(route.method, name, value);
}

bool is_parameter_allowed(const Route& route, const QueryParameter& parameter) {
  const std::string& name = parameter.name;
  const auto is_listed = [&](const Route& other) {
    return std::ranges::count(other.parameters, name) > 0;
  };
  if (name == route.selector || is_listed(route)) return true;
  const bool reads_object = route.target == TargetKind::kObject && is_read_method(route.method);
  if (is_feature_parameter(name)) return false;
  return reads_object || !has_subresource_form(parameter) ||
         std::ranges::any_of(get_routes(), is_listed);
}

S3Status validate_features(const Route& route, const S3Request& request) {
  // A header value may be a secret, such as a customer encryption key, so messages omit it.
  const auto make_header_error = [](std::string_view name) {
    return add_elements(
        make_s3_error(kNotImplemented,
                      "header={} or its value is not implemented for this operation", name),
        {{"Header", name}});
  };
  for (const auto& [name, value] : request.http.headers) {
    if (!is_header_allowed(route, name, value)) return make_header_error(name);
  }
  for (const auto& [name, value] : request.query_headers) {
    if (!is_header_allowed(route, name, value)) return make_header_error(name);
  }
  for (const QueryParameter& parameter : request.parameters) {
    const auto& [name, value] = parameter;
    if (!is_parameter_allowed(route, parameter)) {
      return make_s3_error(kNotImplemented, "parameter={} is not implemented for method={}", name,
                           route.method);
    }
    if (name == "versionId") DODECA_RETURN_IF_ERROR(validate_version_id(value));
  }
  return {};
}

S3Failure make_method_error(const std::vector<Route>& routes, const S3Request& request) {
  std::set<std::string_view> methods;
  for (const Route& route : routes) {
    if (matches_target(route.target, request)) methods.insert(route.method);
  }
  S3Failure failure =
      add_elements(make_s3_error(kMethodNotAllowed, "method={} is not allowed for path={}",
                                 request.http.method, request.path),
                   {{"Method", request.http.method},
                    {"ResourceType", request.bucket.empty() ? "SERVICE"
                                     : request.key.empty()  ? "BUCKET"
                                                            : "OBJECT"}});
  failure.value().headers = {{"Allow", fmt::to_string(fmt::join(methods, ", "))}};
  return failure;
}

}  // namespace

S3Result<const Route*> find_route(const S3Request& request) {
  const std::vector<Route>& routes = get_routes();
  const std::string_view method = request.http.method;
  for (const Route& route : routes) {
    if (route.method == method && matches_target(route.target, request) &&
        matches_selector(route.selector, request)) {
      DODECA_RETURN_IF_ERROR(validate_features(route, request));
      return &route;
    }
  }
  if (request.bucket.empty() || std::ranges::count(routes, method, &Route::method) == 0) {
    return make_method_error(routes, request);
  }
  return make_s3_error(kNotImplemented, "this {} operation on path={} is not implemented", method,
                       request.path);
}

}  // namespace dodeca::s3
