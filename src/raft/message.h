#pragma once

// Messages between members. They may be lost, duplicated, delayed and reordered. These types are
// serialized: append fields and alternatives only.

#include "raft/persistent_state.h"

namespace dodeca::raft {

// The reply to a request of an earlier term. It has no fields, so the receiver cannot mistake it
// for a reply to a request of the present term.
struct TermNotice {};

// A pre-vote asks whether the sender could win the next term, and binds nobody.
struct VoteRequest {
  bool is_pre_vote = false;
  LogPosition last;
};

// A refused request gets no reply.
struct Vote {
  bool is_pre_vote = false;
  BootId candidate_boot_id{};
};

// Without entries, this is a heartbeat, a probe or a notice of a new commit index.
struct AppendRequest {
  LogPosition previous;
  std::vector<LogEntry> entries;
  LogIndex commit_index = 0;
  std::uint64_t round = 0;  // The leader's latest heartbeat round.
};

// The reply to an AppendRequest or a Snapshot.
struct AppendReply {
  bool is_accepted = false;
  // If accepted, the log matches and is durable up to this index. Otherwise, where to probe next.
  LogIndex index = 0;
  std::uint64_t round = 0;
};

struct Message {
  using Body = std::variant<TermNotice, VoteRequest, Vote, AppendRequest, Snapshot, AppendReply>;

  MonitorId source{};
  MonitorId destination{};
  // The state of the sender. `term` is its present term, also in a pre-vote.
  Term term = 0;
  BootId boot_id{};
  bool is_recovering = false;
  Body body;
  FoundingId founding_id = FoundingId::kUnknown;  // In a request, it may be uncommitted.
  bool is_founding_committed = false;
};

// Checks what can be checked without the state of the receiver.
Status validate_message(const Message& message);

}  // namespace dodeca::raft
