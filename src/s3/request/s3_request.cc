#include "s3/request/s3_request.h"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>

#include "record/index_name.h"
#include "s3/request/addressing.h"

namespace dodeca::s3 {
namespace {

constexpr std::size_t kMaxParameterCount = 256;

std::optional<std::string_view> find_value(const std::vector<QueryParameter>& parameters,
                                           std::string_view name) {
  const auto parameter = std::ranges::find(parameters, name, &QueryParameter::name);
  if (parameter == parameters.end()) return std::nullopt;
  return parameter->value;
}

// The URL also repeats the signed Content-Type and Content-MD5, which the headers must match.
QuerySignatureV2 extract_query_signature_v2(std::vector<QueryParameter>& parameters) {
  const auto extract_value = [&](std::string_view name) {
    std::string value(find_value(parameters, name).value_or(""));
    std::erase_if(parameters, [&](const QueryParameter& entry) { return entry.name == name; });
    return value;
  };
  extract_value("content-type");
  extract_value("content-md5");
  return {extract_value("AWSAccessKeyId"), extract_value("Expires"), extract_value("Signature")};
}

// The JavaScript SDK puts the CRC32 of an empty body into each presigned PUT URL by default.
void remove_placeholder_checksum(std::vector<QueryParameter>& query_headers) {
  const QueryParameter checksum{"x-amz-checksum-crc32", "AAAAAA=="};
  const QueryParameter algorithm{"x-amz-sdk-checksum-algorithm", "CRC32"};
  if (std::ranges::count(query_headers, checksum) > 0 && std::erase(query_headers, algorithm) > 0) {
    std::erase(query_headers, checksum);
  }
}

}  // namespace

S3Status validate_key(std::string_view key) {
  if (key.size() > kMaxKeySize) {
    return add_elements(
        make_s3_error(kKeyTooLong, "key size={} exceeds max_size={}", key.size(), kMaxKeySize),
        {{"Size", key.size()}, {"MaxSizeAllowed", kMaxKeySize}});
  }
  if (key.find('\0') != key.npos || !count_code_points(key)) {
    return add_elements(make_s3_error(kInvalidUri, "key={} must be UTF-8 without NUL", key),
                        {{"URI", key}});
  }
  return {};
}

S3Status validate_version_id(std::string_view version_id) {
  if (parse_version_id(version_id)) return {};
  return make_argument_error("versionId", version_id, "is not a valid version id");
}

S3Result<Resource> parse_resource(std::string_view target) {
  const std::string_view encoded_path = take_token(target, '?');
  std::optional<std::string> path = decode_uri_path(encoded_path);
  std::optional<std::vector<QueryParameter>> parameters = parse_query(target);
  if (!path || !parameters) {
    return add_elements(make_s3_error(kInvalidUri, "the URI has a malformed percent-encoding"),
                        {{"URI", encoded_path}});
  }
  if (parameters->size() > kMaxParameterCount) {
    return make_s3_error(kInvalidUri, "parameter_count={} exceeds max_count={}", parameters->size(),
                         kMaxParameterCount);
  }
  if (!path->starts_with('/') || path->starts_with("//")) {
    return add_elements(
        make_s3_error(kInvalidUri, "path={} must be /, /BUCKET or /BUCKET/KEY", *path),
        {{"URI", *path}});
  }
  Resource resource{.path = std::move(*path), .parameters = std::move(*parameters)};
  std::string_view segments = std::string_view(resource.path).substr(1);
  resource.bucket = take_token(segments, '/');
  resource.key = segments;
  DODECA_RETURN_IF_ERROR(validate_key(resource.key));
  return resource;
}

std::optional<std::string_view> S3Request::find_parameter(std::string_view name) const {
  return find_value(parameters, name);
}

std::optional<std::string_view> S3Request::find_header(std::string_view name) const {
  const std::optional<std::string_view> value = http.find_header(name);
  return value ? value : find_value(query_headers, name);
}

std::vector<HttpHeader> S3Request::get_headers() const {
  std::vector<HttpHeader> headers = http.headers;
  for (const auto& [name, value] : query_headers) headers.push_back({name, value});
  return headers;
}

S3Result<std::uint64_t> parse_count_parameter(const S3Request& request, std::string_view name,
                                              std::uint64_t default_value) {
  const std::optional<std::string_view> text = request.find_parameter(name);
  if (!text) return default_value;
  if (const std::optional<std::uint64_t> count = parse_unsigned(*text)) return *count;
  return make_argument_error(name, *text, "must be a non-negative integer");
}

std::uint64_t get_stated_body_size(const HttpRequest& request) {
  const std::optional<std::string_view> text = request.find_header("x-amz-decoded-content-length");
  return text ? parse_unsigned(*text).value_or(0) : request.content_length.value_or(0);
}

S3Result<Resource> parse_copy_source(const S3Request& request) {
  std::string_view text = request.find_header("x-amz-copy-source").value_or("");
  if (!consume_prefix(text, "/")) consume_prefix(text, "%2F");
  // S3 decodes '+' as a space here, and callers that use a form encoder depend on that.
  S3Result<Resource> source =
      parse_resource("/" + boost::replace_all_copy(std::string(text), "+", "%20"));
  if (!source || source->key.empty()) {
    return make_argument_error("x-amz-copy-source", text, "must be a URL-encoded BUCKET/KEY");
  }
  for (const auto& [name, value] : source->parameters) {
    if (name != "versionId") {
      return make_argument_error("x-amz-copy-source", text,
                                 fmt::format("has unknown parameter={}", name));
    }
    DODECA_RETURN_IF_ERROR(validate_version_id(value));
  }
  return source;
}

S3Result<S3Request> parse_s3_request(const HttpRequest& http,
                                     std::span<const std::string> domains) {
  const S3Result<std::string> host_bucket =
      parse_host_bucket(http.find_header("host").value_or(""), domains);
  DODECA_RETURN_IF_ERROR(host_bucket);
  S3Result<Resource> resource =
      host_bucket->empty() || !http.target.starts_with('/')
          ? parse_resource(http.target)
          : parse_resource(fmt::format("/{}{}", *host_bucket, http.target));
  DODECA_RETURN_IF_ERROR(resource);
  S3Request request{std::move(*resource), http};
  if (!host_bucket->empty()) request.uri_path_offset = 1 + host_bucket->size();
  if (request.find_parameter("AWSAccessKeyId")) {
    request.query_signature_v2 = extract_query_signature_v2(request.parameters);
  }
  // MinIO's extension repeats this parameter.
  if (request.key.empty() && request.find_parameter("events"))
    return make_s3_error(kNotImplemented, "listening for bucket events is not implemented");
  for (const auto& [name, value] : request.parameters) {
    if (request.find_parameter(name) != value) {
      return make_argument_error(name, value, "conflicts with another value of the parameter");
    }
    std::string header_name = convert_to_lowercase(name);
    if (!header_name.starts_with(kAmzPrefix)) continue;
    const std::optional<std::string_view> header_value = request.find_header(header_name);
    if (encode_uri_component(name) != name || !is_valid_header_value(value) ||
        header_value.value_or(value) != value) {
      return add_elements(
          make_s3_error(kInvalidArgument,
                        "parameter={} is not a valid header, or conflicts with one", name),
          {{"ArgumentName", name}});
    }
    if (!header_value) request.query_headers.push_back({std::move(header_name), value});
  }
  if (request.find_parameter("X-Amz-Algorithm")) remove_placeholder_checksum(request.query_headers);
  return request;
}

}  // namespace dodeca::s3
