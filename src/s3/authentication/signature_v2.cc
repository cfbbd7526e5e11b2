#include "s3/authentication/signature_v2.h"

#include <openssl/hmac.h>

#include <algorithm>

namespace dodeca::s3 {
namespace {

std::string format_string_to_sign(const S3Request& request, std::string_view path) {
  std::string text = fmt::format("{}\n{}\n{}\n{}\n", request.http.method,
                                 request.http.find_header("content-md5").value_or(""),
                                 request.http.find_header("content-type").value_or(""),
                                 request.query_signature_v2->expiry_time);
  std::vector<HttpHeader> headers = request.get_headers();
  std::ranges::sort(headers, {}, &HttpHeader::name);
  for (const auto& [name, value] : headers) {
    if (name.starts_with(kAmzPrefix)) text += fmt::format("{}:{}\n", name, trim_whitespace(value));
  }
  text += encode_uri_path(path);
  std::vector<QueryParameter> parameters = request.parameters;
  std::ranges::sort(parameters);
  char separator = '?';
  for (const auto& [name, value] : parameters) {
    if (!is_signed_by_version2(name)) continue;
    text += fmt::format("{}{}{}{}", std::exchange(separator, '&'), name, value.empty() ? "" : "=",
                        value);
  }
  return text;
}

// The signed text has the parameters decoded, so the holder of a URL could remove one by moving it
// into the name or the value of another.
S3Status validate_signed_parameter(const QueryParameter& parameter) {
  bool is_ambiguous = parameter.name.find_first_of("&=") != std::string::npos;
  std::string_view segments = parameter.value;
  take_token(segments, '&');
  while (!segments.empty()) {
    std::string_view segment = take_token(segments, '&');
    is_ambiguous |= is_signed_by_version2(take_token(segment, '='));
  }
  if (!is_ambiguous) return {};
  return make_s3_error(kAccessDenied,
                       "Signature Version 2 cannot distinguish parameter={} from several "
                       "parameters; presign it with Signature Version 4",
                       parameter.name);
}

std::string compute_signature(std::string_view secret, std::string_view text) {
  std::array<unsigned char, 20> hash{};
  DODECA_CHECK(HMAC(EVP_sha1(), secret.data(), static_cast<int>(secret.size()),
                    reinterpret_cast<const unsigned char*>(text.data()), text.size(), hash.data(),
                    nullptr) != nullptr);
  return encode_base64(std::string(hash.begin(), hash.end()));
}

}  // namespace

bool is_signed_by_version2(std::string_view name) {
  constexpr auto kNames = std::to_array<std::string_view>(
      {"acl", "cors", "delete", "lifecycle", "location", "partNumber", "policy", "restore",
       "tagging", "uploadId", "uploads", "versionId", "versioning", "versions"});
  return name.starts_with("response-") || std::ranges::find(kNames, name) != kNames.end();
}

S3Result<Authorization> parse_authorization_v2(const S3Request& request, WallSeconds now) {
  const QuerySignatureV2& fields = *request.query_signature_v2;
  const std::optional<std::uint64_t> expiry_time = parse_unsigned(fields.expiry_time);
  const auto now_s = now.time_since_epoch().count();
  if (!expiry_time)
    return make_s3_error(kAccessDenied, "Expires={} must be an integer", fields.expiry_time);
  if (std::cmp_greater_equal(now_s, *expiry_time)) {
    return add_elements(
        make_s3_error(kAccessDenied, "Request has expired: Expires={}, server_time={}",
                      fields.expiry_time, now_s),
        {{"Expires", format_xml_date(WallSeconds(std::chrono::seconds(*expiry_time)))},
         {"ServerTime", format_xml_date(now)}});
  }
  DODECA_RETURN_IF_ERROR(validate_remaining_lifetime(*expiry_time - now_s));
  for (const QueryParameter& parameter : request.parameters) {
    if (is_signed_by_version2(parameter.name))
      DODECA_RETURN_IF_ERROR(validate_signed_parameter(parameter));
  }
  return Authorization{.is_presigned = true, .access_key_id = fields.access_key_id};
}

S3Status verify_text_v2(std::string_view text, std::string_view access_key_id,
                        std::string_view signature, std::string_view secret) {
  if (is_equal_in_constant_time(compute_signature(secret, text), signature)) return {};
  return make_signature_error(access_key_id, text, signature);
}

S3Status verify_signature_v2(const S3Request& request, std::string_view secret) {
  const QuerySignatureV2& fields = *request.query_signature_v2;
  const auto verify_path = [&](std::string_view path) {
    return verify_text_v2(format_string_to_sign(request, path), fields.access_key_id,
                          fields.signature, secret);
  };
  // botocore signs a bucket's path with a final slash, also if the URL has none.
  // A second slash would make it the path of the key "/".
  if (request.key.empty() && !request.path.ends_with('/') && verify_path(request.path + "/"))
    return {};
  return verify_path(request.path);
}

}  // namespace dodeca::s3
