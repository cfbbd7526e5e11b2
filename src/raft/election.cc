// The part of Core that campaigns and votes.

#include "raft/core.h"

namespace dodeca::raft {

void Core::reset_election_timer() {
  elapsed_ticks_ = 0;
  election_timeout_ticks_ =
      kMinElectionTicks + mix_bits(++random_state_) % (kMaxElectionTicks - kMinElectionTicks + 1);
}

// Members can disagree about an uncommitted promotion or removal. A non-voter that others count as
// a voter may then have the only log that can win, so it campaigns if it has blocked a candidate.
bool Core::can_campaign() const {
  return is_voter(log_.get_membership(), id_) || has_refused_candidate_;
}

void Core::start_campaign(Role role) {
  role_ = role;
  has_refused_candidate_ = false;
  const bool is_pre_vote = role == Role::kPreCandidate;
  if (!is_pre_vote) log_.set_hard_state({get_term() + 1, boot_id_});
  reset_election_timer();
  votes_ = {{id_, make_acknowledgement(1, is_recovering())}};
  for (const RaftMember& member : log_.get_membership()) {
    if (!member.is_voter || member.id == id_) continue;
    send_when_durable(member.id, VoteRequest{is_pre_vote, log_.get_last_position()});
  }
  count_votes();
}

// The membership of the candidate decides whose votes count, so a member votes even if its own log
// does not list it or the candidate.
void Core::handle_vote_request(const Message& message, const VoteRequest& request) {
  if (request.last < log_.get_last_position()) {
    has_refused_candidate_ = true;
    return;
  }
  if (request.is_pre_vote) {
    if (role_ == Role::kLeader || (leader_ && elapsed_ticks_ < kMinElectionTicks)) return;
  } else {
    if (log_.get_hard_state().voted_boot_id.value_or(message.boot_id) != message.boot_id) return;
    log_.set_hard_state({get_term(), message.boot_id});
    if (role_ == Role::kPreCandidate) become_follower();
    reset_election_timer();
  }
  send_when_durable(message.source, Vote{request.is_pre_vote, message.boot_id});
}

void Core::handle_vote(const Message& message, const Vote& vote) {
  if (role_ != (vote.is_pre_vote ? Role::kPreCandidate : Role::kCandidate)) return;
  if (vote.candidate_boot_id != boot_id_) return;
  if (!is_voter(log_.get_membership(), message.source)) return;
  votes_[message.source].raise_to(1, message.is_recovering);
  count_votes();
}

void Core::count_votes() {
  if (!log_.is_durable()) return;  // The own vote and log count only when they are on disk.
  if (find_quorum_value(log_.get_membership(), [&](MonitorId id) { return votes_[id]; }) == 0) {
    return;
  }
  if (role_ == Role::kPreCandidate) {
    start_campaign(Role::kCandidate);
  } else {
    become_leader();
  }
}

}  // namespace dodeca::raft
