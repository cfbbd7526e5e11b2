// The part of CoreSimulation that injects faults and sends client requests.

#include <algorithm>

#include "common/serialization.h"
#include "simulation/raft/core_simulation.h"

namespace dodeca::raft {
namespace {

// A membership with fewer voters has no redundant copy that could expose a rollback.
constexpr int kMinVotersForRollback = 3;

template <class T>
T draw_choice(Random& random, std::initializer_list<T> choices) {
  return random.draw_element(choices);
}

}  // namespace

void CoreSimulation::draw_profile() {
  const auto draw_fault = [this] { return Fault(random_.draw_below(to_integer(Fault::kCount))); };
  profile_ = {
      .founder_count = draw_choice(random_, {1, 3, 3, 3, 3, 5, 5, 5}),
      .has_membership_changes = random_.draw_bool(0.4),
      .has_rollbacks = random_.draw_bool(0.85),
      .are_blocked_messages_retained = random_.draw_bool(0.5),
      .loss_probability = draw_choice(random_, {0.0, 0.0, 0.02, 0.2}),
      .duplication_probability = draw_choice(random_, {0.0, 0.02, 0.3}),
      .vote_delay_probability = draw_choice(random_, {0.0, 0.2, 0.5}),
      .network_latency = {.maximum = draw_choice(random_, {1ms, 10ms, 100ms}),
                          .long_delay_probability = draw_choice(random_, {0.0, 0.01, 0.2}),
                          .max_long_delay = 2s},
      .disk_latency = {.maximum = draw_choice(random_, {1ms, 10ms, 100ms}),
                       .long_delay_probability = draw_choice(random_, {0.0, 0.05})},
      .fault_interval = draw_choice(random_, {400ms, 1500ms, 5000ms}),
      .request_interval = draw_choice(random_, {100ms, 400ms, 3000ms}),
      .max_downtime = draw_choice(random_, {1ms, 50ms, 2000ms}),
      .max_fault_duration = draw_choice(random_, {300ms, 1000ms, 4000ms}),
      .entries_per_snapshot = draw_choice<LogIndex>(random_, {1, 5, 20, 10000}),
      .follower_clock_speedup = draw_choice(random_, {1, 4, 8}),
      .leader_clock_slowdown = draw_choice(random_, {1, 4, 16}),
  };
  profile_.has_rollbacks &= profile_.founder_count >= kMinVotersForRollback;
  profile_.faults.resize(random_.draw_between(2, 8));
  std::ranges::generate(profile_.faults, draw_fault);
  for (int trigger = 0; trigger < to_integer(Trigger::kCount); ++trigger) {
    profile_.trigger_probabilities[trigger] = draw_choice(random_, {0.0, 0.0, 0.05, 0.4});
    for (auto count = random_.draw_between(1, 3); count > 0; --count) {
      profile_.triggered_faults[trigger].push_back(
          {draw_choice(random_, {Fault::kRollback, Fault::kIsolation, draw_fault()}),
           random_.draw_bool(0.3)});
    }
  }
}

void CoreSimulation::run_fault_loop() {
  schedule_event(random_.draw_duration(0s, profile_.fault_interval), [this] {
    if (!are_faults_enabled_) return;
    const Fault fault = random_.draw_element(profile_.faults);
    inject_fault(fault, random_.draw_element(hosts_));
    run_fault_loop();
  });
}

void CoreSimulation::trigger_fault(Trigger trigger, Host& host) {
  if (!random_.draw_bool(profile_.trigger_probabilities[to_integer(trigger)])) return;
  if (--remaining_trigger_count_ < 0) return;
  schedule_event(random_.draw_duration(0s, draw_choice(random_, {0ms, 20ms})), [=, this, &host] {
    if (!are_faults_enabled_) return;
    for (const auto [fault, is_target_random] : profile_.triggered_faults[to_integer(trigger)]) {
      inject_fault(fault, is_target_random ? random_.draw_element(hosts_) : host);
    }
  });
}

void CoreSimulation::inject_fault(Fault fault, Host& host) {
  const Duration duration = random_.draw_duration(0s, profile_.max_fault_duration);
  const std::uint64_t host_set = std::uint64_t{1} << to_integer(host.id);
  const std::uint64_t side = random_.draw_bits();
  // A bridge belongs to neither side and keeps all of its links.
  const std::uint64_t bridge = random_.draw_bool(0.5) ? host_set : 0;
  switch (fault) {
    case Fault::kCrash:
      count_event("crash");
      return crash_process(host);
    case Fault::kRollback:
      crash_process(host);
      return roll_back_disk(host);
    case Fault::kPowerLoss:
      count_event("power loss of all members");
      for (Host& each_host : hosts_) crash_process(each_host);
      return;
    case Fault::kPause:
      count_event("pause");
      host.paused_until = time_ + duration;
      return;
    case Fault::kIsolation:
      count_event("isolation");
      if (random_.draw_bool(0.5)) inject_fault(Fault::kHeal, host);
      block_links(host_set, ~host_set, duration);
      return block_links(~host_set, host_set, duration);
    case Fault::kPartition:
      count_event("two-way partition");
      block_links(side & ~bridge, ~side & ~bridge, duration);
      return block_links(~side & ~bridge, side & ~bridge, duration);
    case Fault::kOneWayPartition:
      count_event("one-way partition");
      return block_links(side, ~side, duration);
    case Fault::kHeal:
      return block_links(UINT64_MAX, UINT64_MAX, 0s);
    case Fault::kFastClocks:
      return advance_clocks();
    case Fault::kDiskStall:
      count_event("disk stall");
      host.disk_stalled_until = time_ + duration;
      return;
    case Fault::kCount:
      break;
  }
}

void CoreSimulation::crash_process(Host& host) {
  if (!host.process) return;
  if (std::optional<Write>& write = host.process->running_write) {
    if (random_.draw_bool(0.5)) {
      store_write(host, std::move(*write));
    } else {
      count_event("unsynced write lost");
    }
  }
  host.process.reset();
  ++host.crash_count;
  schedule_event(random_.draw_duration(0s, profile_.max_downtime),
                 [this, &host] { start_process(host); });
}

void CoreSimulation::roll_back_disk(Host& host) {
  if (!profile_.has_rollbacks || rolled_back_host_.value_or(host.id) != host.id) return;
  rolled_back_host_ = host.id;
  committed_count_at_rollback_ = checker_.get_committed_count();
  const std::size_t history_size = host.disk_history.size();
  const std::size_t lost_count = draw_choice<std::size_t>(
      random_, {1, 1, 2, 3, random_.draw_below(history_size + 1), SIZE_MAX});
  const std::size_t kept_count = history_size - std::min(lost_count, history_size);
  count_event(kept_count == 0 ? "empty disk" : "old disk");
  PersistentState image;
  for (std::size_t i = 0; i < kept_count; ++i)
    DODECA_CHECK(apply_write(image, host.disk_history[i]));
  store_write(host, std::move(image));
}

void CoreSimulation::block_links(std::uint64_t source_set, std::uint64_t destination_set,
                                 Duration duration) {
  for (Host& source : hosts_) {
    if ((source_set >> to_integer(source.id) & 1) == 0) continue;
    for (int id = 1; id <= kMaxHostCount; ++id) {
      if ((destination_set >> id & 1) != 0) source.blocked_until[id] = time_ + duration;
    }
  }
}

void CoreSimulation::advance_clocks() {
  count_event("fast clocks");
  for (Host& host : hosts_) {
    if (!host.process || host.process->core.get_role() == Role::kLeader) continue;
    schedule_process_event(host, 0s, [this, &host] {
      const auto tick_count = random_.draw_between(kMinElectionTicks, kMaxElectionTicks);
      for (int i = 0; i < tick_count; ++i) host.process->core.handle_tick();
    });
  }
}

// Duplicates old votes at the moment at which a candidate could mistake them for new ones.
void CoreSimulation::replay_votes(const Host& host) {
  if (!random_.draw_bool(profile_.duplication_probability)) return;
  for (const Message& vote : host.addressed_votes) {
    if (vote.term + 1 < host.process->core.get_term()) continue;
    count_event("vote replayed");
    schedule_delivery(vote, profile_.network_latency.draw_latency(random_));
  }
}

// Every member that considers itself the leader receives requests, including a deposed one.
void CoreSimulation::run_client_loop() {
  for (Host& host : hosts_) {
    if (!host.process || host.process->core.get_role() != Role::kLeader) continue;
    schedule_process_event(host, 0s, [this, &host] { send_request(host); });
  }
  const Duration interval = are_faults_enabled_ ? profile_.request_interval : 200ms;
  schedule_event(random_.draw_duration(0s, interval), [this] { run_client_loop(); });
}

void CoreSimulation::send_request(Host& host) {
  Core& core = host.process->core;
  if (are_faults_enabled_ && profile_.has_membership_changes && random_.draw_bool(0.3)) {
    change_membership(host);
  } else if (random_.draw_bool(0.5)) {
    // A rare burst exceeds the size of one batch.
    const auto command_count = random_.draw_bool(0.0005) ? 300 : random_.draw_between(1, 2);
    for (int i = 0; i < command_count; ++i) {
      std::ignore = core.propose_command(Buffer(serialize(random_.draw_bits())));
    }
  } else if (const Result<ReadRequest> request = core.start_read()) {
    host.process->reads.push_back({*request, checker_.get_committed_count()});
  }
}

void CoreSimulation::change_membership(Host& host) {
  Core& core = host.process->core;
  const Membership members = core.get_log().get_membership();
  if (random_.draw_bool(0.5)) {
    if (hosts_.size() == kMaxHostCount || members.size() > 5) return;
    if (!core.add_learner(make_member(MonitorId(hosts_.size() + 1)))) return;
    start_process(add_host());
  } else {
    const auto voter_count = std::ranges::count_if(members, &RaftMember::is_voter);
    if (profile_.has_rollbacks && voter_count <= kMinVotersForRollback) return;
    if (!core.remove_member(random_.draw_element(members).id)) return;
  }
  trigger_fault(Trigger::kChange, host);
}

}  // namespace dodeca::raft
