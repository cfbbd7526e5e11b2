#pragma once

#include "common/result.h"
#include "runtime/synchronization.h"

namespace dodeca::store {

// Holds the first error that stops the store.
class FailureLatch {
 public:
  const Status& get_status() const { return status_; }
  bool has_failed() const { return !status_; }
  void set_error(Error error) {
    if (has_failed()) return;
    status_ = Failure(std::move(error));
    failed_.notify_all();
  }
  Task<Error> wait_for_error() {
    while (!has_failed()) co_await failed_.wait();
    co_return status_.error();
  }

 private:
  Status status_;
  Notifier failed_;
};

}  // namespace dodeca::store
