#pragma once

#include <deque>
#include <map>

#include "raft/follower_progress.h"

namespace dodeca::raft {

inline constexpr std::size_t kMaxCommandSize = 16 << 20;
inline constexpr LogIndex kMaxUncommittedEntries = 4096;

enum class Role { kFollower, kPreCandidate, kCandidate, kLeader };

// A linearizable read that waits for a heartbeat round and for the state machine.
struct ReadRequest {
  Term term = 0;
  std::uint64_t round = 0;
  LogIndex index = 0;
};

struct CommittedEntry {
  LogIndex index = 0;
  LogEntry entry;
};

// The protocol of one member, without I/O or a clock; docs/consensus.md describes it. The host
// passes inputs in any order and at any time, also during a write, and then takes the outputs.
//
// core.cc has the inputs, outputs and follower; election.cc and leader.cc have the other roles.
class Core {
 public:
  // `boot_id` must be random: it identifies this process and seeds its election timeouts.
  Core(MonitorId id, BootId boot_id, PersistentState state, Membership initial_members);

  // Inputs.
  void handle_tick();
  // Returns an error for a message that no correct member sends.
  Status handle_message(Message message);
  // Reports that the last result of take_write is durable.
  void complete_write();
  // Replaces the applied entries by `state`. Requires: an entry was applied since the snapshot.
  void compact_log(Buffer state);

  // Requests. Each returns kNotLeader on a member that is not the leader.
  Result<LogPosition> propose_command(Buffer command);
  Result<ReadRequest> start_read();
  // These return kUnavailable while is_membership_settled is false. They change nothing if the
  // membership is already as requested. The leader promotes a learner when it has caught up.
  Status add_learner(RaftMember member);
  Status remove_member(MonitorId id);
  // Steps down if this member leads, and lets the others campaign first.
  void resign_leadership();
  // While it is set, this member campaigns only after the others have had time for an election.
  void set_campaign_deferred(bool is_deferred) { is_campaign_deferred_ = is_deferred; }

  // Outputs.
  std::optional<Write> take_write();
  // A message is returned only when the state that it depends on is durable.
  std::vector<Message> take_messages();
  // Returns a snapshot that the state machine must load before it applies another entry.
  std::optional<Snapshot> take_snapshot_to_load();
  std::optional<CommittedEntry> take_committed_entry();

  const Log& get_log() const { return log_; }
  Role get_role() const { return role_; }
  Term get_term() const { return log_.get_hard_state().term; }
  std::optional<MonitorId> get_leader() const { return leader_; }
  LogIndex get_commit_index() const { return commit_index_; }
  LogIndex get_applied_index() const { return applied_index_; }
  bool is_recovering() const;
  // The leader has reported committed entries that this follower has not received.
  bool lacks_committed_entries() const {
    return role_ == Role::kFollower && commit_index_ < leader_commit_index_;
  }
  bool is_leader_of_term(Term term) const { return role_ == Role::kLeader && term == get_term(); }
  // This member leads, and has applied every entry of earlier terms.
  bool is_established_leader() const;
  // This member is an established leader, and its membership is committed.
  bool is_membership_settled() const;
  bool is_read_complete(const ReadRequest& request) const;
  // On the leader: the recovered voters that replied within an election timeout, and that have
  // acknowledged `min_round` or a later one.
  std::vector<MonitorId> get_active_voters(std::uint64_t min_round = 0) const;
  std::uint64_t get_round() const { return round_; }

 private:
  struct HeldMessage {
    std::uint64_t required_write_count = 0;
    Message message;
  };

  Message make_message(MonitorId destination, Message::Body body) const;
  void send_when_durable(MonitorId destination, Message::Body body);
  void become_follower();
  Status follow_leader(MonitorId leader);
  Status handle_append_request(MonitorId source, AppendRequest request);
  Status handle_snapshot(MonitorId source, FoundingId founding_id, Snapshot snapshot);
  Status check_uncommitted(LogIndex conflict_index) const;
  LogIndex find_probe_index(LogIndex rejected_index) const;

  void reset_election_timer();
  bool can_campaign() const;
  void start_campaign(Role role);
  void handle_vote_request(const Message& message, const VoteRequest& request);
  void handle_vote(const Message& message, const Vote& vote);
  void count_votes();

  void become_leader();
  std::uint64_t start_round();
  void handle_leader_tick();
  Status handle_append_reply(const Message& message, const AppendReply& reply);
  void advance_commit_index();
  void promote_learner(MonitorId id);
  void append_membership(Membership members);
  void update_followers();
  void collect_requests(std::vector<Message>& messages);
  std::uint64_t get_confirmed_round() const;
  bool is_active_member(MonitorId id) const;
  Status check_leadership() const;
  Status check_membership_settled() const;

  const MonitorId id_;
  const BootId boot_id_;
  Log log_;
  Role role_ = Role::kFollower;
  std::optional<MonitorId> leader_;
  LogIndex commit_index_;
  LogIndex leader_commit_index_ = 0;  // Of the last AppendRequest.
  LogIndex applied_index_ = 0;
  std::optional<LogIndex> start_entry_index_;  // The first applied start entry of this process.
  std::deque<HeldMessage> held_messages_;

  std::uint64_t random_state_;
  // Ticks since the last message from a leader, vote or campaign. On the leader: since the last
  // heartbeat round that a quorum confirmed.
  int elapsed_ticks_ = 0;
  int election_timeout_ticks_ = 0;
  bool is_campaign_deferred_ = false;
  bool has_refused_candidate_ = false;  // For its log, since the last leader or campaign.
  std::map<MonitorId, Acknowledgement> votes_;

  // Valid on the leader only.
  std::map<MonitorId, FollowerProgress> followers_;
  LogIndex term_start_index_ = 0;
  // Each heartbeat and each read starts a round. Every append carries the latest one.
  std::uint64_t round_ = 0;
  std::uint64_t quorum_check_round_ = 0;
  int heartbeat_ticks_ = 0;
  // Like a follower, the leader acknowledges a round when its earlier changes are durable.
  std::uint64_t durable_round_ = 0;
  std::uint64_t submitted_round_ = 0;  // When the last write began.
  int stalled_ticks_ = 0;              // For which the present write has been pending.
};

}  // namespace dodeca::raft
