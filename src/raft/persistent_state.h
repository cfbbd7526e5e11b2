#pragma once

// What a member keeps on disk. These types are serialized: append fields and alternatives only.

#include <optional>
#include <variant>

#include "common/buffer.h"
#include "raft/membership.h"

namespace dodeca::raft {

using Term = std::uint64_t;
using LogIndex = std::uint64_t;  // The first entry has index 1.

// Tells apart groups that were founded separately with the same members.
enum class FoundingId : std::uint64_t {
  kUnknown = 0,
  kUnspecified = 1,  // Of a group that a recovery, or a release before 0.3, has founded.
};

// A log whose last position is greater is more up to date.
struct LogPosition {
  Term term = 0;
  LogIndex index = 0;

  auto operator<=>(const LogPosition&) const = default;
};

// The process with `boot_id` is recovered once its log holds this entry as committed. Every leader
// begins its term with its own start entry, which also commits the entries of earlier terms.
struct StartEntry {
  BootId boot_id{};
  FoundingId founding_id = FoundingId::kUnspecified;  // Counts only in a log's first start entry.

  bool operator==(const StartEntry&) const = default;
};

struct LogEntry {
  using Payload = std::variant<StartEntry, Buffer, Membership>;  // A Buffer is a command.

  Term term = 0;
  Payload payload;

  bool operator==(const LogEntry&) const = default;
};

// Replaces the entries up to `last`. It does not record their start entries.
struct Snapshot {
  LogPosition last;
  Membership members;
  Buffer state;

  bool operator==(const Snapshot&) const = default;
};

struct HardState {
  Term term = 0;
  std::optional<BootId> voted_boot_id;
  FoundingId founding_id = FoundingId::kUnknown;  // Set once it is known to be committed.

  bool operator==(const HardState&) const = default;
};

struct PersistentState {
  HardState hard_state;
  Snapshot snapshot;
  std::vector<LogEntry> entries;  // These follow the snapshot.

  bool operator==(const PersistentState&) const = default;
};

// A change that keeps the snapshot. `entries` replace the log from `first_index` on.
struct LogUpdate {
  HardState hard_state;
  LogIndex first_index = 0;
  std::vector<LogEntry> entries;
};

// One atomic write: an update, or a replacement of the whole state.
using Write = std::variant<LogUpdate, PersistentState>;

// Returns kCorruption if an update would leave a gap or overwrite the snapshot.
Status apply_write(PersistentState& state, Write write);

}  // namespace dodeca::raft
