#include "simulation/raft/simulated_group.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace dodeca::raft {

Result<Buffer> HistoryStateMachine::apply_command(const Buffer& command) {
  history.emplace_back(command.get_view());
  return Buffer(serialize(history.size() - 1));
}

void HistoryStateMachine::apply_membership(const std::vector<RaftMember>& members) {
  const auto voter_count = std::ranges::count_if(members, &RaftMember::is_voter);
  history.push_back(
      fmt::format("voters={} learners={}", voter_count, members.size() - voter_count));
}

Buffer HistoryStateMachine::save_snapshot() { return Buffer(serialize(history)); }

Status HistoryStateMachine::load_snapshot(const Buffer& snapshot) {
  return deserialize<std::vector<std::string>>(snapshot).map(
      [this](std::vector<std::string> loaded) { history = std::move(loaded); });
}

SimulatedGroup::SimulatedGroup(std::uint64_t seed, int founder_count,
                               std::uint64_t entries_per_snapshot)
    : simulator(seed), options_{.entries_per_snapshot = entries_per_snapshot} {
  for (int i = 0; i < founder_count; ++i) options_.initial_members.push_back(add_host().member);
  for (Host& host : hosts) start_process(host);
}

SimulatedGroup::Host& SimulatedGroup::add_host() {
  const std::uint32_t id = hosts.size() + 1;
  return hosts.emplace_back(
      simulator, RaftMember{MonitorId{id}, fmt::format("mon{}", id), "", {make_host(id), 7000}});
}

void SimulatedGroup::start_process(Host& host) {
  host.process =
      std::make_unique<SimulatedProcess>(simulator, host.member.name, host.member.address.host);
  host.process->spawn(start_node(host));
}

Task<> SimulatedGroup::start_node(Host& host) {
  SimulatedProcess& process = *host.process;
  const ClusterCredentials credentials{ClusterId{1}, "secret"};
  Directory& directory = process.adopt_object(host.disk.open_directory(process));
  auto& client = process.create_object<RpcClient>(process, credentials, process.get_host());
  RpcServer& server =
      process.adopt_object(RpcServer::create(process, credentials, host.member.address).value());
  auto& state_machine = process.create_object<HistoryStateMachine>();
  RaftOptions options = options_;
  options.id = host.member.id;
  auto node = co_await RaftNode::start(process, directory, client, server, state_machine, options);
  if (!node) {
    ADD_FAILURE() << node.error().message;
    co_return;
  }
  host.node = &process.adopt_object(std::move(*node));
  host.state_machine = &state_machine;
}

void SimulatedGroup::crash_process(Host& host, CrashMode mode) {
  if (!host.process) return;
  host.process->crash(mode);
  host.process.reset();
  host.node = nullptr;
  host.state_machine = nullptr;
  if (mode == CrashMode::kPowerLoss) host.disk.lose_power();
}

SimulatedGroup::Host* SimulatedGroup::wait_for_leader(Duration timeout) {
  const auto find_leader = [this] {
    return std::ranges::find_if(hosts, [](const Host& host) {
      return host.node != nullptr && host.node->get_status().is_leader;
    });
  };
  const bool has_leader =
      simulator.run_until([&] { return find_leader() != hosts.end(); }, timeout);
  return has_leader ? &*find_leader() : nullptr;
}

bool SimulatedGroup::wait_for_convergence(Duration timeout) {
  const auto has_converged = [this] {
    const std::vector<std::string>* previous_history = nullptr;
    for (const Host& host : hosts) {
      if (!host.process) continue;
      if (host.node == nullptr || !host.node->get_status().is_recovered) return false;
      const std::vector<std::string>& history = host.state_machine->history;
      if (previous_history != nullptr && history != *previous_history) return false;
      previous_history = &history;
    }
    return true;
  };
  return simulator.run_until(has_converged, timeout);
}

Result<Buffer> SimulatedGroup::propose_command(Host& host, std::string command) {
  return simulator.run_task(*host.process, host.node->propose_command(Buffer(std::move(command))));
}

}  // namespace dodeca::raft
