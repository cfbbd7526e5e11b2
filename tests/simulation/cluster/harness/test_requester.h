#pragma once

#include <functional>

#include "object/requester.h"

namespace dodeca {

// The client of a request that has arrived at a known time.
class TestRequester final : public Requester {
 public:
  explicit TestRequester(TimePoint arrival_time = {}) : arrival{arrival_time, arrival_time} {}

  RequestArrival get_arrival() const override { return arrival; }
  Task<Status> check_cancellation() override {
    ++check_count;
    if (!is_abandoned || !is_abandoned()) co_return Status{};
    co_return make_error(ErrorCode::kConnectionLost, "the client has abandoned the write");
  }

  RequestArrival arrival;
  std::function<bool()> is_abandoned;  // May be empty.
  int check_count = 0;
};

}  // namespace dodeca
