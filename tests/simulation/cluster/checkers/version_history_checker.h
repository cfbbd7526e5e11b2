#pragma once

// Checks the operations on one name of a versioned bucket against a stack of versions.

#include <optional>
#include <string>
#include <vector>

#include "simulation/cluster/checkers/linearizability_checker.h"

namespace dodeca {

// Selects whichever version is the null version.
inline constexpr std::uint64_t kNullTarget = UINT64_MAX;

// Each write has its own value. The times of a history are distinct sequence numbers.
struct VersionAccess {
  enum class Kind : std::uint8_t {
    kPut,
    kDelete,    // Writes a delete marker, or without versioning, removes the null version.
    kReadHead,  // `value` is its result, and kAbsentValue for a delete marker.
    // These three select a version by `value`.
    kReadVersion,
    kRemove,
    kSetHold,
  };
  enum class Mode : std::uint8_t { kUnknown, kUnversioned, kSuspended, kEnabled };
  enum class Outcome : std::uint8_t { kSuccess, kAbsent, kLocked, kNullMarker };

  Kind kind = Kind::kReadHead;
  std::uint64_t value = kAbsentValue;
  std::uint64_t start_time = 0;
  // An operation that failed may take effect at any later time, or never.
  std::uint64_t end_time = kNeverCompleted;
  Mode mode = Mode::kUnknown;                   // Of a write, as its result shows.
  std::optional<std::uint64_t> expected_value;  // Of a conditional write.
  Outcome outcome = Outcome::kSuccess;
  bool has_hold = false;  // What a write or kSetHold requests.
};

// Requires: `history` has at most 64 accesses, and its reads have completed.
bool is_stack_linearizable(std::span<const VersionAccess> history);

// The values of one name, from the latest, that a listing in [start_time, end_time] has returned.
// It omits the delete markers that are null versions, or whose writes have failed.
struct VersionListing {
  std::vector<std::uint64_t> values;
  std::uint64_t start_time = 0;
  std::uint64_t end_time = 0;
};

// Returns a description if `listing` misses a version, shows a removed one, or has a wrong order.
std::optional<std::string> find_listing_violation(std::span<const VersionAccess> history,
                                                  const VersionListing& listing);

std::string format_version_access(const VersionAccess& access);

}  // namespace dodeca
