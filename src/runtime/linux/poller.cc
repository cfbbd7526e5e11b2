#include "runtime/linux/poller.h"

#include <poll.h>
#include <sys/epoll.h>

#include <algorithm>
#include <array>

#include "common/check.h"

namespace dodeca {
namespace {

// A poll that exceeds its timeout by this much may have been paused after its system call.
constexpr Duration kMaxWakeUpDelay = 10ms;

void mark_ready(PolledDescriptor::Readiness& readiness) {
  readiness.is_ready = true;
  readiness.became_ready.notify_all();
}

int convert_timeout(Duration timeout) {
  return static_cast<int>(
      std::chrono::ceil<std::chrono::milliseconds>(std::clamp<Duration>(timeout, 0s, 24h)).count());
}

}  // namespace

Poller::Poller()
    : epoll_(epoll_create1(EPOLL_CLOEXEC)), urgent_epoll_(epoll_create1(EPOLL_CLOEXEC)) {
  DODECA_CHECK(epoll_.is_valid() && urgent_epoll_.is_valid());
}

void Poller::add_urgent_input(int descriptor) {
  epoll_event event{.events = EPOLLIN | EPOLLET};
  DODECA_CHECK(epoll_ctl(urgent_epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) == 0);
}

void Poller::wait_for_urgent_input(Duration timeout) {
  if (timeout <= 0ns) return;
  // The timeout of epoll_wait is in milliseconds, and epoll_pwait2 needs Linux 5.11.
  const timespec time{timeout / 1s, (timeout % 1s) / 1ns};
  pollfd descriptor{urgent_epoll_.get(), POLLIN};
  if (ppoll(&descriptor, 1, &time, nullptr) <= 0) return;
  std::array<epoll_event, 16> events;
  epoll_wait(urgent_epoll_.get(), events.data(), events.size(), 0);
}

void Poller::poll_events(Duration timeout) {
  std::array<epoll_event, 1024> events;
  const TimePoint start_time = std::chrono::steady_clock::now();
  const int event_count =
      epoll_wait(epoll_.get(), events.data(), events.size(), convert_timeout(timeout));
  if (event_count < 0) {
    DODECA_CHECK(errno == EINTR);
    // After SIGSTOP and SIGCONT, the input that arrived meanwhile goes before the expired timers.
    return poll_events(0s);
  }
  for (const epoll_event& event : std::span(events).first(event_count)) {
    auto& descriptor = *static_cast<PolledDescriptor*>(event.data.ptr);
    if (std::exchange(descriptor.has_had_event_, true) && !descriptor.input.is_ready)
      descriptor.min_input_time = last_poll_time_;
    if (event.events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) descriptor.has_hung_up = true;
    if (event.events & EPOLLIN || descriptor.has_hung_up) mark_ready(descriptor.input);
    if (event.events & (EPOLLOUT | EPOLLHUP | EPOLLERR)) mark_ready(descriptor.output);
  }
  if (event_count == std::ssize(events)) return;
  const TimePoint now = std::chrono::steady_clock::now();
  last_poll_time_ = now - start_time - kMaxWakeUpDelay > timeout ? start_time : now;
}

PolledDescriptor::PolledDescriptor(Poller& poller, FileDescriptor descriptor)
    : poller_(poller), descriptor_(std::move(descriptor)) {
  epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, .data = {.ptr = this}};
  DODECA_CHECK(epoll_ctl(poller_.epoll_.get(), EPOLL_CTL_ADD, get(), &event) == 0);
}

// Closing is not enough: a child process keeps the registration alive between fork and exec.
PolledDescriptor::~PolledDescriptor() {
  epoll_ctl(poller_.epoll_.get(), EPOLL_CTL_DEL, get(), nullptr);
}

}  // namespace dodeca
