#include "s3/keep_alive.h"

#include "s3/cors.h"

namespace dodeca::s3 {
namespace {

// The AWS SDK for C++, and thus pyarrow, abandons a request that stays below 1 byte/s for 3 s.
constexpr Duration kKeepAliveInterval = 1s;
constexpr std::string_view kPadding = "        ";

Task<> run_operation(OperationTask operation, std::optional<S3Result<HttpResponse>>& result,
                     Notifier& finished) {
  result.emplace(co_await operation);
  finished.notify_all();
}

HttpResponse make_response_start(OperationContext& context) {
  HttpResponse response;
  response.add_header("Content-Type", "application/xml");
  response.add_header("x-amz-request-id", context.record.request_id);
  add_cors_headers(context.backend, context.request, response);
  response.body.push_back(Buffer::copy_from(kXmlDeclaration));
  return response;
}

}  // namespace

OperationTask run_with_keep_alive(OperationContext& context, OperationTask operation) {
  std::optional<S3Result<HttpResponse>> result;
  Notifier finished;
  TaskScope scope;
  scope.spawn(run_operation(std::move(operation), result, finished));
  while (!result) {
    co_await finished.wait_until(context.runtime, context.runtime.get_time() + kKeepAliveInterval);
    if (result) break;
    bool is_connected = context.check_client_waits().has_value();
    // Version 1.0 has no chunks, so a truncated response would look complete.
    if (is_connected && context.request.http.is_version_1_1) {
      const HttpResponse start = make_response_start(context);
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
