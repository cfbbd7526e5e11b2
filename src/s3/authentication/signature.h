#pragma once

// AWS Signature Version 4, in the Authorization header or in the query of a presigned URL.

#include <map>

#include "http/dates.h"
#include "s3/checksum/digest.h"
#include "s3/request/s3_request.h"

namespace dodeca::s3 {

inline constexpr std::chrono::seconds kMaxClockSkew = 15min;
inline constexpr std::chrono::seconds kMaxPresignedLifetime = 7 * 24h;
inline constexpr std::string_view kSignatureAlgorithm = "AWS4-HMAC-SHA256";
inline constexpr std::string_view kSessionTokenHeader = "x-amz-security-token";
inline constexpr std::string_view kUnsignedPayload = "UNSIGNED-PAYLOAD";

// What a request states about its signature. The views refer to the request.
struct Authorization {
  bool is_presigned = false;  // Also for a form.
  std::string_view access_key_id;
  std::string_view scope;  // "DATE/REGION/s3/aws4_request"
  std::string timestamp;
  std::string_view signed_headers;
  std::string_view signature;
  std::string_view payload_hash;
  std::string_view service = "s3";
};

inline bool is_signed(const S3Request& request) {
  return request.http.find_header("authorization") || request.is_presigned();
}

// Checks everything that needs no secret: the syntax, the scope, the time, and that Host and the
// x-amz-* headers are signed.
S3Result<Authorization> parse_authorization(const S3Request& request, std::string_view region,
                                            WallTime now);

// The same for a request to IAM or STS, before its body is read. The caller sets `payload_hash`.
S3Result<Authorization> parse_identity_authorization(const S3Request& request,
                                                     std::string_view region, WallTime now);

// Returns the access key id that the request states, also if parse_authorization rejects it.
std::string_view find_access_key_id(const S3Request& request);

// For a signature that states only its expiry time, which is `remaining_s` seconds from now.
S3Status validate_remaining_lifetime(std::uint64_t remaining_s);
// Checks the date, the region and the service of a version 4 credential. An error has `code`.
S3Status validate_scope(const Authorization& authorization, std::string_view region,
                        S3ErrorCode code);
S3Failure make_signature_error(std::string_view access_key_id, std::string_view signed_text,
                               std::string_view signature);

// Verifies the signatures of an aws-chunked body, each of which covers the previous one. The
// hashes are the raw SHA-256 of a chunk and of the canonical trailer. It refers to the request.
class SignatureChain {
 public:
  SignatureChain(std::shared_ptr<HmacSha256> key, Authorization authorization)
      : key_(std::move(key)), authorization_(std::move(authorization)) {}

  const Authorization& get_authorization() const { return authorization_; }
  S3Status verify_chunk(std::string_view hash, std::string_view signature);
  S3Status verify_trailer(std::string_view hash, std::string_view signature);

 private:
  S3Status verify_next(std::string_view kind, std::string_view hashes, std::string_view signature);

  std::shared_ptr<HmacSha256> key_;
  Authorization authorization_;
  std::string previous_signature_;  // Empty before the first chunk.
};

// Caches the signing keys, whose derivation takes four HMACs.
class SignatureVerifier {
 public:
  S3Result<SignatureChain> verify_request(const S3Request& request, Authorization authorization,
                                          std::string_view secret);
  // Verifies the signature of a form upload, which has version 2 if `authorization` has no scope.
  S3Result<SignatureChain> verify_policy(std::string_view policy, Authorization authorization,
                                         std::string_view secret);

 private:
  std::shared_ptr<HmacSha256> get_signing_key(std::string_view secret, std::string_view scope);

  Digest sha256_{DigestAlgorithm::kSha256};
  std::string text_;  // Reused for its capacity.
  // By scope and secret.
  std::map<std::string, std::shared_ptr<HmacSha256>> signing_keys_;
};

}  // namespace dodeca::s3
