#include "raft/core.h"

#include <algorithm>

namespace dodeca::raft {
namespace {

// Bounds memory while the disk stalls. The protocol tolerates the loss of any message.
constexpr std::size_t kMaxHeldMessages = 4096;

bool is_request(const Message::Body& body) {
  return std::holds_alternative<VoteRequest>(body) || std::holds_alternative<AppendRequest>(body) ||
         std::holds_alternative<Snapshot>(body);
}

}  // namespace

Core::Core(MonitorId id, BootId boot_id, PersistentState state, Membership initial_members)
    : id_(id),
      boot_id_(boot_id),
      log_(std::move(state), std::move(initial_members)),
      commit_index_(log_.get_snapshot_index()),
      random_state_(to_integer(boot_id)) {
  reset_election_timer();
}

void Core::handle_tick() {
  if (role_ == Role::kLeader) {
    handle_leader_tick();
  } else if (++elapsed_ticks_ >=
             election_timeout_ticks_ + (is_campaign_deferred_ ? kDeferralTicks : 0)) {
    become_follower();
    reset_election_timer();
    if (can_campaign()) start_campaign(Role::kPreCandidate);
  }
}

Status Core::handle_message(Message message) {
  DODECA_RETURN_IF_ERROR(validate_message(message));
  if (message.destination != id_) {
    return make_error(ErrorCode::kInvalidArgument, "message for destination={} reached id={}",
                      to_integer(message.destination), to_integer(id_));
  }
  const FoundingId founding_id = log_.get_committed_founding_id();
  if (founding_id != FoundingId::kUnknown && message.founding_id != FoundingId::kUnknown &&
      message.founding_id != founding_id) {
    // Another leader of this group may have replaced the first entries of the sender.
    if (!message.is_founding_committed) return {};
    return make_error(ErrorCode::kFailedPrecondition,
                      "source={} has founding_id={:016x}, expected {:016x}: monitors on empty "
                      "directories have founded a second group; stop all of those, then start each "
                      "on its own disk or on an empty directory",
                      to_integer(message.source), to_integer(message.founding_id),
                      to_integer(founding_id));
  }
  if (message.term < get_term()) {
    if (is_request(message.body)) send_when_durable(message.source, TermNotice{});
    return {};
  }
  if (message.term > get_term()) {
    log_.set_hard_state({.term = message.term});
    held_messages_.clear();  // A new leader may overwrite the entries that these acknowledge.
    become_follower();
  }
  if (auto* append_request = std::get_if<AppendRequest>(&message.body)) {
    return handle_append_request(message.source, std::move(*append_request));
  }
  if (auto* snapshot = std::get_if<Snapshot>(&message.body)) {
    return handle_snapshot(message.source, message.founding_id, std::move(*snapshot));
  }
  if (const auto* reply = std::get_if<AppendReply>(&message.body)) {
    return handle_append_reply(message, *reply);
  }
  if (const auto* vote_request = std::get_if<VoteRequest>(&message.body)) {
    handle_vote_request(message, *vote_request);
  } else if (const auto* vote = std::get_if<Vote>(&message.body)) {
    handle_vote(message, *vote);
  }
  return {};
}

std::optional<Write> Core::take_write() {
  std::optional<Write> write = log_.take_write();
  if (write) submitted_round_ = round_;
  return write;
}

void Core::complete_write() {
  log_.complete_write();
  durable_round_ = log_.is_durable() ? round_ : submitted_round_;
  stalled_ticks_ = 0;
  if (role_ == Role::kLeader) {
    advance_commit_index();
  } else if (role_ != Role::kFollower) {
    count_votes();
  }
}

void Core::compact_log(Buffer state) {
  log_.set_snapshot({log_.get_position(applied_index_), log_.get_membership_at(applied_index_),
                     std::move(state)});
}

std::vector<Message> Core::take_messages() {
  std::vector<Message> messages;
  while (!held_messages_.empty() &&
         held_messages_.front().required_write_count <= log_.get_completed_write_count()) {
    messages.push_back(std::move(held_messages_.front().message));
    held_messages_.pop_front();
  }
  if (role_ == Role::kLeader) collect_requests(messages);
  return messages;
}

std::optional<Snapshot> Core::take_snapshot_to_load() {
  if (applied_index_ >= log_.get_snapshot_index()) return std::nullopt;
  applied_index_ = log_.get_snapshot_index();
  return log_.get_snapshot();
}

std::optional<CommittedEntry> Core::take_committed_entry() {
  if (applied_index_ >= commit_index_) return std::nullopt;
  const LogEntry& entry = log_.get_entry(++applied_index_);
  const auto* start_entry = std::get_if<StartEntry>(&entry.payload);
  if (start_entry != nullptr) log_.set_founding_id(log_.find_founding_id());
  if (start_entry != nullptr && start_entry->boot_id == boot_id_ && !start_entry_index_) {
    start_entry_index_ = applied_index_;
  }
  return CommittedEntry{applied_index_, entry};
}

bool Core::is_recovering() const {
  // Until the start entry is durable, a crash would return this member to the old disk contents.
  return !start_entry_index_ || *start_entry_index_ > log_.get_durable_index();
}

Message Core::make_message(MonitorId destination, Message::Body body) const {
  // A leader must receive the replies of a follower whose uncommitted first entries it replaces.
  const FoundingId committed_id = log_.get_committed_founding_id();
  const FoundingId founding_id = is_request(body) ? log_.find_founding_id() : committed_id;
  return {id_,
          destination,
          get_term(),
          boot_id_,
          is_recovering(),
          std::move(body),
          founding_id,
          committed_id != FoundingId::kUnknown};
}

void Core::send_when_durable(MonitorId destination, Message::Body body) {
  if (held_messages_.size() >= kMaxHeldMessages) return;
  held_messages_.push_back(
      {log_.get_required_write_count(), make_message(destination, std::move(body))});
}

void Core::become_follower() {
  if (role_ == Role::kLeader) reset_election_timer();
  role_ = Role::kFollower;
  leader_.reset();
  followers_.clear();
}

Status Core::follow_leader(MonitorId leader) {
  if (role_ == Role::kLeader) {
    return make_error(ErrorCode::kInvalidArgument, "source={} claims term={}, which id={} leads",
                      to_integer(leader), get_term(), to_integer(id_));
  }
  become_follower();
  leader_ = leader;
  has_refused_candidate_ = false;
  reset_election_timer();
  return {};
}

Status Core::handle_append_request(MonitorId source, AppendRequest request) {
  DODECA_RETURN_IF_ERROR(follow_leader(source));
  leader_commit_index_ = request.commit_index;
  LogIndex index = request.previous.index;
  if (!log_.matches_position(request.previous)) {
    DODECA_RETURN_IF_ERROR(check_uncommitted(index));
    send_when_durable(source, AppendReply{false, find_probe_index(index), request.round});
    return {};
  }
  for (LogEntry& entry : request.entries) {
    if (log_.matches_position({entry.term, ++index})) continue;
    DODECA_RETURN_IF_ERROR(check_uncommitted(index));
    log_.truncate_entries(index);
    log_.append_entry(std::move(entry));
  }
  // Entries after `index` were not compared with the log of the leader.
  commit_index_ = std::max(commit_index_, std::min(request.commit_index, index));
  send_when_durable(source, AppendReply{true, index, request.round});
  return {};
}

Status Core::handle_snapshot(MonitorId source, FoundingId founding_id, Snapshot snapshot) {
  DODECA_RETURN_IF_ERROR(follow_leader(source));
  const LogIndex index = snapshot.last.index;
  if (!log_.matches_position(snapshot.last)) {
    DODECA_RETURN_IF_ERROR(check_uncommitted(index));
    if (founding_id != FoundingId::kUnknown) log_.set_founding_id(founding_id);
    log_.set_snapshot(std::move(snapshot));
  }
  commit_index_ = std::max(commit_index_, index);
  send_when_durable(source, AppendReply{.is_accepted = true, .index = index});
  return {};
}

Status Core::check_uncommitted(LogIndex conflict_index) const {
  if (conflict_index > commit_index_) return {};
  return make_error(ErrorCode::kCorruption,
                    "leader of term={} conflicts at index={}, within commit_index={}", get_term(),
                    conflict_index, commit_index_);
}

LogIndex Core::find_probe_index(LogIndex rejected_index) const {
  if (rejected_index > log_.get_last_index()) return log_.get_last_index();
  const Term conflicting_term = log_.get_position(rejected_index).term;
  LogIndex index = rejected_index - 1;
  while (index > commit_index_ && log_.get_position(index).term == conflicting_term) --index;
  return index;
}

}  // namespace dodeca::raft
