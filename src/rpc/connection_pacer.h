#pragma once

#include "runtime/synchronization.h"

namespace dodeca {

// Starts only a few connections per iteration of the event loop. Otherwise a process that lacks CPU
// time interleaves hundreds of TLS handshakes, and all of them time out. A slow peer delays nobody.
class ConnectionPacer {
 public:
  Task<> wait_for_admission(Runtime& runtime) {
    while (admitted_count_ == kMaxCountPerIteration) co_await iteration_ended_.wait();
    if (admitted_count_++ > 0) co_return;
    runtime.start_timer(timer_, runtime.get_time() + 1ns, [this] {
      admitted_count_ = 0;
      iteration_ended_.notify_all();
    });
  }

 private:
  static constexpr int kMaxCountPerIteration = 2;

  int admitted_count_ = 0;
  Timer timer_;
  Notifier iteration_ended_;
};

}  // namespace dodeca
