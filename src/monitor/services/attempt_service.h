#pragma once

#include <deque>
#include <unordered_map>

#include "common/result.h"
#include "protocol/attempt_protocol.h"
#include "runtime/task.h"

namespace dodeca {

// Keeps the highest attempt number of the S3 requests that clients have repeated most recently.
class AttemptService {
 public:
  static constexpr std::size_t kCapacity = 1 << 18;

  Task<Result<RecordAttemptsRequest::Response>> handle_request(RecordAttemptsRequest request);

 private:
  std::unordered_map<std::uint64_t, std::uint64_t> highest_numbers_;  // By invocation hash.
  std::deque<std::uint64_t> insertion_order_;
};

}  // namespace dodeca
