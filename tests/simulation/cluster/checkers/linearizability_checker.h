#pragma once

#include <cstdint>
#include <optional>
#include <span>

namespace dodeca {

// The value of a key before its first write and after a deletion. Other values are written once.
inline constexpr std::uint64_t kAbsentValue = 0;
inline constexpr std::uint64_t kNeverCompleted = UINT64_MAX;

// One operation on one key. The times of a history are distinct sequence numbers.
struct KeyAccess {
  bool is_write = false;
  std::uint64_t value = kAbsentValue;
  std::uint64_t start_time = 0;
  // A write that failed may take effect at any later time, or never.
  std::uint64_t end_time = kNeverCompleted;
  // Of a conditional write. It is kAbsentValue, or a value that an earlier read has returned.
  std::optional<std::uint64_t> expected_value;
};

// Returns the index of the first access at whose end `history` is not linearizable, if any.
// Requires: every read completed, and at most 64 completed or observed accesses overlap.
std::optional<std::size_t> find_nonlinearizable_access(std::span<const KeyAccess> history);

}  // namespace dodeca
