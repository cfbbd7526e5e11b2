// Applying a released log entry must always produce the same map: monitors of two releases share a
// log during an upgrade, and a restarted monitor replays the entries after its snapshot.

#include <gtest/gtest.h>

#include <fstream>
#include <sstream>

#include "map/map_delta.h"
#include "monitor/state_machine.h"
#include "simulation/raft/seed_range.h"
#include "support/simulator.h"
#include "unit/monitor/command_generator.h"

namespace dodeca {
namespace {

struct PinnedEntry {
  Buffer batch;                     // Empty for a change of the membership.
  std::vector<RaftMember> members;  // Of that change.
  Buffer delta;                     // Empty if the map did not change.
};

struct PinnedLog {
  Buffer snapshot;
  std::vector<PinnedEntry> entries;
  Buffer final_snapshot;
};

// Adds the optional fields and the rare commands to those of CommandGenerator.
class EntryGenerator {
 public:
  EntryGenerator(std::uint64_t seed, const ClusterMap& map)
      : random_(~seed), map_(map), generator_(seed, map) {}

  PinnedEntry draw_entry() {
    if (random_.draw_bool(0.01)) return {.members = draw_members()};
    CommandBatch batch = generator_.draw_batch();
    batch.segment_id = map_.epoch / 50 + 1;
    for (Command& command : batch.commands)
      std::visit([this](auto& value) { this->vary_command(value); }, command);
    return {.batch = Buffer(serialize(batch))};
  }

 private:
  NodeId draw_node() { return NodeId(random_.draw_below(map_.nodes.size())); }

  std::vector<RaftMember> draw_members() {
    std::vector<RaftMember> members;
    for (int id = 1; id <= 3; ++id) {
      const NodeInfo& node = map_.get_node(draw_node());
      members.push_back({MonitorId(id), fmt::format("m{}", id), node.rack, {node.address.host, 1}});
    }
    return members;
  }

  void vary_command(auto& /*command*/) {}
  void vary_command(command::RegisterNode& command) {
    if (random_.draw_bool(0.4)) {
      command.request.disk_id = DiskId(random_.draw_bits());
    } else if (random_.draw_bool(0.4)) {
      command.request.address = map_.get_node(draw_node()).address;
    }
  }
  void vary_command(command::ReportGroups& command) {
    command.is_disk_full = !command.incomplete_groups.empty();
  }
  void vary_command(command::ChangeNode& command) {
    for (std::size_t index = 0; index < map_.nodes.size(); ++index) {
      if (!map_.nodes[index].is_up && random_.draw_bool(0.2))
        command = {NodeId(index), NodeAction::kDeclareLost};
    }
  }
  void vary_command(command::BeginLease& command) {
    command.is_process_only = random_.draw_bool(0.3);
    command.holder = "holder";
    if (random_.draw_bool(0.5)) command.down_monitors.insert(MonitorId(random_.draw_between(1, 3)));
    if (random_.draw_bool(0.2)) command.racks.insert(map_.get_node(*command.nodes.begin()).rack);
  }
  void vary_command(command::RebuildSlot& command) {
    if (random_.draw_bool(0.5)) command.stalled_slots = SlotSet::make_full();
  }
  void vary_command(command::ReleaseSlot& command) {
    for (int count = 0; count < 5; ++count) command.needed_holders.insert(draw_node());
  }

  Random random_;
  const ClusterMap& map_;
  CommandGenerator generator_;
};

// The parameter is the feature version of the logs.
class PinnedLogTest : public testing::TestWithParam<FeatureVersion> {
 protected:
  static std::string get_path() {
    return fmt::format("{}/pinned-logs-{}.bin", DODECA_FIXTURE_DIRECTORY, GetParam());
  }

  static void apply_entry(MonitorStateMachine& machine, const PinnedEntry& entry) {
    if (entry.batch.empty()) return machine.apply_membership(entry.members);
    ASSERT_TRUE(machine.apply_command(entry.batch));
  }

  PinnedLog record_log(std::uint64_t seed) {
    MonitorState state = make_test_state(18, 2);
    state.map.header.feature_version = GetParam();
    for (std::size_t index = 0; index < state.map.nodes.size(); ++index)
      state.map.nodes[index].rack = fmt::format("r{}", index % (12 + seed % 7));
    if (seed % 4 == 0) {
      state.map.header.placement_state = PlacementState::kInitializing;
      for (NodeInfo& node : state.map.nodes) node.has_reported = false;
    }
    PinnedLog log{.snapshot = Buffer(serialize(state))};
    MonitorStateMachine machine(process_);
    DODECA_CHECK(machine.load_snapshot(log.snapshot));
    const ClusterMap& map = machine.get_state().map;
    EntryGenerator generator(seed, map);
    for (int count = 0; count < 300; ++count) {
      const ClusterMap previous = map;
      PinnedEntry& entry = log.entries.emplace_back(generator.draw_entry());
      apply_entry(machine, entry);
      if (map != previous) entry.delta = Buffer(serialize(compute_map_delta(previous, map)));
    }
    log.final_snapshot = machine.save_snapshot();
    return log;
  }

  void replay_log(const PinnedLog& log) {
    MonitorStateMachine machine(process_);
    ASSERT_TRUE(machine.load_snapshot(log.snapshot));
    const MonitorState& state = machine.get_state();
    ClusterMap expected_map = state.map;
    for (const PinnedEntry& entry : log.entries) {
      apply_entry(machine, entry);
      if (!entry.delta.empty())
        ASSERT_TRUE(apply_map_delta(expected_map, deserialize<MapDelta>(entry.delta).value()));
      ASSERT_TRUE(state.map == expected_map) << "entry_index=" << &entry - log.entries.data();
    }
    const MonitorState expected_state = decode_monitor_state(log.final_snapshot).value();
    ASSERT_TRUE(state.node_records == expected_state.node_records);
    ASSERT_TRUE(state.rebalance == expected_state.rebalance);
  }

  Simulator simulator_{1};
  SimulatedProcess process_{simulator_, "monitor", make_host(1)};
};

TEST_P(PinnedLogTest, EveryEntryProducesTheMapOfItsRelease) {
  std::stringstream content;
  content << std::ifstream(get_path(), std::ios::binary).rdbuf();
  const auto logs = deserialize<std::vector<PinnedLog>>(content.str());
  ASSERT_TRUE(logs && !logs->empty()) << get_path();
  for (std::size_t index = 0; index < logs->size(); ++index)
    ASSERT_NO_FATAL_FAILURE(replay_log((*logs)[index])) << "log_index=" << index;
}

// Writes the fixture of a new feature version. See docs/wire-protocol.md.
TEST_P(PinnedLogTest, DISABLED_RecordLogs) {
  std::vector<PinnedLog> logs(raft::get_environment_integer("DODECA_SEED_COUNT", 8));
  for (std::size_t seed = 0; seed < logs.size(); ++seed) logs[seed] = record_log(seed);
  ASSERT_TRUE(std::ofstream(get_path(), std::ios::binary) << serialize(logs) << std::flush);
}

INSTANTIATE_TEST_SUITE_P(Versions, PinnedLogTest,
                         testing::Values(kFeatureVersion1, kFeatureVersion2, kFeatureVersion3,
                                         kFeatureVersion4));

}  // namespace
}  // namespace dodeca
