#include "s3/abandonment/request_attempt.h"

#include <cstring>

#include "http/dates.h"
#include "http/text.h"
#include "s3/checksum/digest.h"

namespace dodeca::s3 {
namespace {

// The body of a PUT may be a file that changes between attempts. That of a POST has parameters.
bool is_identifying_header(std::string_view method, std::string_view name) {
  return name == "x-amz-copy-source" ||
         (method == "POST" && (name == "content-md5" || name == "x-amz-content-sha256" ||
                               name.starts_with("x-amz-checksum-")));
}

}  // namespace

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
  for (const auto& [name, value] : request.headers) {
    if (is_identifying_header(request.method, name)) digest.update(value);
  }
  std::memcpy(&attempt.invocation_hash, digest.finish().data(), sizeof(attempt.invocation_hash));
  const std::optional<WallSeconds> date =
      parse_amz_date(request.find_header("x-amz-date").value_or(""));
  // An unsigned header may have any date, and WallTime holds only 292 years.
  attempt.signing_time =
      std::clamp(date.value_or(WallSeconds()), WallSeconds(), truncate_to_seconds(WallTime::max()));
  return attempt;
}

}  // namespace dodeca::s3
