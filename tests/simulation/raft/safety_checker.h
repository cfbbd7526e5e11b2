#pragma once

#include <map>
#include <string>

#include "raft/core.h"

namespace dodeca::raft {

// The simulated state machine: a hash of every applied entry, in order.
std::uint64_t hash_entry(std::uint64_t state_hash, const LogEntry& entry);

struct VoterDisk {
  const PersistentState* state = nullptr;
  bool is_recovering = false;  // Rolled back, and known to be recovering.
};

// Observes all members from outside and records the first violated property.
class SafetyChecker {
 public:
  // Election safety; and the log of the leader holds every entry committed in an earlier term.
  void check_election(const Core& leader);
  // No two members apply different entries at one index. The first application of an entry must
  // also be in the log that every leader of a later term was elected with.
  void check_applied_entry(const CommittedEntry& committed, Term member_term);
  // No member whose disk lacks a committed entry could win an election on the present disks. This
  // finds a loss without waiting for the election that would expose it. `disks[i]` is of id i + 1.
  void check_electability(const Membership& members, const std::vector<VoterDisk>& disks);
  void check_state(LogIndex applied_index, std::uint64_t state_hash);
  void report_violation(std::string description);

  LogIndex get_committed_count() const { return commits_.size(); }
  const std::string& get_violation() const { return violation_; }

 private:
  struct Election {
    LogIndex snapshot_index = 0;
    std::vector<Term> entry_terms;
  };
  struct Commit {
    Term entry_term = 0;
    Term commit_term = 0;
    std::uint64_t state_hash = 0;
  };

  void check_leader_completeness(Term leader_term, const Election& election, LogIndex index);

  std::map<Term, Election> elections_;
  std::vector<Commit> commits_;  // The element at position i describes log index i + 1.
  std::string violation_;
};

}  // namespace dodeca::raft
