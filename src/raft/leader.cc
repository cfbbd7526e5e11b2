// The part of Core that replicates, commits, confirms reads and changes the membership.

#include <algorithm>

#include "raft/core.h"

namespace dodeca::raft {

void Core::become_leader() {
  role_ = Role::kLeader;
  leader_ = id_;
  elapsed_ticks_ = heartbeat_ticks_ = 0;
  quorum_check_round_ = start_round();
  update_followers();
  StartEntry start_entry{boot_id_};
  if (log_.get_last_index() == 0) {
    append_membership(log_.get_membership());
    start_entry.founding_id = FoundingId{mix_bits(to_integer(boot_id_)) | 2};
  }
  term_start_index_ = log_.append_entry({get_term(), start_entry});
}

void Core::resign_leadership() {
  if (role_ != Role::kLeader) return;
  become_follower();
  election_timeout_ticks_ += kDeferralTicks;
}

std::uint64_t Core::start_round() {
  ++round_;
  if (log_.is_durable()) durable_round_ = round_;
  return round_;
}

void Core::handle_leader_tick() {
  for (auto& [id, follower] : followers_) follower.handle_tick();
  stalled_ticks_ += !log_.is_durable();
  if (++heartbeat_ticks_ >= kHeartbeatTicks) {
    heartbeat_ticks_ = 0;
    start_round();
  }
  if (get_confirmed_round() >= quorum_check_round_) {
    elapsed_ticks_ = 0;
    quorum_check_round_ = get_confirmed_round() + 1;
  }
  advance_commit_index();  // The own acknowledgement gains weight when this member recovers.
  // A non-voter leads only until the voters have its log.
  const bool must_resign = is_membership_settled() && !is_voter(log_.get_membership(), id_);
  if (must_resign || stalled_ticks_ > kMaxStalledTicks || ++elapsed_ticks_ > kMaxElectionTicks)
    become_follower();
}

Status Core::handle_append_reply(const Message& message, const AppendReply& reply) {
  const auto follower = followers_.find(message.source);
  if (follower == followers_.end()) return {};
  if (reply.index > log_.get_last_index() || reply.round > round_) {
    return make_error(ErrorCode::kInvalidArgument,
                      "reply index={} round={} exceeds last_index={} or round={}", reply.index,
                      reply.round, log_.get_last_index(), round_);
  }
  follower->second.handle_reply(reply, message.is_recovering, log_);
  if (message.is_recovering &&
      follower->second.claim_start_entry(message.boot_id, reply, log_.get_last_index() + 1)) {
    log_.append_entry({get_term(), StartEntry{message.boot_id}});
  }
  advance_commit_index();
  promote_learner(message.source);
  return {};
}

void Core::advance_commit_index() {
  const LogIndex index = find_quorum_value(log_.get_membership(), [&](MonitorId id) {
    return id == id_ ? make_acknowledgement(log_.get_durable_index(), is_recovering())
                     : followers_.at(id).get_match_index();
  });
  // A quorum does not commit an entry of an earlier term (Figure 8 of the Raft paper).
  if (index >= term_start_index_) commit_index_ = std::max(commit_index_, index);
}

std::uint64_t Core::get_confirmed_round() const {
  return find_quorum_value(log_.get_membership(), [&](MonitorId id) {
    return id == id_ ? make_acknowledgement(durable_round_, is_recovering())
                     : followers_.at(id).get_acknowledged_round();
  });
}

// These requests do not wait for the own disk: the leader counts only its durable entries.
void Core::collect_requests(std::vector<Message>& messages) {
  for (auto& [id, follower] : followers_) {
    while (std::optional<Message::Body> body = follower.take_request(log_, commit_index_, round_)) {
      messages.push_back(make_message(id, std::move(*body)));
    }
  }
}

Result<LogPosition> Core::propose_command(Buffer command) {
  DODECA_RETURN_IF_ERROR(check_leadership());
  if (command.size() > kMaxCommandSize) {
    return make_error(ErrorCode::kInvalidArgument, "command size={} exceeds max_size={}",
                      command.size(), kMaxCommandSize);
  }
  if (log_.get_last_index() - commit_index_ >= kMaxUncommittedEntries) {
    return make_error(ErrorCode::kOverloaded, "the log has max_uncommitted_entries={}",
                      kMaxUncommittedEntries);
  }
  return LogPosition{get_term(), log_.append_entry({get_term(), std::move(command)})};
}

Result<ReadRequest> Core::start_read() {
  DODECA_RETURN_IF_ERROR(check_leadership());
  return ReadRequest{get_term(), start_round(), std::max(commit_index_, term_start_index_)};
}

bool Core::is_read_complete(const ReadRequest& request) const {
  return is_leader_of_term(request.term) && applied_index_ >= request.index &&
         get_confirmed_round() >= request.round;
}

Status Core::add_learner(RaftMember member) {
  DODECA_RETURN_IF_ERROR(check_membership_settled());
  Membership members = log_.get_membership();
  if (const RaftMember* existing = find_member(members, member.id)) {
    member.is_voter = existing->is_voter;
    if (member == *existing) return {};
    return make_error(ErrorCode::kAlreadyExists, "member id={} exists with name={} address={}",
                      to_integer(member.id), existing->name, format_address(existing->address));
  }
  member.is_voter = false;
  members.push_back(std::move(member));
  DODECA_RETURN_IF_ERROR(validate_membership(members));
  append_membership(std::move(members));
  return {};
}

Status Core::remove_member(MonitorId id) {
  DODECA_RETURN_IF_ERROR(check_membership_settled());
  Membership members = log_.get_membership();
  if (std::erase_if(members, [&](const RaftMember& member) { return member.id == id; }) == 0) {
    return {};
  }
  DODECA_RETURN_IF_ERROR(validate_membership(members));
  const auto get_activity = [&](MonitorId voter) {
    return make_acknowledgement(is_active_member(voter) ? 1 : 0, /*is_recovering=*/false);
  };
  if (find_quorum_value(members, get_activity) == 0) {
    return make_error(ErrorCode::kUnsafe,
                      "without member id={}, the active voters would not be a quorum",
                      to_integer(id));
  }
  append_membership(std::move(members));
  return {};
}

void Core::promote_learner(MonitorId id) {
  if (is_voter(log_.get_membership(), id) || !is_membership_settled()) return;
  // A leader that is not a voter is about to step down.
  if (!is_voter(log_.get_membership(), id_)) return;
  if (followers_.at(id).get_match_index().recovered_value < commit_index_) return;
  Membership members = log_.get_membership();
  std::ranges::find(members, id, &RaftMember::id)->is_voter = true;
  append_membership(std::move(members));
}

void Core::append_membership(Membership members) {
  log_.append_entry({get_term(), std::move(members)});
  update_followers();
}

void Core::update_followers() {
  const Membership& members = log_.get_membership();
  std::erase_if(followers_,
                [&](const auto& item) { return find_member(members, item.first) == nullptr; });
  for (const RaftMember& member : members) {
    if (member.id != id_) followers_.try_emplace(member.id, log_.get_last_index() + 1);
  }
}

bool Core::is_established_leader() const {
  return role_ == Role::kLeader && applied_index_ >= term_start_index_;
}

// A change before the first commit of the term could compete with an uncommitted change of an
// earlier leader, and the quorums of the two need not intersect.
bool Core::is_membership_settled() const {
  return is_established_leader() && log_.get_membership_index() <= commit_index_;
}

bool Core::is_active_member(MonitorId id) const {
  return id == id_ ? !is_recovering() && stalled_ticks_ < kMaxElectionTicks
                   : followers_.at(id).is_active();
}

std::vector<MonitorId> Core::get_active_voters(std::uint64_t min_round) const {
  std::vector<MonitorId> voters;
  if (role_ != Role::kLeader) return voters;
  for (const RaftMember& member : log_.get_membership()) {
    if (!member.is_voter || !is_active_member(member.id)) continue;
    const std::uint64_t round =
        member.id == id_ ? durable_round_
                         : followers_.at(member.id).get_acknowledged_round().recovered_value;
    if (round >= min_round) voters.push_back(member.id);
  }
  return voters;
}

Status Core::check_leadership() const {
  if (role_ == Role::kLeader) return {};
  return make_error(ErrorCode::kNotLeader, "monitor id={} is not the leader of term={}",
                    to_integer(id_), get_term());
}

Status Core::check_membership_settled() const {
  DODECA_RETURN_IF_ERROR(check_leadership());
  if (is_membership_settled()) return {};
  return make_error(ErrorCode::kUnavailable,
                    "membership_index={} or term_start_index={} is not applied yet",
                    log_.get_membership_index(), term_start_index_);
}

}  // namespace dodeca::raft
