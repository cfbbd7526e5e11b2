#pragma once

#include <functional>

#include "s3/request/s3_error.h"

namespace dodeca::s3 {

// Reports a response's stream that fails or is destroyed before its end, with the size of the body
// that it has returned.
class ObservedStream final : public ResponseStream {
 public:
  using FailureCallback = std::function<void(const S3Error&, std::uint64_t sent_size)>;

  // Takes the stream of `response`.
  ObservedStream(HttpResponse& response, FailureCallback report_failure)
      : stream_(std::move(response.stream)),
        sent_size_(get_total_size(response.body)),
        content_length_(response.content_length),
        report_failure_(std::move(report_failure)) {}
  ~ObservedStream() override {
    if (sent_size_ < content_length_) report_failure_(error_, sent_size_);
  }

  Task<Result<BufferChain>> read_next() override {
    Result<BufferChain> bytes = co_await stream_->read_next();
    if (bytes) {
      sent_size_ += get_total_size(*bytes);
    } else {
      error_ = bytes.error();
    }
    co_return bytes;
  }

 private:
  std::unique_ptr<ResponseStream> stream_;
  std::uint64_t sent_size_;
  std::uint64_t content_length_;
  S3Error error_{kCancelled, ""};
  FailureCallback report_failure_;
};

}  // namespace dodeca::s3
