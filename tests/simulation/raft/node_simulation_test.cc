// A seeded simulation of whole RaftNodes, checked through their public interface only.

#include <gtest/gtest.h>

#include "simulation/raft/seed_range.h"
#include "simulation/raft/simulated_group.h"

namespace dodeca::raft {
namespace {

class NodeSimulation {
 public:
  NodeSimulation(std::uint64_t seed, EventCounts& counts)
      : group_(seed, seed % 2 == 0 ? 3 : 5, /*entries_per_snapshot=*/seed % 3 == 0 ? 2048 : 8),
        counts_(counts) {
    group_.simulator.get_network().get_options().latency.long_delay_probability = 0.002;
    for (Host& host : group_.hosts) host.disk.get_options().latency.maximum = 20ms;
  }

  SimulationResult run_seed() {
    for (int step = 0; step < 400; ++step) {
      if (random_.draw_bool(0.04)) inject_fault(random_.draw_element(group_.hosts));
      if (random_.draw_bool(0.04)) stop_faults();
      for (Host& host : group_.hosts) run_host_step(host);
      group_.simulator.run_for(random_.draw_duration(0s, 100ms));
    }
    stop_faults();
    if (!group_.wait_for_convergence(60s)) violation_ = "liveness: the group did not converge";
    check_final_commit();
    return {violation_, group_.simulator.get_trace_hash()};
  }

 private:
  using Host = SimulatedGroup::Host;

  void inject_fault(Host& host) {
    const std::uint32_t address = host.member.address.host;
    SimulatedNetwork& network = group_.simulator.get_network();
    switch (random_.draw_below(7)) {
      case 0:
        ++counts_["kill"];
        return group_.crash_process(host, CrashMode::kKill);
      case 1:
        ++counts_["power loss of all members"];
        for (Host& each : group_.hosts) group_.crash_process(each, CrashMode::kPowerLoss);
        return;
      case 2:
        return roll_back_disk(host);
      case 3:
        ++counts_["pause"];
        if (host.process) host.process->pause();
        return;
      case 4:
        ++counts_["isolation"];
        return network.isolate_host(address);
      case 5:
        ++counts_["blocked link"];
        return network.block_link(address, random_.draw_element(group_.hosts).member.address.host);
      default:
        ++counts_["disk stall"];
        host.disk.get_options().is_stalled = true;
    }
  }

  void roll_back_disk(Host& host) {
    if (rolled_back_host_ != nullptr && rolled_back_host_ != &host) return;
    ++counts_["old or empty disk"];
    rolled_back_host_ = &host;
    group_.crash_process(host, CrashMode::kKill);
    host.disk.restore_snapshot(disk_images_[host.member.id]);
  }

  void stop_faults() {
    group_.simulator.get_network().heal_partitions();
    for (Host& host : group_.hosts) {
      host.disk.get_options().is_stalled = false;
      if (!host.process) group_.start_process(host);
      host.process->resume();
    }
  }

  void run_host_step(Host& host) {
    if (host.node == nullptr || host.process->is_paused()) return;
    const RaftStatus status = host.node->get_status();
    if (status.is_recovered && rolled_back_host_ == &host) rolled_back_host_ = nullptr;
    if (random_.draw_bool(0.005)) disk_images_[host.member.id] = host.disk.take_snapshot();
    check_history(host.state_machine->history);
    if (status.leader != host.member.id) return;
    host.process->spawn(random_.draw_bool(0.5) ? run_write(host) : run_read(host));
  }

  Task<> run_write(Host& host) {
    const std::string command = random_.draw_bytes(random_.draw_between(8, 3000));
    const Result<Buffer> result = co_await host.node->propose_command(Buffer(command));
    ++counts_[result ? "command committed" : "command failed"];
    if (!result) co_return;
    check_history(host.state_machine->history);
    if (history_.at(deserialize<std::size_t>(*result).value()) != command) {
      violation_ = "a proposal returned the result of another command";
    }
  }

  Task<> run_read(Host& host) {
    const std::size_t minimum_size = history_.size();
    const Status status = co_await host.node->confirm_leadership();
    ++counts_[status ? "read confirmed" : "read failed"];
    if (status && host.state_machine->history.size() < minimum_size) {
      violation_ = "linearizability: a confirmed read lacks a committed command";
    }
  }

  // Every history that any process ever has is a prefix of one sequence.
  void check_history(const std::vector<std::string>& history) {
    const auto [own, longest] = std::ranges::mismatch(history, history_);
    if (longest == history_.end()) {
      history_.insert(history_.end(), own, history.end());
    } else if (own != history.end()) {
      violation_ = fmt::format("agreement: histories differ at index={}", own - history.begin());
    }
  }

  void check_final_commit() {
    for (int attempt = 0; attempt < 10; ++attempt) {
      Host* leader = group_.wait_for_leader();
      if (leader == nullptr || !group_.propose_command(*leader, "final")) continue;
      check_history(leader->state_machine->history);
      if (group_.wait_for_convergence()) return;
    }
    violation_ = "liveness: the final command did not reach every member";
  }

  SimulatedGroup group_;
  EventCounts& counts_;
  Random& random_ = group_.simulator.get_random();
  std::map<MonitorId, SimulatedDisk::Snapshot> disk_images_;
  const Host* rolled_back_host_ = nullptr;
  std::vector<std::string> history_;
  std::string violation_;
};

TEST(NodeSimulationTest, KeepsSafetyAndLivenessUnderFaults) {
  check_seed_range<NodeSimulation>(100);
}

TEST(NodeSimulationTest, ReplaysSeedExactly) {
  EventCounts counts;
  const std::uint64_t expected_hash = NodeSimulation(1, counts).run_seed().trace_hash;
  EXPECT_EQ(NodeSimulation(1, counts).run_seed().trace_hash, expected_hash);
  EXPECT_GT(counts["command committed"], 0);
}

}  // namespace
}  // namespace dodeca::raft
