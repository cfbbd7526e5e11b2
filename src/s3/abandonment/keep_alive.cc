#include "s3/abandonment/keep_alive.h"

#include "s3/abandonment/client_profile.h"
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
  response.content_length = kMaxPaddingSize + max_result_size;
  response.add_header("Content-Type", "application/xml");
  response.add_header("x-amz-request-id", context.record.request_id);
  add_cors_headers(context.backend, context.request, response);
  response.body.push_back(Buffer::copy_from(kXmlDeclaration));
  return response;
}

}  // namespace

OperationTask run_with_keep_alive(OperationContext& context, OperationTask operation,
                                  std::size_t max_result_size) {
  const HttpRequest& request = context.request.http;
  const ClientProfile client = find_client_profile(request);
  const bool detects_error_documents =
      client.detects_error_documents && !context.request.key.empty();
  context.exchange.client_detects_error_documents = detects_error_documents;
  // An HTTP/1.0 client is normally a proxy, which would buffer the padding.
  const bool accepts_early_response =
      request.is_version_1_1 && (client.detects_truncation || detects_error_documents);
  std::optional<S3Result<HttpResponse>> result;
  Notifier finished;
  TaskScope scope;
  scope.spawn(run_operation(std::move(operation), result, finished));
  std::size_t padding_count = accepts_early_response ? kMaxPaddingSize / kPadding.size() : 0;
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
