#pragma once

#include <cstdint>

#include "common/time.h"

namespace dodeca {

// One attempt of an S3 write. Majority probes carry it, so that a gateway learns that a client has
// repeated a write through another gateway.
struct RequestAttempt {
  bool is_retry() const { return number > 1; }

  std::uint64_t invocation_hash = 0;  // Equal for all attempts of one S3 request.
  std::uint64_t number = 0;           // From 1.
  WallTime signing_time;              // By the client's clock, or zero.
  Duration age{};  // Since it arrived at its gateway, when this message was sent.
};

}  // namespace dodeca
