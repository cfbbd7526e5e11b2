#include "simulation/raft/core_simulation.h"

#include <algorithm>

#include "common/serialization.h"

namespace dodeca::raft {
namespace {

constexpr Duration kFaultPhaseDuration = 20s;
constexpr Duration kConvergenceTimeout = 30s;

}  // namespace

RaftMember make_member(MonitorId id) { return {.id = id, .address = {to_integer(id), 1}}; }

CoreSimulation::CoreSimulation(std::uint64_t seed, EventCounts& counts)
    : random_(seed), counts_(counts) {
  draw_profile();
  for (int i = 0; i < profile_.founder_count; ++i) founders_.push_back(make_member(add_host().id));
  committed_members_ = founders_;
}

SimulationResult CoreSimulation::run_seed() {
  for (Host& host : hosts_) start_process(host);
  run_client_loop();
  run_fault_loop();
  run_until([] { return false; }, kFaultPhaseDuration);
  stop_faults();
  if (!run_until([this] { return has_converged(); }, kConvergenceTimeout)) {
    checker_.report_violation("liveness: the group did not converge after the faults stopped");
  }
  return {checker_.get_violation(), trace_hash_};
}

void CoreSimulation::schedule_event(Duration delay, std::function<void()> callback) {
  events_.emplace(time_ + delay, std::move(callback));
}

void CoreSimulation::schedule_process_event(Host& host, Duration delay,
                                            std::function<void()> callback) {
  schedule_event(delay, [this, &host, crash_count = host.crash_count,
                         callback = std::move(callback)]() mutable {
    if (host.crash_count != crash_count) return;
    if (host.paused_until > time_) {
      schedule_process_event(host, host.paused_until - time_, std::move(callback));
      return;
    }
    callback();
    process_outputs(host);
  });
}

bool CoreSimulation::run_until(const std::function<bool()>& predicate, Duration timeout) {
  const Duration deadline = time_ + timeout;
  while (time_ < deadline && checker_.get_violation().empty()) {
    if (predicate()) return true;
    const auto event = events_.extract(events_.begin());
    time_ = event.key();
    trace_hash_ = mix_bits(trace_hash_ + time_.count());
    event.mapped()();
  }
  return false;
}

CoreSimulation::Host& CoreSimulation::add_host() {
  return hosts_.emplace_back(Host{.id = MonitorId(hosts_.size() + 1)});
}

void CoreSimulation::start_process(Host& host) {
  if (host.process || host.is_retired) return;
  host.process.emplace(Process{Core(host.id, BootId{random_.draw_bits()}, host.disk, founders_)});
  schedule_tick(host, random_.draw_duration(0s, kTickInterval));
  process_outputs(host);
}

void CoreSimulation::schedule_tick(Host& host, Duration delay) {
  schedule_process_event(host, delay, [this, &host] {
    Core& core = host.process->core;
    const bool is_follower = core.get_role() == Role::kFollower;
    const bool is_leader = core.get_role() == Role::kLeader;
    for (int i = is_follower ? profile_.follower_clock_speedup : 1; i > 0; --i) core.handle_tick();
    schedule_tick(host, kTickInterval * (is_leader ? profile_.leader_clock_slowdown : 1));
  });
}

void CoreSimulation::process_outputs(Host& host) {
  observe_role(host);
  apply_entries(host);
  observe_recovery(host);
  complete_reads(*host.process);
  start_write(host);
  for (Message& message : host.process->core.take_messages())
    send_message(host, std::move(message));
}

void CoreSimulation::observe_role(Host& host) {
  const Core& core = host.process->core;
  const Role old_role = std::exchange(host.process->observed_role, core.get_role());
  const Term old_term = std::exchange(host.process->observed_term, core.get_term());
  if (old_role == core.get_role() && old_term == core.get_term()) return;
  if (core.get_role() == Role::kLeader) {
    checker_.check_election(core);
    count_event(core.is_recovering() ? "election of a recovering member" : "election");
    if (!is_voter(core.get_log().get_membership(), host.id)) count_event("election of a non-voter");
    trigger_fault(Trigger::kElection, host);
  } else if (core.get_role() != Role::kFollower) {
    count_event(core.get_role() == Role::kCandidate ? "campaign" : "pre-vote");
    replay_votes(host);
  } else if (old_role == Role::kLeader && old_term == core.get_term()) {
    count_event("step-down within a term");
  }
}

void CoreSimulation::apply_entries(Host& host) {
  Core& core = host.process->core;
  std::uint64_t& state_hash = host.process->state_hash;
  if (const std::optional<Snapshot> snapshot = core.take_snapshot_to_load()) {
    count_event("snapshot loaded");
    state_hash = deserialize<std::uint64_t>(snapshot->state).value();
    checker_.check_state(snapshot->last.index, state_hash);
  }
  const LogIndex old_committed_count = checker_.get_committed_count();
  while (const std::optional<CommittedEntry> committed = core.take_committed_entry()) {
    const bool is_first_application = committed->index > checker_.get_committed_count();
    checker_.check_applied_entry(*committed, core.get_term());
    state_hash = hash_entry(state_hash, committed->entry);
    trace_hash_ ^= state_hash;
    if (is_first_application) observe_first_application(host, committed->entry);
  }
  if (checker_.get_committed_count() > old_committed_count) check_electability();
  if (core.get_applied_index() >=
      core.get_log().get_snapshot_index() + profile_.entries_per_snapshot) {
    core.compact_log(Buffer(serialize(state_hash)));
  }
}

void CoreSimulation::observe_first_application(const Host& host, const LogEntry& entry) {
  const LogIndex index = checker_.get_committed_count();
  if (entry.term < host.process->core.get_term()) count_event("entry committed in a later term");
  if (std::holds_alternative<Buffer>(entry.payload)) {
    count_event("command committed");
    last_command_index_ = index;
  }
  const auto* members = std::get_if<Membership>(&entry.payload);
  if (index == 1 && (members == nullptr || *members != founders_)) {
    checker_.report_violation("the first entry is not the initial membership");
  }
  if (members == nullptr || index == 1) return;
  count_event(members->size() > committed_members_.size()    ? "learner added"
              : members->size() == committed_members_.size() ? "learner promoted"
              : find_member(*members, host.id) == nullptr    ? "leader removed"
                                                             : "member removed");
  committed_members_ = *members;
}

void CoreSimulation::observe_recovery(Host& host) {
  const Core& core = host.process->core;
  if (core.is_recovering()) return;
  // The second condition is implied. It keeps the fault model intact if the first one is defective.
  if (rolled_back_host_ == host.id && core.get_applied_index() > committed_count_at_rollback_) {
    count_event("recovery from a rollback");
    rolled_back_host_.reset();
  }
  if (!std::exchange(host.process->was_recovering, false)) return;
  check_electability();
  trigger_fault(Trigger::kRecovery, host);
}

void CoreSimulation::check_electability() {
  if (profile_.has_membership_changes) return;  // The check assumes one membership.
  std::vector<VoterDisk> disks;
  for (const Host& host : hosts_) {
    const bool is_recovering = !host.process || host.process->core.is_recovering();
    disks.push_back({&host.disk, rolled_back_host_ == host.id && is_recovering});
  }
  checker_.check_electability(founders_, disks);
}

void CoreSimulation::complete_reads(Process& process) {
  std::erase_if(process.reads, [&](const PendingRead& read) {
    if (!process.core.is_read_complete(read.request)) {
      return !process.core.is_leader_of_term(read.request.term);
    }
    count_event("read confirmed");
    last_read_index_ = std::max(last_read_index_, read.committed_count);
    if (process.core.get_applied_index() < read.committed_count) {
      checker_.report_violation(
          fmt::format("linearizability: a read saw index={} after the commit of index={}",
                      process.core.get_applied_index(), read.committed_count));
    }
    return true;
  });
}

void CoreSimulation::start_write(Host& host) {
  std::optional<Write> write = host.process->core.take_write();
  if (!write) return;
  host.process->running_write = std::move(write);
  const Duration latency = profile_.disk_latency.draw_latency(random_);
  schedule_process_event(host, std::max(latency, host.disk_stalled_until - time_), [this, &host] {
    store_write(host, *std::exchange(host.process->running_write, std::nullopt));
    host.process->core.complete_write();
  });
}

void CoreSimulation::store_write(Host& host, Write write) {
  const auto* update = std::get_if<LogUpdate>(&write);
  if (update != nullptr &&
      update->first_index <= host.disk.snapshot.last.index + host.disk.entries.size()) {
    count_event("durable entries truncated");
  }
  host.disk_history.push_back(write);
  const Status status = apply_write(host.disk, std::move(write));
  if (!status) checker_.report_violation("invalid write: " + status.error().message);
}

void CoreSimulation::send_message(Host& source, Message message) {
  const auto* vote_request = std::get_if<VoteRequest>(&message.body);
  const auto* vote = std::get_if<Vote>(&message.body);
  if (vote != nullptr) get_host(message.destination).addressed_votes.push_back(message);
  const bool is_vote_request = vote_request != nullptr && !vote_request->is_pre_vote;
  const bool is_vote = vote != nullptr && !vote->is_pre_vote;
  if (is_vote_request) trigger_fault(Trigger::kCampaign, source);
  if (is_vote) trigger_fault(Trigger::kVote, source);
  if (std::holds_alternative<Snapshot>(message.body)) count_event("snapshot sent");
  if (const auto* reply = std::get_if<AppendReply>(&message.body)) {
    if (!reply->is_accepted) count_event("append rejected");
    if (reply->is_accepted && reply->index > checker_.get_committed_count()) {
      trigger_fault(Trigger::kAcknowledgement, source);
    }
  }

  Duration delay = profile_.network_latency.draw_latency(random_);
  const Duration blocked_duration = source.blocked_until[to_integer(message.destination)] - time_;
  if (blocked_duration > 0s) {
    if (!profile_.are_blocked_messages_retained) return;
    delay += blocked_duration;
  }
  if (random_.draw_bool(profile_.loss_probability)) return count_event("message lost");
  if ((is_vote_request || is_vote) && random_.draw_bool(profile_.vote_delay_probability)) {
    count_event("vote delayed");
    delay += random_.draw_duration(0s, 1500ms);
  }
  if (random_.draw_bool(profile_.duplication_probability)) {
    count_event("message duplicated");
    schedule_delivery(message, delay + random_.draw_duration(0s, 3s));
  }
  schedule_delivery(std::move(message), delay);
}

void CoreSimulation::schedule_delivery(Message message, Duration delay) {
  schedule_event(delay, [this, message = std::move(message)]() mutable {
    deliver_message(std::move(message));
  });
}

void CoreSimulation::deliver_message(Message message) {
  Host& host = get_host(message.destination);
  if (host.paused_until > time_) {
    const Duration delay = host.paused_until - time_ + random_.draw_duration(0s, 1ms);
    return schedule_delivery(std::move(message), delay);
  }
  if (!host.process) return;
  if (message.term < host.process->core.get_term()) count_event("message of an earlier term");
  const Status status = host.process->core.handle_message(std::move(message));
  if (!status) checker_.report_violation("refused message: " + status.error().message);
  process_outputs(host);
}

// Delayed messages still arrive, and removed members keep running unless they are retired.
void CoreSimulation::stop_faults() {
  are_faults_enabled_ = false;
  profile_.loss_probability = profile_.duplication_probability = 0;
  profile_.vote_delay_probability = 0;
  profile_.follower_clock_speedup = profile_.leader_clock_slowdown = 1;
  profile_.network_latency = profile_.disk_latency = {.minimum = 1ms, .maximum = 10ms};
  liveness_index_ = checker_.get_committed_count();
  const bool can_lose_member = profile_.founder_count == 5 && !profile_.has_membership_changes;
  const Host* dead_host =
      can_lose_member && random_.draw_bool(0.5) ? &random_.draw_element(hosts_) : nullptr;
  for (Host& host : hosts_) {
    const bool is_removed = find_member(committed_members_, host.id) == nullptr &&
                            to_integer(host.id) <= founders_.size();
    if (&host == dead_host || (is_removed && random_.draw_bool(0.5))) {
      count_event("member stopped permanently");
      crash_process(host);
      host.is_retired = true;
    }
    host.blocked_until = {};
    start_process(host);
  }
}

bool CoreSimulation::has_converged() const {
  if (last_command_index_ <= liveness_index_ || last_read_index_ <= liveness_index_) return false;
  return std::ranges::all_of(committed_members_, [&](const RaftMember& member) {
    const Host& host = hosts_[to_integer(member.id) - 1];
    return host.is_retired || (member.is_voter && !host.process->core.is_recovering() &&
                               host.process->core.get_applied_index() >= last_command_index_);
  });
}

}  // namespace dodeca::raft
