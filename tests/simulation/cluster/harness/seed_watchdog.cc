#include "simulation/cluster/harness/seed_watchdog.h"

#include <fmt/format.h>
#include <unistd.h>

#include <csignal>
#include <tuple>

#include "common/check.h"

namespace dodeca {
namespace {

void exit_with_message(int /*signal_number*/, siginfo_t* information, void* /*context*/) {
  const auto* message = static_cast<const std::string*>(information->si_value.sival_ptr);
  std::ignore = write(STDERR_FILENO, message->data(), message->size());
  _exit(1);
}

}  // namespace

// It uses a signal, because a second thread would make the reference counts of buffers atomic.
SeedWatchdog::SeedWatchdog(std::uint64_t seed, Duration timeout)
    : message_(
          fmt::format("seed={}: the run has not ended after timeout={}ms\n", seed, timeout / 1ms)) {
  struct sigaction action{};
  action.sa_sigaction = exit_with_message;
  action.sa_flags = SA_SIGINFO;
  DODECA_CHECK(sigaction(SIGALRM, &action, nullptr) == 0);
  sigevent event{};
  event.sigev_notify = SIGEV_SIGNAL;
  event.sigev_signo = SIGALRM;
  event.sigev_value.sival_ptr = &message_;
  DODECA_CHECK(timer_create(CLOCK_THREAD_CPUTIME_ID, &event, &timer_) == 0);
  const itimerspec expiry{.it_value = {timeout / 1s, timeout % 1s / 1ns}};
  DODECA_CHECK(timer_settime(timer_, 0, &expiry, nullptr) == 0);
}

}  // namespace dodeca
