#include "s3/s3_request.h"

#include <algorithm>

namespace dodeca::s3 {
namespace {

constexpr std::size_t kMaxParameterCount = 256;

std::optional<std::string_view> find_value(const std::vector<QueryParameter>& parameters,
                                           std::string_view name) {
  const auto parameter = std::ranges::find(parameters, name, &QueryParameter::name);
  if (parameter == parameters.end()) return std::nullopt;
  return parameter->value;
}

}  // namespace

S3Status validate_key(std::string_view key) {
  if (key.size() > kMaxKeySize) {
    return make_s3_error(kKeyTooLong, "key size={} exceeds max_size={}", key.size(), kMaxKeySize);
  }
  if (key.find('\0') != key.npos || !count_code_points(key)) {
    return make_s3_error(kInvalidUri, "key={} must be UTF-8 without NUL", key);
  }
  return {};
}

S3Status validate_version_id(std::string_view version_id) {
  if (version_id == "null") return {};
  return make_s3_error(kNotImplemented, "versioning is not implemented: version id={} must be null",
                       version_id);
}

S3Result<Resource> parse_resource(std::string_view target) {
  std::optional<std::string> path = decode_uri_path(take_token(target, '?'));
  std::optional<std::vector<QueryParameter>> parameters = parse_query(target);
  if (!path || !parameters) {
    return make_s3_error(kInvalidUri, "the URI has a malformed percent-encoding");
  }
  if (parameters->size() > kMaxParameterCount) {
    return make_s3_error(kInvalidUri, "parameter_count={} exceeds max_count={}", parameters->size(),
                         kMaxParameterCount);
  }
  if (!path->starts_with('/') || path->starts_with("//")) {
    return make_s3_error(kInvalidUri, "path={} must be /, /BUCKET or /BUCKET/KEY", *path);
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

S3Result<S3Request> parse_s3_request(const HttpRequest& http) {
  S3Result<Resource> resource = parse_resource(http.target);
  DODECA_RETURN_IF_ERROR(resource);
  S3Request request{std::move(*resource), http};
  for (const auto& [name, value] : request.parameters) {
    if (request.find_parameter(name) != value) {
      return make_s3_error(kInvalidArgument, "parameter={} has conflicting values", name);
    }
    std::string header_name = convert_to_lowercase(name);
    if (!header_name.starts_with(kAmzPrefix)) continue;
    const std::optional<std::string_view> header_value = request.find_header(header_name);
    if (encode_uri_component(name) != name || !is_valid_header_value(value) ||
        header_value.value_or(value) != value) {
      return make_s3_error(kInvalidArgument,
                           "parameter={} is not a valid header, or conflicts with one", name);
    }
    if (!header_value) request.query_headers.push_back({std::move(header_name), value});
  }
  return request;
}

}  // namespace dodeca::s3
