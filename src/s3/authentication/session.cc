#include "s3/authentication/session.h"

#include "common/serialization.h"
#include "http/text.h"
#include "s3/checksum/digest.h"

namespace dodeca::s3 {

std::string encode_session_token(const Session& session) {
  return encode_base64(serialize(session));
}

S3Result<Session> decode_session_token(std::string_view token, std::string_view access_key_id) {
  Result<Session> session = deserialize<Session>(decode_base64(token).value_or(""));
  if (!session || session->get_access_key_id() != access_key_id)
    return make_s3_error({400, "InvalidToken"},
                         "the session token does not belong to the access key");
  return std::move(*session);
}

std::string derive_session_secret(std::string_view token, const AccessKey& source_key) {
  constexpr std::size_t kSecretSize = 40;
  return encode_hex(HmacSha256(source_key.session_secret).sign(token)).substr(0, kSecretSize);
}

}  // namespace dodeca::s3
