#pragma once

#include <algorithm>

#include "protocol/attempt_protocol.h"
#include "runtime/task.h"

namespace dodeca {

// Asks the monitors for later attempts of `attempt`, and records it there if it is a retry.
struct AttemptQuery : UnlinkingListHook {
  // Merges `record` into the answer if it is a later attempt of the same invocation. `send_time` is
  // that of the probe which has returned it.
  void add_record(const RequestAttempt& record, TimePoint send_time) {
    if (record.invocation_hash != attempt.invocation_hash || record.number <= attempt.number) {
      return;
    }
    has_later_attempt = true;
    max_signing_time = std::max(max_signing_time, record.signing_time);
    max_arrival_time = std::max(max_arrival_time, send_time - record.age);
  }

  RequestAttempt attempt;
  TimePoint arrival_time;
  std::uint64_t sequence_number = 0;  // Of the MajorityProbe.

  bool has_later_attempt = false;
  // Of the later attempts. A monitor recorded one of them after max_arrival_time.
  WallTime max_signing_time;
  TimePoint max_arrival_time = TimePoint::min();
};

}  // namespace dodeca
