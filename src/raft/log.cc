#include "raft/log.h"

#include <algorithm>
#include <utility>

namespace dodeca::raft {

Log::Log(PersistentState state, Membership initial_members)
    : state_(std::move(state)),
      initial_members_(std::move(initial_members)),
      durable_index_(get_last_index()),
      submitted_index_(get_last_index()) {
  for (LogIndex index = get_snapshot_index() + 1; index <= get_last_index(); ++index) {
    if (std::holds_alternative<Membership>(get_entry(index).payload)) {
      membership_indexes_.push_back(index);
    }
  }
}

LogPosition Log::get_position(LogIndex index) const {
  if (index == get_snapshot_index()) return state_.snapshot.last;
  return {get_entry(index).term, index};
}

const LogEntry& Log::get_entry(LogIndex index) const {
  DODECA_CHECK(index > get_snapshot_index() && index <= get_last_index());
  return state_.entries[index - get_snapshot_index() - 1];
}

bool Log::matches_position(LogPosition position) const {
  if (position.index < get_snapshot_index()) return true;
  return position.index <= get_last_index() && get_position(position.index) == position;
}

const Membership& Log::get_membership_at(LogIndex index) const {
  const auto next = std::ranges::upper_bound(membership_indexes_, index);
  if (next != membership_indexes_.begin()) {
    return std::get<Membership>(get_entry(*std::prev(next)).payload);
  }
  return get_snapshot_index() > 0 ? state_.snapshot.members : initial_members_;
}

LogIndex Log::get_membership_index() const {
  return membership_indexes_.empty() ? 0 : membership_indexes_.back();
}

FoundingId Log::get_committed_founding_id() const {
  const FoundingId id = state_.hard_state.founding_id;
  return id == FoundingId::kUnknown && get_snapshot_index() > 0 ? FoundingId::kUnspecified : id;
}

FoundingId Log::find_founding_id() const {
  if (const FoundingId id = get_committed_founding_id(); id != FoundingId::kUnknown) return id;
  for (const LogEntry& entry : state_.entries) {
    if (const auto* start = std::get_if<StartEntry>(&entry.payload)) return start->founding_id;
  }
  return FoundingId::kUnknown;
}

void Log::set_founding_id(FoundingId id) {
  is_dirty_ |= std::exchange(state_.hard_state.founding_id, id) != id;
}

void Log::set_hard_state(HardState hard_state) {
  hard_state.founding_id = state_.hard_state.founding_id;
  is_dirty_ |= hard_state != state_.hard_state;
  state_.hard_state = hard_state;
}

LogIndex Log::append_entry(LogEntry entry) {
  if (std::holds_alternative<Membership>(entry.payload)) {
    membership_indexes_.push_back(get_last_index() + 1);
  }
  state_.entries.push_back(std::move(entry));
  is_dirty_ = true;
  return get_last_index();
}

void Log::truncate_entries(LogIndex first_index) {
  DODECA_CHECK(first_index > get_snapshot_index() && first_index <= get_last_index() + 1);
  state_.entries.resize(first_index - get_snapshot_index() - 1);
  std::erase_if(membership_indexes_, [&](LogIndex index) { return index >= first_index; });
  durable_index_ = std::min(durable_index_, first_index - 1);
  submitted_index_ = std::min(submitted_index_, first_index - 1);
  is_dirty_ = true;
}

void Log::set_snapshot(Snapshot snapshot) {
  const LogIndex last_index = snapshot.last.index;
  DODECA_CHECK(last_index > get_snapshot_index());
  if (matches_position(snapshot.last)) {
    const auto first = state_.entries.begin();
    state_.entries.erase(first, first + (last_index - get_snapshot_index()));
    std::erase_if(membership_indexes_, [&](LogIndex index) { return index <= last_index; });
  } else {
    truncate_entries(get_snapshot_index() + 1);
  }
  state_.snapshot = std::move(snapshot);
  is_dirty_ = is_snapshot_dirty_ = true;
}

std::optional<Write> Log::take_write() {
  if (!is_dirty_ || is_writing_) return std::nullopt;
  is_dirty_ = false;
  is_writing_ = true;
  const LogIndex previous_index = std::exchange(submitted_index_, get_last_index());
  if (std::exchange(is_snapshot_dirty_, false)) return state_;
  const auto first = state_.entries.begin() + (previous_index - get_snapshot_index());
  return LogUpdate{state_.hard_state, previous_index + 1, {first, state_.entries.end()}};
}

void Log::complete_write() {
  DODECA_CHECK(is_writing_);
  is_writing_ = false;
  ++completed_write_count_;
  durable_index_ = submitted_index_;
}

}  // namespace dodeca::raft
