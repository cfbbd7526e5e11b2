#include "s3/request_attempt.h"

#include <cstring>

#include "http/text.h"
#include "s3/digest.h"

namespace dodeca::s3 {

std::optional<RequestAttempt> parse_request_attempt(const HttpRequest& request,
                                                    std::string_view access_key_id) {
  const std::string_view invocation_id = request.find_header("amz-sdk-invocation-id").value_or("");
  if (invocation_id.empty()) return std::nullopt;
  RequestAttempt attempt;
  for (std::string_view fields = request.find_header("amz-sdk-request").value_or("");
       !fields.empty();) {
    std::string_view field = trim_whitespace(take_token(fields, ';'));
    if (take_token(field, '=') == "attempt") attempt.number = parse_unsigned(field).value_or(0);
  }
  if (attempt.number == 0) return std::nullopt;
  thread_local Digest digest(DigestAlgorithm::kSha256);
  for (const std::string_view part :
       {access_key_id, invocation_id, request.method, request.target}) {
    digest.update(part);
    digest.update("\n");
  }
  std::memcpy(&attempt.invocation_hash, digest.finish().data(), sizeof(attempt.invocation_hash));
  return attempt;
}

}  // namespace dodeca::s3
