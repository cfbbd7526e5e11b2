#include "s3/abandonment/keep_alive.h"

#include <boost/algorithm/string/predicate.hpp>

#include "http/text.h"
#include "s3/operations/cors/cors.h"

namespace dodeca::s3 {
namespace {

// The AWS SDK for C++, and thus pyarrow, abandons a request that stays below 1 byte/s for 3 s.
constexpr Duration kKeepAliveInterval = 1s;
constexpr std::string_view kPadding = "        ";
// Lasts for 4.5 hours.
constexpr std::size_t kMaxPaddingSize = 128 << 10;

Task<> run_operation(OperationTask operation, std::optional<S3Result<HttpResponse>>& result,
                     Notifier& finished) {
  result.emplace(co_await operation);
  finished.notify_all();
}

// Unlike a missing last chunk, a body below its Content-Length shows a failure behind any proxy.
HttpResponse make_response_start(OperationContext& context, std::size_t max_result_size) {
  HttpResponse response;
  response.content_length = kMaxPaddingSize + HttpExchange::kMaxProbePaddingSize + max_result_size;
  response.add_header("Content-Type", "application/xml");
  response.add_header("x-amz-request-id", context.record.request_id);
  add_cors_headers(context.backend, context.request, response);
  response.body.push_back(Buffer::copy_from(kXmlDeclaration));
  return response;
}

// After a truncated response, this SDK never completes its call, and the program exits 0.
bool is_javascript_sdk_v2(const S3Request& request) {
  return boost::contains(request.http.find_header("user-agent").value_or(""), "aws-sdk-nodejs/2.");
}

// Version 0.10 reads only the status of a copy.
bool is_recent_object_store(std::string_view user_agent) {
  if (take_token(user_agent, '/') != "object_store") return false;
  const std::uint64_t major_version = parse_unsigned(take_token(user_agent, '.')).value_or(0);
  return major_version > 0 || parse_unsigned(take_token(user_agent, '.')).value_or(0) >= 12;
}

// Others, such as GDAL, may take status 200 for a success however the response ends.
bool can_detect_late_errors(const S3Request& request) {
  const std::string_view user_agent = request.http.find_header("user-agent").value_or("");
  if (is_recent_object_store(user_agent)) return true;
  constexpr std::string_view kNames[] = {"aws-cli/",  "aws-sdk-", "botocore/", "minio-go/",
                                         "minio-py/", "rclone/",  "s3fs/"};
  return std::ranges::any_of(
      kNames, [&](std::string_view name) { return boost::icontains(user_agent, name); });
}

// An HTTP/1.0 client is normally a proxy, which would buffer the padding.
bool accepts_early_response(const S3Request& request) {
  return request.http.is_version_1_1 && can_detect_late_errors(request) &&
         !(request.key.empty() && is_javascript_sdk_v2(request));
}

// botocore turns a 200 with an Error document into a 500, but version 1.26 not for DeleteObjects.
// awscli 2.36, which contains it, exits 0 after a truncated response.
bool can_detect_error_documents(const S3Request& request) {
  const std::string_view user_agent = request.http.find_header("user-agent").value_or("");
  return !request.key.empty() &&
         (boost::contains(user_agent, "aws-cli/") || boost::icontains(user_agent, "botocore/") ||
          is_javascript_sdk_v2(request));
}

}  // namespace

OperationTask run_with_keep_alive(OperationContext& context, OperationTask operation,
                                  std::size_t max_result_size) {
  context.exchange.client_detects_error_documents = can_detect_error_documents(context.request);
  std::optional<S3Result<HttpResponse>> result;
  Notifier finished;
  TaskScope scope;
  scope.spawn(run_operation(std::move(operation), result, finished));
  std::size_t padding_count =
      accepts_early_response(context.request) ? kMaxPaddingSize / kPadding.size() : 0;
  while (!result) {
    co_await finished.wait_until(context.runtime, context.runtime.get_time() + kKeepAliveInterval);
    if (result) break;
    bool is_connected = context.check_client_waits().has_value();
    if (is_connected && padding_count > 0) {
      --padding_count;
      const HttpResponse start = make_response_start(context, max_result_size);
      is_connected = (co_await context.exchange.send_early_response(start, kPadding)).has_value();
    }
    if (!is_connected && !result) {
      co_return make_s3_error(kCancelled,
                              "the client disconnected, so the operation was cancelled");
    }
  }
  co_return std::move(*result);
}

}  // namespace dodeca::s3
