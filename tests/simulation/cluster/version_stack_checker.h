#pragma once

#include <span>

#include "common/object_version.h"
#include "simulation/cluster/linearizability_checker.h"

namespace dodeca {

// One operation on the versions of one object.
struct StackAccess {
  enum class Kind : std::uint8_t { kAdd, kRemove, kReadLatest };

  Kind kind = Kind::kReadLatest;
  VersionId id;  // Of an addition or a removal.
  // Of the added or the read version. A delete marker and an empty stack have kAbsentValue.
  std::uint64_t value = kAbsentValue;
  std::uint64_t start_time = 0;
  std::uint64_t end_time = kNeverCompleted;
  std::optional<std::uint64_t> expected_value;  // Of a conditional addition.
};

// Returns the index of the first access at whose end `history` is not linearizable as a stack whose
// ids ascend. Requires: each id has one addition, and at most one removal.
std::optional<std::size_t> find_invalid_stack_access(std::span<const StackAccess> history);

}  // namespace dodeca
