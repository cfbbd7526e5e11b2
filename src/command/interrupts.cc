#include "command/interrupts.h"

#include <atomic>
#include <csignal>
#include <cstring>

namespace dodeca {
namespace {

std::atomic<int> global_signal_count = 0;
std::atomic<int> global_last_signal = 0;

void record_signal(int signal_number) {
  // When a terminal closes, both the shell and the kernel send SIGHUP.
  if (signal_number == SIGHUP && global_signal_count > 0) return;
  global_last_signal = signal_number;
  ++global_signal_count;
}

}  // namespace

void defer_interrupts() {
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
    // A signal that the caller ignores, as under nohup, stays ignored.
    if (std::signal(signal_number, record_signal) == SIG_IGN) std::signal(signal_number, SIG_IGN);
  }
}

Status check_interrupts(int tolerated_count) {
  if (global_signal_count <= tolerated_count) return {};
  return make_error(ErrorCode::kUnavailable, "interrupted by SIG{}",
                    sigabbrev_np(global_last_signal));
}

}  // namespace dodeca
