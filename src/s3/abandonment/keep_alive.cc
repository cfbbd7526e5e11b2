#include "s3/abandonment/keep_alive.h"

#include "object/rounds/write_id.h"
#include "object/versioning/version_label.h"
#include "s3/abandonment/client_profile.h"
#include "s3/operations/cors/cors.h"
#include "s3/operations/versioning/version_access.h"

namespace dodeca::s3 {
namespace {

// The AWS SDK for C++, and thus pyarrow, abandons a request that stays below 1 byte/s for 3 s.
constexpr Duration kKeepAliveInterval = 1s;
constexpr std::string_view kPadding = "        ";
// Lasts for 4.5 hours.
constexpr std::size_t kMaxPaddingSize = 128 << 10;

class KeepAlive {
 public:
  KeepAlive(OperationContext& context, std::size_t max_result_size, VersionHeaderOptions options)
      : context_(context), max_result_size_(max_result_size), options_(std::move(options)) {}

  OperationTask run(OperationTask operation) {
    std::size_t padding_count = accept_early_response() ? kMaxPaddingSize / kPadding.size() : 0;
    if (options_.write == VersionHeaderOptions::Write::kOrdered &&
        is_versioning_enabled(context_.backend, context_.bucket_id)) {
      context_.requester.allow_reservation();
    }
    TaskScope scope;
    scope.spawn(run_operation(std::move(operation)));
    Runtime& runtime = context_.runtime;
    while (!result_) {
      co_await progress_.wait_until(runtime, runtime.get_time() + kKeepAliveInterval);
      if (result_) break;
      bool is_connected = context_.check_client_waits().has_value();
      if (is_connected && padding_count > 0 && !start_) prepare_start(scope);
      if (is_connected && padding_count > 0 && start_) {
        --padding_count;
        is_connected =
            (co_await context_.exchange.send_early_response(*start_, kPadding)).has_value();
      }
      if (!is_connected && !result_) {
        co_return make_s3_error(kCancelled,
                                "the client disconnected, so the operation was cancelled");
      }
    }
    if (start_ && *result_) DODECA_CO_RETURN_IF_ERROR(check_version_headers(**result_));
    co_return std::move(*result_);
  }

 private:
  // Also tells the exchange how to end such a response after an error.
  bool accept_early_response() {
    const HttpRequest& request = context_.request.http;
    const ClientProfile client = find_client_profile(request);
    const bool detects_error_documents =
        client.detects_error_documents && !context_.request.key.empty();
    context_.exchange.client_detects_error_documents = detects_error_documents;
    // An HTTP/1.0 client is normally a proxy, which would buffer the padding.
    return request.is_version_1_1 && (client.detects_truncation || detects_error_documents);
  }

  Task<> run_operation(OperationTask operation) {
    result_.emplace(co_await operation);
    progress_.notify_all();
  }

  // Leaves `start_` empty while the id of the new version is unknown.
  void prepare_start(TaskScope& scope) {
    using enum VersionHeaderOptions::Write;
    const std::optional<ReservedVersion>& reserved = context_.requester.get_reserved_version();
    if (options_.write != kNone && !reserved &&
        is_versioning_enabled(context_.backend, context_.bucket_id)) {
      if (context_.requester.allows_reservation() && !std::exchange(has_read_head_, true))
        scope.spawn(reserve_version());
      return;
    }
    HttpResponse& start = start_.emplace();
    // Unlike a missing last chunk, a body below its Content-Length shows a failure behind any
    // proxy.
    start.content_length = kMaxPaddingSize + max_result_size_;
    start.add_header("Content-Type", "application/xml");
    start.add_header("x-amz-request-id", context_.record.request_id);
    if (reserved) start.add_header(kVersionIdHeader, format_version_id(reserved->id));
    if (options_.source_version_id)
      start.add_header(kSourceVersionIdHeader, *options_.source_version_id);
    add_cors_headers(context_.backend, context_.request, start);
    start.body.push_back(Buffer::copy_from(kXmlDeclaration));
  }

  Task<> reserve_version() {
    // A direct successor of the head would be below a failed write that can still appear.
    if (co_await context_.get_object_client().has_staged_writes(context_.get_object_key()) !=
        false) {
      has_read_head_ = false;
      co_return;
    }
    const Result<std::optional<Version>> head =
        co_await context_.get_object_client().get_highest_version(context_.get_object_key());
    if (!head) {
      has_read_head_ = false;
      co_return;
    }
    const Version* base = *head ? &**head : nullptr;
    // A repeated completion returns the id of that version.
    if (base != nullptr && options_.completed_upload &&
        base->attributes.upload_id == options_.completed_upload) {
      co_return;
    }
    context_.requester.reserve_version(
        {find_history_id(base), derive_history_id(base, draw_write_id(context_.runtime))});
    progress_.notify_all();
  }

  S3Status check_version_headers(const HttpResponse& response) const {
    for (const std::string_view name : {kVersionIdHeader, kSourceVersionIdHeader}) {
      if (response.find_header(name) == start_->find_header(name)) continue;
      return make_error(ErrorCode::kUnavailable,
                        "the result has {}={}, which differs from that of the early response", name,
                        response.find_header(name).value_or(""));
    }
    return {};
  }

  OperationContext& context_;
  std::size_t max_result_size_;
  VersionHeaderOptions options_;
  std::optional<HttpResponse> start_;  // Of the early response.
  std::optional<S3Result<HttpResponse>> result_;
  bool has_read_head_ = false;  // Or the read is running.
  Notifier progress_;
};

}  // namespace

OperationTask run_with_keep_alive(OperationContext& context, OperationTask operation,
                                  std::size_t max_result_size) {
  KeepAlive keep_alive(context, max_result_size, {});
  co_return co_await keep_alive.run(std::move(operation));
}

OperationTask run_with_keep_alive(OperationContext& context, OperationTask operation,
                                  VersionHeaderOptions options) {
  KeepAlive keep_alive(context, kMaxSingleKeyResultSize, std::move(options));
  co_return co_await keep_alive.run(std::move(operation));
}

}  // namespace dodeca::s3
