#include "simulation/raft/safety_checker.h"

#include "common/serialization.h"

namespace dodeca::raft {
namespace {

LogPosition get_last_position(const PersistentState& state) {
  if (state.entries.empty()) return state.snapshot.last;
  return {state.entries.back().term, state.snapshot.last.index + state.entries.size()};
}

bool contains_position(const PersistentState& state, LogPosition position) {
  if (position.index <= state.snapshot.last.index) return true;
  const std::size_t offset = position.index - state.snapshot.last.index - 1;
  return offset < state.entries.size() && state.entries[offset].term == position.term;
}

}  // namespace

std::uint64_t hash_entry(std::uint64_t state_hash, const LogEntry& entry) {
  return mix_bits(state_hash + 1) ^ std::hash<std::string>()(serialize(entry));
}

void SafetyChecker::check_election(const Core& leader) {
  const Log& log = leader.get_log();
  Election election{log.get_snapshot_index()};
  for (LogIndex index = election.snapshot_index + 1; index <= log.get_last_index(); ++index) {
    election.entry_terms.push_back(log.get_entry(index).term);
  }
  for (LogIndex index = 1; index <= commits_.size(); ++index) {
    check_leader_completeness(leader.get_term(), election, index);
  }
  if (!elections_.emplace(leader.get_term(), std::move(election)).second) {
    report_violation(fmt::format("election safety: two leaders in term={}", leader.get_term()));
  }
}

void SafetyChecker::check_applied_entry(const CommittedEntry& committed, Term member_term) {
  const LogIndex index = committed.index;
  const std::uint64_t previous_hash = index == 1 ? 0 : commits_.at(index - 2).state_hash;
  const std::uint64_t state_hash = hash_entry(previous_hash, committed.entry);
  if (index > commits_.size()) {
    commits_.push_back({committed.entry.term, member_term, state_hash});
    for (const auto& [term, election] : elections_)
      check_leader_completeness(term, election, index);
  }
  check_state(index, state_hash);
}

void SafetyChecker::check_electability(const Membership& members,
                                       const std::vector<VoterDisk>& disks) {
  if (commits_.empty()) return;
  const LogPosition committed{commits_.back().entry_term, commits_.size()};
  for (const VoterDisk& candidate : disks) {
    if (contains_position(*candidate.state, committed)) continue;
    const auto get_vote = [&](MonitorId id) {
      const VoterDisk& voter = disks.at(to_integer(id) - 1);
      const bool is_granted =
          get_last_position(*voter.state) <= get_last_position(*candidate.state);
      return make_acknowledgement(is_granted ? 1 : 0, voter.is_recovering);
    };
    if (find_quorum_value(members, get_vote) == 0) continue;
    report_violation(fmt::format("electability: a member without the committed index={} could win",
                                 committed.index));
  }
}

void SafetyChecker::check_state(LogIndex applied_index, std::uint64_t state_hash) {
  if (commits_.at(applied_index - 1).state_hash == state_hash) return;
  report_violation(fmt::format("agreement: states differ at index={}", applied_index));
}

void SafetyChecker::report_violation(std::string description) {
  if (violation_.empty()) violation_ = std::move(description);
}

void SafetyChecker::check_leader_completeness(Term leader_term, const Election& election,
                                              LogIndex index) {
  const Commit& commit = commits_[index - 1];
  if (leader_term <= commit.commit_term || index <= election.snapshot_index) return;
  const std::size_t offset = index - election.snapshot_index - 1;
  if (offset < election.entry_terms.size() && election.entry_terms[offset] == commit.entry_term) {
    return;
  }
  report_violation(fmt::format("durability: the leader of term={} lacks index={} of commit_term={}",
                               leader_term, index, commit.commit_term));
}

}  // namespace dodeca::raft
