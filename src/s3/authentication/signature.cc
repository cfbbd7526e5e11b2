#include "s3/authentication/signature.h"

#include <algorithm>

#include "s3/authentication/signature_v2.h"

namespace dodeca::s3 {
namespace {

constexpr std::string_view kEmptySha256 =
    "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855";
constexpr std::size_t kMaxCachedKeyCount = 1024;

void set_credential(Authorization& authorization, std::string_view credential) {
  authorization.access_key_id = take_token(credential, '/');
  authorization.scope = credential;
}

S3Failure make_unsupported_scheme_error() {
  return make_s3_error(kNotImplemented, "the signature algorithm must be {}", kSignatureAlgorithm);
}

S3Result<Authorization> parse_header_authorization(const HttpRequest& http, std::string_view fields,
                                                   std::optional<std::string_view> payload_hash,
                                                   WallSeconds now) {
  if (take_token(fields, ' ') != kSignatureAlgorithm) return make_unsupported_scheme_error();
  Authorization authorization;
  while (!fields.empty()) {
    std::string_view field = trim_whitespace(take_token(fields, ','));
    if (consume_prefix(field, "Credential=")) {
      set_credential(authorization, field);
    } else if (consume_prefix(field, "SignedHeaders=")) {
      authorization.signed_headers = field;
    } else if (consume_prefix(field, "Signature=")) {
      authorization.signature = field;
    } else {
      return make_s3_error(kAuthorizationHeaderMalformed, "Authorization has an unknown field");
    }
  }

  const std::optional<std::string_view> amz_date = http.find_header("x-amz-date");
  const std::optional<WallSeconds> time =
      amz_date ? parse_amz_date(*amz_date) : parse_http_date(http.find_header("date").value_or(""));
  if (!time) return make_s3_error(kAccessDenied, "a valid x-amz-date or Date header is required");
  authorization.timestamp = amz_date ? std::string(*amz_date) : format_amz_date(*time);
  if (std::chrono::abs(*time - now) > kMaxClockSkew) {
    return add_elements(
        make_s3_error(kRequestTimeTooSkewed,
                      "request_time={} differs from server_time={} by more than {}s",
                      authorization.timestamp, format_amz_date(now), kMaxClockSkew.count()),
        {{"RequestTime", authorization.timestamp},
         {"ServerTime", format_xml_date(now)},
         {"MaxAllowedSkewMilliseconds", kMaxClockSkew / 1ms}});
  }

  if (!payload_hash) return make_s3_error(kInvalidRequest, "x-amz-content-sha256 is required");
  authorization.payload_hash = *payload_hash;
  return authorization;
}

S3Result<Authorization> parse_query_authorization(const S3Request& request, WallSeconds now) {
  const auto get_parameter = [&](std::string_view name) {
    return request.find_parameter(name).value_or("");
  };
  if (get_parameter("X-Amz-Algorithm") != kSignatureAlgorithm)
    return make_unsupported_scheme_error();
  Authorization authorization{
      .is_presigned = true,
      .timestamp = std::string(get_parameter("X-Amz-Date")),
      .signed_headers = get_parameter("X-Amz-SignedHeaders"),
      .signature = get_parameter("X-Amz-Signature"),
      .payload_hash = request.find_parameter("X-Amz-Content-Sha256").value_or(kUnsignedPayload)};
  set_credential(authorization, get_parameter("X-Amz-Credential"));

  const std::optional<WallSeconds> time = parse_amz_date(authorization.timestamp);
  const std::optional<std::uint64_t> lifetime = parse_unsigned(get_parameter("X-Amz-Expires"));
  if (get_parameter("X-Amz-Expires").starts_with('-')) {
    return make_s3_error(kAccessDenied, "the URL has expired: X-Amz-Expires is negative");
  }
  if (!time || !lifetime || std::cmp_greater(*lifetime, kMaxPresignedLifetime.count())) {
    return make_s3_error(kAuthorizationQueryParametersError,
                         "X-Amz-Date must be a timestamp, and X-Amz-Expires in [0, {}]",
                         kMaxPresignedLifetime.count());
  }
  if (now < *time - kMaxClockSkew || now >= *time + std::chrono::seconds(*lifetime)) {
    return add_elements(make_s3_error(kAccessDenied,
                                      "Request has expired or is not valid yet: X-Amz-Date={}, "
                                      "X-Amz-Expires={}, server_time={}",
                                      authorization.timestamp, *lifetime, format_amz_date(now)),
                        {{"X-Amz-Expires", *lifetime},
                         {"Expires", format_xml_date(*time + std::chrono::seconds(*lifetime))},
                         {"ServerTime", format_xml_date(now)}});
  }
  return authorization;
}

S3Status validate_fields(const Authorization& authorization, std::string_view region) {
  const S3ErrorCode code = authorization.is_presigned ? kAuthorizationQueryParametersError
                                                      : kAuthorizationHeaderMalformed;
  if (authorization.access_key_id.empty() || authorization.signed_headers.empty() ||
      authorization.signature.empty()) {
    return make_s3_error(code, "Credential, SignedHeaders and Signature are required");
  }
  return validate_scope(authorization, region, code);
}

// The canonical request has the value of x-amz-content-sha256 as its payload hash.
bool requires_signature(std::string_view header_name) {
  return header_name == "host" ||
         (header_name.starts_with(kAmzPrefix) && header_name != "x-amz-content-sha256");
}

// Both lists are sorted, so one pass compares them.
S3Status validate_signed_headers(const HttpRequest& http, std::string_view signed_headers) {
  if (!http.find_header("host")) return make_s3_error(kBadRequest, "the Host header is required");
  std::string_view signed_name = take_token(signed_headers, ';');
  for (const HttpHeader& header : http.headers) {
    if (header.name == signed_name) {
      signed_name = take_token(signed_headers, ';');
    } else if (!signed_name.empty() && signed_name < header.name) {
      break;
    } else if (requires_signature(header.name)) {
      return add_elements(make_s3_error(kAccessDenied, "header={} must be signed", header.name),
                          {{"HeadersNotSigned", header.name}});
    }
  }
  if (signed_name.empty() && signed_headers.empty()) return {};
  return make_s3_error(kSignatureDoesNotMatch, "signed header={} is missing or out of order",
                       signed_name);
}

void append_canonical_query(std::string& text, const S3Request& request, bool is_presigned) {
  std::vector<QueryParameter> parameters;
  for (const auto& [name, value] : request.parameters) {
    if (is_presigned && name == "X-Amz-Signature") continue;
    parameters.push_back({encode_uri_component(name), encode_uri_component(value)});
  }
  std::ranges::sort(parameters);
  for (const auto& [name, value] : parameters) text.append(name + "=").append(value + "&");
  if (!parameters.empty()) text.pop_back();
}

// Replaces each run of whitespace by one space.
void append_canonical_value(std::string& text, std::string_view value) {
  if (value.find(' ') == value.npos && value.find('\t') == value.npos) {
    text += value;
    return;
  }
  for (const char character : value) {
    if (character != ' ' && character != '\t') {
      text += character;
    } else if (text.back() != ' ') {
      text += ' ';
    }
  }
}

void append_canonical_request(std::string& text, const S3Request& request,
                              const Authorization& authorization) {
  const std::string_view path = request.get_uri_path();
  text.append(request.http.method).append("\n").append(encode_uri_path(path)).append("\n");
  append_canonical_query(text, request, authorization.is_presigned);
  text += '\n';
  for (std::string_view names = authorization.signed_headers; !names.empty();) {
    const std::string_view name = take_token(names, ';');
    text.append(name).append(":");
    append_canonical_value(text, request.http.find_header(name).value_or(""));
    text += '\n';
  }
  text.append("\n").append(authorization.signed_headers);
  text.append("\n").append(authorization.payload_hash);
}

S3Status verify_signature(HmacSha256& key, std::string_view text,
                          const Authorization& authorization, std::string_view signature) {
  if (is_equal_in_constant_time(encode_hex(key.sign(text)), signature)) return {};
  return make_signature_error(authorization.access_key_id, text, signature);
}

std::string format_bytes(std::string_view text) {
  std::string output;
  for (const char byte : text) output += (output.empty() ? "" : " ") + encode_hex({&byte, 1});
  return output;
}

}  // namespace

S3Failure make_signature_error(std::string_view access_key_id, std::string_view signed_text,
                               std::string_view signature) {
  return add_elements(
      make_s3_error(kSignatureDoesNotMatch,
                    "the signature does not match; check the secret key and the signing method"),
      {{"AWSAccessKeyId", access_key_id},
       {"StringToSign", signed_text},
       {"SignatureProvided", signature},
       {"StringToSignBytes", format_bytes(signed_text)}});
}

S3Status validate_remaining_lifetime(std::uint64_t remaining_s) {
  if (std::cmp_less_equal(remaining_s, (kMaxPresignedLifetime + kMaxClockSkew).count())) return {};
  return make_s3_error(kAuthorizationQueryParametersError,
                       "the signature lasts for {}s, which exceeds max_lifetime={}s; sign it with "
                       "a shorter lifetime",
                       remaining_s, kMaxPresignedLifetime.count());
}

S3Status validate_scope(const Authorization& authorization, std::string_view region,
                        S3ErrorCode code) {
  const std::string_view date = std::string_view(authorization.timestamp).substr(0, 8);
  std::string_view scope = authorization.scope;
  const std::string_view signed_date = take_token(scope, '/');
  const std::string_view signed_region = take_token(scope, '/');
  if (signed_date != date || take_token(scope, '/') != authorization.service ||
      scope != "aws4_request") {
    return make_s3_error(code, "credential scope={} must be {}/{}/{}/aws4_request",
                         authorization.scope, date, region, authorization.service);
  }
  // A client without a configured region signs for the default one.
  if (signed_region == region || signed_region == kDefaultRegion) return {};
  // Clients retry with the region from the element, the header or, like s3fs-fuse, this message.
  S3Failure failure = add_elements(
      make_s3_error(code, "the region '{}' is wrong; expecting '{}'", signed_region, region),
      {{"Region", region}});
  failure.value().headers = {{"x-amz-bucket-region", std::string(region)}};
  return failure;
}

S3Result<Authorization> parse_authorization(const S3Request& request, std::string_view region,
                                            WallTime now) {
  const std::optional<std::string_view> header = request.http.find_header("authorization");
  const bool is_presigned = request.is_presigned();
  if (!header && !is_presigned) return make_s3_error(kAccessDenied, "the request is not signed");
  if (header && is_presigned) {
    return add_elements(
        make_s3_error(kInvalidArgument, "a presigned URL must have no Authorization header"),
        {{"ArgumentName", "Authorization"}});
  }
  if (request.query_signature_v2) return parse_authorization_v2(request, truncate_to_seconds(now));
  S3Result<Authorization> authorization =
      header ? parse_header_authorization(request.http, *header,
                                          request.http.find_header("x-amz-content-sha256"),
                                          truncate_to_seconds(now))
             : parse_query_authorization(request, truncate_to_seconds(now));
  DODECA_RETURN_IF_ERROR(authorization);
  // Only the empty region distinguishes it from an object in the bucket "minio".
  if (request.path.starts_with("/minio/admin/") &&
      authorization->scope.ends_with("//s3/aws4_request"))
    return make_s3_error(kNotImplemented,
                         "MinIO's admin API is not implemented; use the dodeca command");
  DODECA_RETURN_IF_ERROR(validate_fields(*authorization, region));
  DODECA_RETURN_IF_ERROR(validate_signed_headers(request.http, authorization->signed_headers));
  return authorization;
}

S3Result<Authorization> parse_identity_authorization(const S3Request& request,
                                                     std::string_view region, WallTime now) {
  const std::optional<std::string_view> header = request.http.find_header("authorization");
  if (!header || request.is_presigned())
    return make_s3_error(kAccessDenied, "the request has no signature in its header");
  S3Result<Authorization> authorization =
      parse_header_authorization(request.http, *header, kEmptySha256, truncate_to_seconds(now));
  DODECA_RETURN_IF_ERROR(authorization);
  authorization->service = authorization->scope.ends_with("/iam/aws4_request") ? "iam" : "sts";
  DODECA_RETURN_IF_ERROR(validate_fields(*authorization, region));
  DODECA_RETURN_IF_ERROR(validate_signed_headers(request.http, authorization->signed_headers));
  return authorization;
}

std::string_view find_access_key_id(const S3Request& request) {
  if (request.query_signature_v2) return request.query_signature_v2->access_key_id;
  constexpr std::string_view kField = "Credential=";
  const std::string_view header = request.http.find_header("authorization").value_or("");
  const std::size_t offset = header.find(kField);
  const std::string_view credential = offset != header.npos
                                          ? header.substr(offset + kField.size())
                                          : request.find_parameter("X-Amz-Credential").value_or("");
  return credential.substr(0, credential.find_first_of("/, "));
}

S3Status SignatureChain::verify_chunk(std::string_view hash, std::string_view signature) {
  return verify_next("PAYLOAD", fmt::format("{}\n{}", kEmptySha256, encode_hex(hash)), signature);
}

S3Status SignatureChain::verify_trailer(std::string_view hash, std::string_view signature) {
  return verify_next("TRAILER", encode_hex(hash), signature);
}

S3Status SignatureChain::verify_next(std::string_view kind, std::string_view hashes,
                                     std::string_view signature) {
  const std::string text = fmt::format(
      "{}-{}\n{}\n{}\n{}\n{}", kSignatureAlgorithm, kind, authorization_.timestamp,
      authorization_.scope,
      previous_signature_.empty() ? authorization_.signature : previous_signature_, hashes);
  previous_signature_ = signature;
  return verify_signature(*key_, text, authorization_, signature);
}

S3Result<SignatureChain> SignatureVerifier::verify_request(const S3Request& request,
                                                           Authorization authorization,
                                                           std::string_view secret) {
  std::shared_ptr<HmacSha256> key = get_signing_key(secret, authorization.scope);
  if (request.query_signature_v2) {
    DODECA_RETURN_IF_ERROR(verify_signature_v2(request, secret));
    return SignatureChain(std::move(key), std::move(authorization));
  }
  text_.clear();
  append_canonical_request(text_, request, authorization);
  sha256_.update(text_);
  text_.assign(kSignatureAlgorithm).append("\n").append(authorization.timestamp).append("\n");
  text_.append(authorization.scope).append("\n").append(encode_hex(sha256_.finish()));
  const S3Status status = verify_signature(*key, text_, authorization, authorization.signature);
  if (status) return SignatureChain(std::move(key), std::move(authorization));
  text_.clear();
  append_canonical_request(text_, request, authorization);
  return add_elements(S3Failure(status.error()), {{"CanonicalRequest", text_},
                                                  {"CanonicalRequestBytes", format_bytes(text_)}});
}

S3Result<SignatureChain> SignatureVerifier::verify_policy(std::string_view policy,
                                                          Authorization authorization,
                                                          std::string_view secret) {
  std::shared_ptr<HmacSha256> key = get_signing_key(secret, authorization.scope);
  DODECA_RETURN_IF_ERROR(
      authorization.scope.empty()
          ? verify_text_v2(policy, authorization.access_key_id, authorization.signature, secret)
          : verify_signature(*key, policy, authorization, authorization.signature));
  return SignatureChain(std::move(key), std::move(authorization));
}

std::shared_ptr<HmacSha256> SignatureVerifier::get_signing_key(std::string_view secret,
                                                               std::string_view scope) {
  if (signing_keys_.size() >= kMaxCachedKeyCount) signing_keys_.clear();
  std::shared_ptr<HmacSha256>& key = signing_keys_[text_.assign(scope).append(secret)];
  if (key) return key;
  std::string key_bytes = "AWS4" + std::string(secret);
  while (!scope.empty()) key_bytes = HmacSha256(key_bytes).sign(take_token(scope, '/'));
  key = std::make_shared<HmacSha256>(key_bytes);
  return key;
}

}  // namespace dodeca::s3
