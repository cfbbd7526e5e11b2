#pragma once

#include "common/time.h"
#include "runtime/linux/file_descriptor.h"
#include "runtime/synchronization.h"

namespace dodeca {

// An epoll instance.
class Poller {
 public:
  Poller();

  // Blocks for at most `timeout`, rounded up to 1 ms, and updates the descriptors that have events.
  // Their waiters become ready but do not run.
  void poll_events(Duration timeout);
  // Blocks for `timeout`, or until a descriptor of add_urgent_input has an event.
  // The next poll_events reports that event.
  void wait_for_urgent_input(Duration timeout);
  // The registration ends when the descriptor is closed.
  void add_urgent_input(int descriptor);

 private:
  friend class PolledDescriptor;
  FileDescriptor epoll_;
  FileDescriptor urgent_epoll_;
  TimePoint last_poll_time_ = TimePoint::min();  // All earlier events have been reported.
};

// A non-blocking descriptor that is registered once, edge-triggered. Its user clears a readiness
// flag when a system call shows that the descriptor is exhausted; the next event sets it again.
class PolledDescriptor {
 public:
  struct Readiness {
    bool is_ready = false;
    Notifier became_ready;
  };

  PolledDescriptor(Poller& poller, FileDescriptor descriptor);
  PolledDescriptor(const PolledDescriptor&) = delete;
  ~PolledDescriptor();

  int get() const { return descriptor_.get(); }

  Readiness input;
  Readiness output;
  // The peer has closed its output or the connection has failed. No further event will say so.
  bool has_hung_up = false;
  // No unread input arrived earlier. It advances only while input.is_ready is false.
  TimePoint min_input_time = TimePoint::min();

 private:
  friend class Poller;
  Poller& poller_;
  FileDescriptor descriptor_;
  bool has_had_event_ = false;  // The first event also covers the time before the registration.
};

}  // namespace dodeca
