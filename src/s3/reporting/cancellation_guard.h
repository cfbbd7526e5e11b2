#pragma once

#include <utility>

namespace dodeca::s3 {

// Calls a function if its coroutine is destroyed before mark_finished.
template <class Callback>
class CancellationGuard {
 public:
  explicit CancellationGuard(Callback callback) : callback_(std::move(callback)) {}
  CancellationGuard(const CancellationGuard&) = delete;
  ~CancellationGuard() {
    if (!is_finished_) callback_();
  }

  void mark_finished() { is_finished_ = true; }

 private:
  Callback callback_;
  bool is_finished_ = false;
};

}  // namespace dodeca::s3
