#include "s3/operations/form/form_upload.h"

#include <boost/algorithm/string/replace.hpp>

#include "s3/request/object_metadata.h"
#include "s3/routing/features.h"

namespace dodeca::s3 {
namespace {

constexpr std::size_t kMaxBoundarySize = 70;  // RFC 2046.

std::string_view get_content_type(const S3Request& request) {
  return request.http.find_header("content-type").value_or("");
}

// As headers, these would select another operation or another encoding of the body.
bool is_transport_header(std::string_view name) {
  return name.starts_with("x-amz-copy-source") || name == "x-amz-content-sha256" ||
         name == "x-amz-decoded-content-length" || name == "x-amz-trailer";
}

// For input that the equivalent PutObject would not receive.
S3Status validate_ignored_header(std::string_view name, std::string_view value) {
  if (!is_feature_header("PUT", name, value)) return {};
  return add_elements(
      make_s3_error(kNotImplemented, "header={} is not implemented for a form upload", name),
      {{"Header", name}});
}

}  // namespace

bool is_form_upload(const S3Request& request) {
  if (request.http.method != "POST" || request.bucket.empty() || !request.key.empty() ||
      request.find_parameter("delete")) {
    return false;
  }
  std::string_view content_type = get_content_type(request);
  return is_equal_ignoring_case(trim_whitespace(take_token(content_type, ';')),
                                "multipart/form-data");
}

FormUpload::FormUpload(const S3Request& request, HttpExchange& exchange)
    : request_(request),
      exchange_(exchange),
      boundary_(find_header_parameter(get_content_type(request), "boundary").value_or("")),
      decoder_(boundary_) {}

Task<S3Status> FormUpload::read_fields() {
  if (boundary_.empty() || boundary_.size() > kMaxBoundarySize) {
    co_return make_s3_error(kMalformedPostRequest,
                            "Content-Type must have a boundary of 1 to {} characters",
                            kMaxBoundarySize);
  }
  while (!decoder_.has_all_fields()) {
    const HttpResult<Buffer> input = co_await exchange_.read_next();
    DODECA_CO_RETURN_IF_ERROR(input);
    if (input->empty())
      co_return make_s3_error(kMalformedPostRequest, "the form ends before its field file");
    S3Result<Buffer> bytes = decoder_.decode(input->get_view());
    DODECA_CO_RETURN_IF_ERROR(bytes);
    file_bytes_ = std::move(*bytes);
  }
  co_return {};
}

S3Result<Authorization> FormUpload::parse_authorization(std::string_view region) const {
  const bool is_version_2 = !get_field("awsaccesskeyid").empty();
  if (!is_version_2 && get_field("x-amz-credential").empty()) {
    return make_s3_error(
        kAccessDenied,
        "the form is not signed: it needs X-Amz-Credential or AWSAccessKeyId before the file");
  }
  const std::string_view signature_name = is_version_2 ? "signature" : "x-amz-signature";
  for (const std::string_view name :
       {std::string_view("key"), std::string_view("policy"), signature_name}) {
    if (get_field(name).empty())
      return make_argument_error(name, "", "is required, and must precede the file in the form");
  }
  Authorization authorization{.is_presigned = true,
                              .access_key_id = get_field("awsaccesskeyid"),
                              .signature = get_field(signature_name)};
  if (is_version_2) return authorization;
  if (const std::string_view algorithm = get_field("x-amz-algorithm");
      algorithm != kSignatureAlgorithm) {
    return make_argument_error("X-Amz-Algorithm", algorithm,
                               fmt::format("must be {}", kSignatureAlgorithm));
  }
  authorization.timestamp = get_field("x-amz-date");
  if (!parse_amz_date(authorization.timestamp)) {
    return make_argument_error("X-Amz-Date", authorization.timestamp, "must be a timestamp");
  }
  authorization.scope = get_field("x-amz-credential");
  authorization.access_key_id = take_token(authorization.scope, '/');
  DODECA_RETURN_IF_ERROR(validate_scope(authorization, region, kInvalidArgument));
  return authorization;
}

S3Result<const S3Request*> FormUpload::convert_request(WallSeconds now) {
  FormFields fields = decoder_.get_fields();
  std::string& key = fields["key"];
  if (key.find("${filename}") != key.npos && !decoder_.get_file_path().empty() &&
      decoder_.get_file_name().empty()) {
    return make_argument_error("filename", decoder_.get_file_path(),
                               "must not end with a slash or a backslash");
  }
  boost::replace_all(key, "${filename}", decoder_.get_file_name());
  if (key.empty())
    return make_argument_error("key", get_field("key"), "must not result in an empty key");
  DODECA_RETURN_IF_ERROR(validate_key(key));
  fields["bucket"] = request_.bucket;
  const S3Result<SizeRange> sizes =
      enforce_form_policy(decode_base64(get_policy()).value_or(""), fields, now);
  DODECA_RETURN_IF_ERROR(sizes);
  size_range_ = {sizes->min_size,
                 std::min(sizes->max_size, request_.http.content_length.value_or(UINT64_MAX))};

  static_cast<Resource&>(put_request_) = {fmt::format("/{}/{}", request_.bucket, key),
                                          request_.bucket, key};
  put_request_.uri_path_offset = request_.uri_path_offset;
  for (auto& [name, value] : fields) DODECA_RETURN_IF_ERROR(add_header(name, std::move(value)));
  for (const auto& [name, value] : request_.get_headers())
    DODECA_RETURN_IF_ERROR(validate_ignored_header(name, value));
  return &put_request_;
}

S3Status FormUpload::add_header(std::string_view field_name, std::string value) {
  std::string name(field_name);
  if (name == "tagging") {
    const S3Result<std::string> tags = parse_xml(value, "Tagging").and_then(encode_tag_set);
    DODECA_RETURN_IF_ERROR(tags);
    value = *tags;
  }
  if (name == "tagging" || name == "acl") name.insert(0, kAmzPrefix);
  if (!name.starts_with(kAmzPrefix) && !is_descriptive_header(name) && name != "content-md5")
    return validate_ignored_header(name, value);
  if (name.starts_with(kUserMetadataPrefix) || name == "content-disposition")
    boost::replace_all(value, "${filename}", decoder_.get_file_name());
  if (encode_uri_component(name) != name || !is_valid_header_value(value) ||
      is_transport_header(name)) {
    return make_argument_error(field_name, value, "is not valid as a field of the form");
  }
  put_request_.query_headers.push_back({std::move(name), std::move(value)});
  return {};
}

Task<HttpResult<Buffer>> FormUpload::read_next() {
  while (file_bytes_.empty() && !decoder_.is_complete()) {
    const HttpResult<Buffer> input = co_await exchange_.read_next();
    DODECA_CO_RETURN_IF_ERROR(input);
    if (input->empty()) co_return tl::unexpected(HttpError::kIncomplete);
    file_bytes_ = decoder_.decode(input->get_view()).value();
  }
  co_return std::exchange(file_bytes_, {});
}

Task<S3Status> FormUpload::read_trailing_parts() {
  HttpResult<Buffer> input;
  do {
    const S3Result<bool> has_ended = decoder_.skip_trailing_parts(input->get_view());
    DODECA_CO_RETURN_IF_ERROR(has_ended);
    if (*has_ended) break;
    input = co_await exchange_.read_next();
    DODECA_CO_RETURN_IF_ERROR(input);
  } while (!input->empty());
  co_return {};
}

HttpResponse FormUpload::convert_response(const HttpResponse& put_response) const {
  const std::string_view etag = put_response.find_header("ETag").value_or("");
  const std::string_view status = get_field("success_action_status");
  std::string location = encode_uri_path(put_request_.get_uri_path());
  HttpResponse response(status == "200" ? 200 : 204);
  std::string_view url = get_field("success_action_redirect");
  if (url.empty()) url = get_field("redirect");
  // S3 ignores a URL that it cannot interpret.
  if ((url.starts_with("http://") || url.starts_with("https://")) && is_valid_header_value(url)) {
    const std::string_view base = take_token(url, '#');
    response.status = 303;
    location = fmt::format(
        "{}{}bucket={}&key={}&etag={}{}{}", base, base.find('?') == base.npos ? '?' : '&',
        encode_uri_component(request_.bucket), encode_uri_component(put_request_.key),
        encode_uri_component(etag), url.empty() ? "" : "#", url);
  } else if (status == "201") {
    XmlWriter xml("PostResponse", XmlWriter::Namespace::kNone);
    xml.add_element("Location", location);
    xml.add_element("Bucket", request_.bucket);
    xml.add_optional_element("Key", put_request_.key);
    xml.add_element("ETag", etag);
    response = xml.finish_response(201);
  }
  response.header_lines += put_response.header_lines;
  response.add_header("Location", location);
  return response;
}

std::string_view FormUpload::get_field(std::string_view name) const {
  const auto field = decoder_.get_fields().find(name);
  return field == decoder_.get_fields().end() ? "" : std::string_view(field->second);
}

}  // namespace dodeca::s3
