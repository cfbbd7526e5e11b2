#pragma once

#include <boost/container/small_vector.hpp>
#include <deque>
#include <span>
#include <unordered_map>
#include <vector>

#include "protocol/attempt_protocol.h"

namespace dodeca {

// Keeps the retries of the S3 writes that clients have repeated most recently.
class AttemptService {
 public:
  static constexpr std::size_t kCapacity = 1 << 18;  // In invocation hashes.

  // Records the retries among `attempts`. Returns the records that have the invocation_hash of one
  // of `attempts`, and a higher number.
  std::vector<RequestAttempt> exchange_attempts(std::span<const RequestAttempt> attempts,
                                                TimePoint now);

 private:
  struct Record {
    std::uint64_t number = 0;
    WallTime signing_time;
    TimePoint arrival_time;
  };

  void insert_record(std::uint64_t invocation_hash, Record record);

  // By invocation hash, and then by descending number.
  std::unordered_map<std::uint64_t, boost::container::small_vector<Record, 1>> records_;
  std::deque<std::uint64_t> insertion_order_;
};

}  // namespace dodeca
