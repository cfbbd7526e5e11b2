#pragma once

#include "raft/persistent_state.h"

namespace dodeca::raft {

// The in-memory copy of the persistent state. It tracks which changes are durable, and merges all
// changes made during one write into the next write (group commit).
class Log {
 public:
  // `state` must be durable. `initial_members` apply while it contains no membership.
  Log(PersistentState state, Membership initial_members);

  const HardState& get_hard_state() const { return state_.hard_state; }
  const Snapshot& get_snapshot() const { return state_.snapshot; }
  LogIndex get_snapshot_index() const { return state_.snapshot.last.index; }
  LogIndex get_last_index() const { return get_snapshot_index() + state_.entries.size(); }
  // Requires: `index` is in [snapshot index, last index].
  LogPosition get_position(LogIndex index) const;
  LogPosition get_last_position() const { return get_position(get_last_index()); }
  // Requires: `index` is in (snapshot index, last index].
  const LogEntry& get_entry(LogIndex index) const;
  // Positions before the snapshot are committed, so they match the log of any present leader.
  bool matches_position(LogPosition position) const;

  // The membership in effect is the last one in the log, committed or not.
  const Membership& get_membership() const { return get_membership_at(get_last_index()); }
  const Membership& get_membership_at(LogIndex index) const;
  // Returns 0 if no entry after the snapshot holds a membership.
  LogIndex get_membership_index() const;

  // Returns kUnknown until the id is known to be committed.
  FoundingId get_committed_founding_id() const;
  // Returns kUnknown only if the log has never had a start entry.
  FoundingId find_founding_id() const;

  void set_founding_id(FoundingId id);
  // Keeps the founding id.
  void set_hard_state(HardState hard_state);
  LogIndex append_entry(LogEntry entry);
  // Removes the entries from `first_index` on. Requires: `first_index` is after the snapshot.
  void truncate_entries(LogIndex first_index);
  // Keeps the entries after `snapshot` only if the log matches its last position.
  void set_snapshot(Snapshot snapshot);

  // Returns nothing if nothing has changed or the previous write is not complete.
  std::optional<Write> take_write();
  void complete_write();
  LogIndex get_durable_index() const { return durable_index_; }
  std::uint64_t get_completed_write_count() const { return completed_write_count_; }
  // The present state is durable when this number of writes has completed.
  std::uint64_t get_required_write_count() const {
    return completed_write_count_ + is_writing_ + is_dirty_;
  }
  bool is_durable() const { return !is_writing_ && !is_dirty_; }

 private:
  PersistentState state_;
  Membership initial_members_;
  std::vector<LogIndex> membership_indexes_;  // Ascending, and after the snapshot.

  LogIndex durable_index_;
  LogIndex submitted_index_;  // Entries up to here are durable or in the running write.
  std::uint64_t completed_write_count_ = 0;
  bool is_dirty_ = false;
  bool is_snapshot_dirty_ = false;
  bool is_writing_ = false;
};

}  // namespace dodeca::raft
