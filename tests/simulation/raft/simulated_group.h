#pragma once

#include <deque>

#include "raft/raft_node.h"
#include "support/simulated_disk.h"

namespace dodeca::raft {

// Records every command and membership. The result of a command is its position in the history.
class HistoryStateMachine final : public RaftStateMachine {
 public:
  Result<Buffer> apply_command(const Buffer& command) override;
  void apply_membership(const std::vector<RaftMember>& members) override;
  Buffer save_snapshot() override;
  Status load_snapshot(const Buffer& snapshot) override;

  std::vector<std::string> history;  // A membership appears as "voters=N learners=M".
};

// Whole RaftNodes, with their storage and RPC, on the simulated runtime.
class SimulatedGroup {
 public:
  struct Host {
    Host(Simulator& simulator, RaftMember host_member)
        : member(std::move(host_member)), disk(simulator) {}

    RaftMember member;
    SimulatedDisk disk;
    std::unique_ptr<SimulatedProcess> process;
    // Null until RaftNode::start has completed.
    RaftNode* node = nullptr;
    HistoryStateMachine* state_machine = nullptr;
  };

  SimulatedGroup(std::uint64_t seed, int founder_count, std::uint64_t entries_per_snapshot);

  // The new host is not a member, and its process is not started.
  Host& add_host();
  void start_process(Host& host);
  void crash_process(Host& host, CrashMode mode);
  // Returns null if no member becomes leader within `timeout`.
  Host* wait_for_leader(Duration timeout = 10s);
  // Waits until all running members are recovered and have equal histories.
  bool wait_for_convergence(Duration timeout = 10s);
  Result<Buffer> propose_command(Host& host, std::string command);

  Simulator simulator;
  std::deque<Host> hosts;

 private:
  Task<> start_node(Host& host);

  RaftOptions options_;
};

}  // namespace dodeca::raft
