#pragma once

#include "monitor/leader/leader.h"
#include "monitor/services/topology_service.h"
#include "support/simulator.h"

namespace dodeca {

// Commits each command after a fixed latency, to one state machine.
class DirectLog final : public RaftNode {
 public:
  DirectLog(Runtime& runtime, MonitorStateMachine& state_machine);

  // Leaves the group without a leader for an election timeout, and begins a new term.
  void change_leader();

  Task<Result<Buffer>> propose_command(Buffer command) override;
  Task<Status> confirm_leadership() override;
  void resign_leadership() override { change_leader(); }
  void set_campaign_deferred(bool /*is_deferred*/) override {}
  const LatencyHistogram& get_write_latency() const override { return write_latency_; }
  Task<Status> add_member(RaftMember /*member*/) override { return refuse_membership_change(); }
  Task<Status> remove_member(MonitorId /*id*/) override { return refuse_membership_change(); }
  RaftStatus get_status() const override;
  std::optional<std::vector<Buffer>> list_unapplied_commands(
      std::size_t /*max_entry_count*/) const override {
    return std::vector<Buffer>();
  }
  std::vector<MonitorId> list_active_members(std::uint64_t /*min_round*/) const override {
    return get_status().active_members;
  }
  Task<Error> wait_for_failure() override;

 private:
  static Task<Status> refuse_membership_change();

  Runtime& runtime_;
  MonitorStateMachine& state_machine_;
  std::vector<MonitorId> member_ids_;
  LatencyHistogram write_latency_;  // Stays empty.
  std::uint64_t term_ = 1;
  TimePoint election_end_time_ = TimePoint::min();
};

// The production state machine, schedulers and request handlers, without RPC and Raft.
struct DirectMonitor {
  explicit DirectMonitor(Simulator& simulator);
  ~DirectMonitor() { process.crash(CrashMode::kKill); }

  SimulatedProcess process;
  MonitorStateMachine state_machine{process};
  DirectLog log{process, state_machine};
  LeaderContext context{process, state_machine, log};
  RpcClient rpc_client{process, {}, process.get_host()};  // Unused, since no survey runs.
  HistoryVerifier verifier{context, rpc_client};
  Leader leader{context, verifier};
  TopologyService topology{context, leader.get_detector(), leader.get_move_scheduler()};
  std::function<void()> map_observer;
};

}  // namespace dodeca
