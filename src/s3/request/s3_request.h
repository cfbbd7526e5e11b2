#pragma once

#include <span>

#include "http/text.h"
#include "s3/request/s3_error.h"

namespace dodeca::s3 {

inline constexpr std::size_t kMaxKeySize = 1024;
// S3 names this region with an empty location, and lets its owner create a bucket in it again.
inline constexpr std::string_view kDefaultRegion = "us-east-1";
inline constexpr std::string_view kAmzPrefix = "x-amz-";

// A path-style resource: "/", "/bucket" or "/bucket/key". Nothing is normalized.
struct Resource {
  std::string path;    // Decoded.
  std::string bucket;  // Empty for the service.
  std::string key;     // Empty for the service or a bucket.
  std::vector<QueryParameter> parameters;
};

// Parses a percent-encoded path with an optional query.
S3Result<Resource> parse_resource(std::string_view target);
S3Status validate_key(std::string_view key);
S3Status validate_version_id(std::string_view version_id);

inline bool is_read_method(std::string_view method) { return method == "GET" || method == "HEAD"; }

// The parameters of a presigned URL of Signature Version 2.
struct QuerySignatureV2 {
  std::string access_key_id;
  std::string expiry_time;
  std::string signature;
};

// A request with its target decoded. It refers to the HttpRequest.
struct S3Request : Resource {
  std::optional<std::string_view> find_parameter(std::string_view name) const;
  // Also finds query_headers.
  std::optional<std::string_view> find_header(std::string_view name) const;
  // Returns the HTTP headers and query_headers.
  std::vector<HttpHeader> get_headers() const;
  bool is_presigned() const { return query_signature_v2 || find_parameter("X-Amz-Algorithm"); }
  // Returns `path` without a bucket that the Host header names.
  std::string_view get_uri_path() const { return std::string_view(path).substr(uri_path_offset); }

  const HttpRequest& http;
  // The x-amz-* parameters, with lowercase names: a presigned URL carries headers in that form.
  // For a form upload, the fields that stand for headers.
  std::vector<QueryParameter> query_headers;
  std::size_t uri_path_offset = 0;
  std::optional<QuerySignatureV2> query_signature_v2;  // Removed from `parameters`.
};

// `domains` are the host names under which a subdomain is a bucket.
S3Result<S3Request> parse_s3_request(const HttpRequest& http,
                                     std::span<const std::string> domains = {});
// Returns the value of a non-negative integer parameter, or `default_value` if it is absent.
S3Result<std::uint64_t> parse_count_parameter(const S3Request& request, std::string_view name,
                                              std::uint64_t default_value);
// Returns the size of the decoded body, or 0 if the header does not state it.
std::uint64_t get_stated_body_size(const HttpRequest& request);
// Parses the x-amz-copy-source header.
S3Result<Resource> parse_copy_source(const S3Request& request);

}  // namespace dodeca::s3
