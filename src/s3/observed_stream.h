#pragma once

#include <functional>

#include "http/http_message.h"

namespace dodeca::s3 {

// Reports the failure of a response's stream, with the size of the body that precedes it.
class ObservedStream final : public ResponseStream {
 public:
  using FailureCallback = std::function<void(const Error&, std::uint64_t sent_size)>;

  ObservedStream(std::unique_ptr<ResponseStream> stream, std::uint64_t sent_size,
                 FailureCallback report_failure)
      : stream_(std::move(stream)),
        sent_size_(sent_size),
        report_failure_(std::move(report_failure)) {}

  Task<Result<BufferChain>> read_next() override {
    Result<BufferChain> bytes = co_await stream_->read_next();
    if (bytes) {
      sent_size_ += get_total_size(*bytes);
    } else {
      report_failure_(bytes.error(), sent_size_);
    }
    co_return bytes;
  }

 private:
  std::unique_ptr<ResponseStream> stream_;
  std::uint64_t sent_size_;
  FailureCallback report_failure_;
};

}  // namespace dodeca::s3
