#pragma once

#include <array>
#include <deque>
#include <functional>

#include "simulation/raft/safety_checker.h"
#include "simulation/raft/seed_range.h"
#include "support/random.h"

namespace dodeca::raft {

// Runs a group of Cores in virtual time: a phase with faults and clients, then a phase without
// faults in which the group must converge. core_simulation.cc hosts the members, and
// core_simulation_faults.cc has the faults and the clients.
class CoreSimulation {
 public:
  CoreSimulation(std::uint64_t seed, EventCounts& counts);

  SimulationResult run_seed();

 private:
  static constexpr int kMaxHostCount = 10;

  enum class Fault {
    kCrash,
    kRollback,
    kPowerLoss,
    kPause,
    kIsolation,
    kPartition,
    kOneWayPartition,
    kHeal,
    kFastClocks,
    kDiskStall,
    kCount
  };
  // Protocol steps directly after which a fault is most likely to expose a defect.
  enum class Trigger { kCampaign, kVote, kElection, kAcknowledgement, kRecovery, kChange, kCount };

  struct TriggeredFault {
    Fault fault{};
    bool is_target_random = false;  // Otherwise the target is the member that took the step.
  };

  // Each seed enables a different subset of the faults, at different rates.
  struct Profile {
    int founder_count = 0;
    bool has_membership_changes = false;
    bool has_rollbacks = false;
    bool are_blocked_messages_retained = false;
    double loss_probability = 0;
    double duplication_probability = 0;
    double vote_delay_probability = 0;
    LatencyDistribution network_latency;
    LatencyDistribution disk_latency;
    Duration fault_interval{};
    Duration request_interval{};
    Duration max_downtime{};
    Duration max_fault_duration{};
    LogIndex entries_per_snapshot = 0;
    // Safety must not depend on clock rates. These cause elections while a leader is still active.
    int follower_clock_speedup = 1;
    int leader_clock_slowdown = 1;
    std::vector<Fault> faults;
    std::array<double, to_integer(Trigger::kCount)> trigger_probabilities{};
    std::array<std::vector<TriggeredFault>, to_integer(Trigger::kCount)> triggered_faults;
  };

  struct PendingRead {
    ReadRequest request;
    LogIndex committed_count = 0;  // In the whole group, when the read started.
  };

  // The state that a crash destroys.
  struct Process {
    Core core;
    std::uint64_t state_hash = 0;
    std::optional<Write> running_write;
    std::vector<PendingRead> reads;
    Role observed_role = Role::kFollower;
    Term observed_term = 0;
    bool was_recovering = true;
  };

  struct Host {
    MonitorId id{};
    std::optional<Process> process;
    std::uint64_t crash_count = 0;
    std::vector<Write> disk_history;  // Every prefix is a disk image that a rollback can restore.
    PersistentState disk;
    Duration paused_until{};
    Duration disk_stalled_until{};
    bool is_retired = false;
    std::vector<Message> addressed_votes;  // Every vote that was ever sent to this host.
    std::array<Duration, kMaxHostCount + 1> blocked_until{};  // Indexed by destination id.
  };

  void schedule_event(Duration delay, std::function<void()> callback);
  // Runs `callback` and then process_outputs. A pause delays the event and a crash cancels it.
  void schedule_process_event(Host& host, Duration delay, std::function<void()> callback);
  bool run_until(const std::function<bool()>& predicate, Duration timeout);
  void count_event(std::string_view name) { ++counts_[name]; }

  Host& add_host();
  Host& get_host(MonitorId id) { return hosts_.at(to_integer(id) - 1); }
  void start_process(Host& host);
  void schedule_tick(Host& host, Duration delay);
  void process_outputs(Host& host);
  void observe_role(Host& host);
  void apply_entries(Host& host);
  void observe_first_application(const Host& host, const LogEntry& entry);
  void observe_recovery(Host& host);
  void check_electability();
  void complete_reads(Process& process);
  void start_write(Host& host);
  void store_write(Host& host, Write write);
  void send_message(Host& source, Message message);
  void schedule_delivery(Message message, Duration delay);
  void deliver_message(Message message);
  void stop_faults();
  bool has_converged() const;

  void draw_profile();
  void run_fault_loop();
  void trigger_fault(Trigger trigger, Host& host);
  void inject_fault(Fault fault, Host& host);
  void crash_process(Host& host);
  void roll_back_disk(Host& host);
  void block_links(std::uint64_t source_set, std::uint64_t destination_set, Duration duration);
  void advance_clocks();
  void replay_votes(const Host& host);
  void run_client_loop();
  void send_request(Host& host);
  void change_membership(Host& host);

  Random random_;
  EventCounts& counts_;
  Profile profile_;
  SafetyChecker checker_;
  Duration time_{};
  std::multimap<Duration, std::function<void()>> events_;
  std::uint64_t trace_hash_ = 0;

  std::deque<Host> hosts_;  // The host at position i has id i + 1.
  Membership founders_;
  Membership committed_members_;
  // The only host that may be rolled back, until it has recovered.
  std::optional<MonitorId> rolled_back_host_;
  LogIndex committed_count_at_rollback_ = 0;
  bool are_faults_enabled_ = true;
  int remaining_trigger_count_ = 100;  // A triggered fault can cause the next trigger.
  LogIndex last_command_index_ = 0;
  LogIndex last_read_index_ = 0;
  LogIndex liveness_index_ = 0;  // Convergence needs a command and a read after this index.
};

RaftMember make_member(MonitorId id);

}  // namespace dodeca::raft
