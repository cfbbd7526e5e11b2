#include "cluster/map_history.h"
#include "config/host_list.h"
#include "fuzz/fuzz_target.h"
#include "fuzz/sample_data.h"
#include "map/availability.h"
#include "map/id_ranges.h"
#include "map/map_delta.h"
#include "map/role_index.h"
#include "map/settings.h"
#include "support/simulator.h"

namespace dodeca::fuzz {
namespace {

// Evaluates what the receivers of a map evaluate.
void query_map(const ClusterMap& map) {
  DODECA_CHECK(validate_map(map));
  build_role_index(map);
  parse_settings(map.header);
  for (const GroupId group : get_group_ids(map)) {
    get_changed_epoch(map, group);
    get_available_slots(map, group);
    get_counted_slots(map, group);
  }
}

// The first part is a snapshot, and the others are deltas.
void run_update_input(std::string_view input) {
  Simulator simulator(1);
  SimulatedProcess process(simulator, "process", make_host(1));
  MapHistory history(process);
  history.publish_map(make_sample_state().map);
  MapUpdate update{.placement_id = history.get_map()->header.placement_id};
  for (const std::string_view part : split_parts(input)) {
    (update.snapshot.empty() ? update.snapshot : update.deltas.emplace_back()) =
        Buffer(add_length(part));
  }
  std::ignore = history.apply_update(update);
  query_map(*history.get_map());
  DODECA_CHECK(deserialize<ClusterMap>(serialize(*history.get_map())).value() ==
               *history.get_map());
}

std::vector<Command> make_sample_commands() {
  using namespace command;
  const NodeProcess destination{NodeId{12}, BootId{12}};
  return {PlanMoves{{{{}, NodeId{0}, NodeId{12}}}, 100},
          SwitchSlot{destination, {{}, 1}},
          ReleaseSlot{destination, 3, {{}, 3}},
          BeginLease{{NodeId{1}}, {"r2"}, 1h, "reason"},
          FinishBarrier{5, BarrierOutcome::kGrant},
          ExtendLeases{{NodeId{1}}, 2h},
          ReleaseLeases{{NodeId{1}}},
          SetLiveness{{NodeId{3}, BootId{3}}, false},
          MarkOut{{NodeId{3}, 1}},
          RebuildSlot{{{GroupId{1}, 3}, 1}, {NodeId{3}, 1}, NodeId{13}},
          SwitchBack{{{GroupId{1}, 3}, 11}},
          ChangeNode{NodeId{4}, NodeAction::kDrain},
          ReportUsage{destination, {1, 1}},
          AdvanceWriteHorizon{0},
          AdvanceEarlyHorizon{GroupId{0}, 3},
          AdvanceEpochAges{0, 1h},
          CommitCheckpoint{GroupId{0}, {12, 0}},
          DeleteBucket{{BucketId{1}}},
          CreateKey{"KEY", "secret", "description"},
          SetSetting{"rebuild_bytes_per_second", "5MiB/s"}};
}

Inputs make_update_seeds() {
  MonitorState state = make_sample_state();
  Inputs parts = {encode_part(state.map)};
  for (const Command& command : make_sample_commands()) {
    const ClusterMap previous = state.map;
    apply_batch(state, {{}, {command}});
    parts.push_back(encode_part(compute_map_delta(previous, state.map)));
  }
  return {join_parts(parts), encode_part(state.map)};
}

// Each part is a command of the monitors' log. Its delta must reproduce the map.
void run_command_input(std::string_view input) {
  MonitorState state = make_sample_state();
  for (const std::string_view part : split_parts(input)) {
    const Result<Command> command = deserialize<Command>(part);
    if (!command) continue;
    ClusterMap previous = state.map;
    apply_batch(state, {{}, {*command}});
    query_map(state.map);
    if (state.map.epoch == previous.epoch) continue;
    DODECA_CHECK(apply_map_delta(previous, compute_map_delta(previous, state.map)));
    DODECA_CHECK(previous == state.map);
  }
}

Inputs make_command_seeds() {
  Inputs inputs;
  for (const Command& command : make_sample_commands()) inputs.push_back(serialize(command));
  inputs.push_back(join_parts(inputs));
  return inputs;
}

Inputs make_host_list_seeds() { return {"\xEF\xBB\xBF# week 2\r\n10.0.3.7\r\n\n r03n07 # disk\n"}; }

void run_host_list_input(std::string_view input) {
  for (const std::string& word : parse_host_list(input)) {
    DODECA_CHECK(!word.empty() && word.find_first_of("# \t\r\n") == word.npos);
  }
}

}  // namespace

FuzzTargets make_map_targets() {
  return {{"map_update", make_update_seeds, run_update_input},
          {"monitor_commands", make_command_seeds, run_command_input},
          {"host_list", make_host_list_seeds, run_host_list_input}};
}

}  // namespace dodeca::fuzz
