#include "s3/reporting/request_metrics.h"

namespace dodeca::s3 {
namespace {

bool is_client_error(int status) { return status / 100 == 4 || status == kNotImplemented.status; }

RequestClass classify_request(const S3Request& request, int status, std::uint64_t body_bytes) {
  const std::string_view method = request.http.method;
  // Clients without a key must not influence the latency that slows background work.
  if (request.key.empty() || (is_client_error(status) && status != kNoSuchKey.status)) {
    return RequestClass::kOther;
  }
  const bool is_large = body_bytes > kMaxSmallRequestSize;
  if (method == "GET" || method == "HEAD") {
    return is_large ? RequestClass::kLargeRead : RequestClass::kRead;
  }
  if (method == "DELETE" || (method == "PUT" && !request.find_header("x-amz-copy-source"))) {
    return is_large ? RequestClass::kLargeWrite : RequestClass::kWrite;
  }
  return RequestClass::kOther;
}

}  // namespace

void count_request(const S3Request& request, const HttpResponse& response, bool is_rate_limited,
                   Duration latency, TrafficMeter& meter) {
  const std::uint64_t body_bytes =
      request.http.method == "GET" ? response.content_length : get_stated_body_size(request.http);
  constexpr int kTooManyRequests = 429;
  const int status = is_rate_limited ? kTooManyRequests : response.status;
  RequestStatistics& statistics =
      meter.select_statistics(classify_request(request, status, body_bytes));
  statistics.latency.add_sample(latency);
  if (is_client_error(status)) {
    ++statistics.client_error_count;
  } else if (status >= 500) {
    ++statistics.server_error_count;
  } else {
    statistics.body_bytes += body_bytes;
  }
}

void count_failed_download(const S3Request& request, std::uint64_t size, TrafficMeter& meter) {
  ++meter.select_statistics(classify_request(request, kServiceUnavailable.status, size))
        .server_error_count;
}

}  // namespace dodeca::s3
