#include "s3/abandonment/client_profile.h"

#include "http/text.h"

namespace dodeca::s3 {
namespace {

enum Behavior : std::uint8_t {
  kRejectsPartialStatusLine = 1 << 0,
  kAcceptsPartialStatusLine =
      1 << 1,                   // Reports status 200 if a close follows. Overrides the above.
  kAcceptsKeyUpdates = 1 << 2,  // Others, such as Mbed TLS, may fail the connection.
  // A reset harms clients that check the length: awscli 2.9 and s3cmd do not retry after it.
  kIgnoresShortBody = 1 << 3,
  kDetectsTruncation = 1 << 4,  // Others, such as GDAL, read only the status.
  kDetectsErrorDocuments = 1 << 5,
  kClosesAfterRequest = 1 << 6,
};

// A client has the behaviors of every row whose text its lowercase User-Agent contains.
constexpr std::pair<std::string_view, int> kClients[] = {
    {"aws-cli/", kRejectsPartialStatusLine | kDetectsTruncation | kDetectsErrorDocuments},
    {"aws-sdk-", kDetectsTruncation},
    {"aws-sdk-cpp/", kRejectsPartialStatusLine},
    {"aws-sdk-go", kRejectsPartialStatusLine},
    {"aws-sdk-nodejs/2.", kIgnoresShortBody | kDetectsErrorDocuments},
    {"boto/2.", kIgnoresShortBody},
    {"botocore/", kRejectsPartialStatusLine | kDetectsTruncation | kDetectsErrorDocuments},
    {"curl/", kRejectsPartialStatusLine},
    {"go-http-client/", kRejectsPartialStatusLine},
    {"java", kAcceptsKeyUpdates},
    {"lavf", kClosesAfterRequest},
    {"libwww-perl/", kAcceptsKeyUpdates | kIgnoresShortBody},
    {"minio-go/", kRejectsPartialStatusLine | kDetectsTruncation},
    {"minio-py/", kRejectsPartialStatusLine | kDetectsTruncation},
    {"node", kAcceptsKeyUpdates},
    {"nodejs", kRejectsPartialStatusLine},
    {"php", kAcceptsKeyUpdates},
    {"python", kRejectsPartialStatusLine},
    {"python-requests/", kIgnoresShortBody},
    {"python-urllib/", kIgnoresShortBody},
    {"python-urllib/2.", kAcceptsPartialStatusLine},
    {"python/2.", kAcceptsPartialStatusLine},
    {"rclone/", kRejectsPartialStatusLine | kDetectsTruncation},
    {"ruby", kAcceptsKeyUpdates},
    {"s3fs/", kRejectsPartialStatusLine | kDetectsTruncation},
    {"wget/", kAcceptsKeyUpdates},
};

// A browser sends both headers with each write, and an HTTP proxy replaces the second.
bool is_browser_connection(const HttpRequest& request) {
  return request.find_header("origin") &&
         is_equal_ignoring_case(request.find_header("connection").value_or(""), "keep-alive");
}

// Version 0.10 reads only the status of a copy.
bool is_recent_object_store(std::string_view user_agent) {
  if (take_token(user_agent, '/') != "object_store") return false;
  const std::uint64_t major_version = parse_unsigned(take_token(user_agent, '.')).value_or(0);
  return major_version > 0 || parse_unsigned(take_token(user_agent, '.')).value_or(0) >= 12;
}

ProbeKind select_probe_kind(int behaviors) {
  if ((behaviors & (kRejectsPartialStatusLine | kAcceptsPartialStatusLine)) ==
      kRejectsPartialStatusLine) {
    return ProbeKind::kStatusLine;
  }
  return (behaviors & kAcceptsKeyUpdates) != 0 ? ProbeKind::kKeyUpdate : ProbeKind::kNone;
}

}  // namespace

ClientProfile find_client_profile(const HttpRequest& request) {
  const std::string user_agent =
      convert_to_lowercase(request.find_header("user-agent").value_or(""));
  int behaviors = 0;
  for (const auto& [text, row_behaviors] : kClients) {
    if (user_agent.find(text) != std::string::npos) behaviors |= row_behaviors;
  }
  if (is_browser_connection(request)) behaviors |= kAcceptsPartialStatusLine | kAcceptsKeyUpdates;
  // ffmpeg sends this header also with -user_agent.
  if (request.find_header("icy-metadata")) behaviors |= kClosesAfterRequest;
  // Ruby's Net::HTTP and PHP's streams. s3cmd has no User-Agent either, but signs in a header.
  if (user_agent == "ruby" || (user_agent.empty() && !request.find_header("authorization")))
    behaviors |= kIgnoresShortBody;
  if (is_recent_object_store(user_agent)) behaviors |= kDetectsTruncation;
  return {.connection = {select_probe_kind(behaviors), (behaviors & kIgnoresShortBody) != 0,
                         (behaviors & kClosesAfterRequest) != 0},
          .detects_truncation =
              (behaviors & kDetectsTruncation) != 0 && (behaviors & kIgnoresShortBody) == 0,
          .detects_error_documents = (behaviors & kDetectsErrorDocuments) != 0,
          .closes_after_request = (behaviors & kClosesAfterRequest) != 0};
}

}  // namespace dodeca::s3
