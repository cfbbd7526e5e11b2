#pragma once

// By this request, a gateway learns that a client has repeated a write through another gateway.

#include <vector>

#include "protocol/method_id.h"

namespace dodeca {

struct RequestAttempt {
  std::uint64_t invocation_hash = 0;  // Equal for all attempts of one S3 request.
  std::uint64_t number = 0;           // From 1.
};

// Served by every monitor from memory, from kFeatureVersion3.
struct RecordAttemptsRequest {
  static constexpr MethodId kMethod = MethodId::kRecordAttempts;
  struct Response {
    std::vector<std::uint64_t> highest_numbers;  // For each of `attempts`.
  };

  std::vector<RequestAttempt> attempts;
};

}  // namespace dodeca
