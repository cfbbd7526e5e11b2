#include "cli/roll/node_roll.h"

#include "cli/roll/wave_lease.h"
#include "map/id_ranges.h"
#include "map/wave_planner.h"
#include "monitor/services/node_selector.h"

namespace dodeca {
namespace {

// So many successive waves without a success suggest that the command itself is wrong.
constexpr int kMaxFailedWaveCount = 2;

void print_wave_start(const RollContext& context, const ClusterMap& map, const NodeSet& wave,
                      int min_piece_count) {
  const bool is_executed = std::ranges::all_of(wave, [&](NodeId id) {
    return context.state.has_phase(map.get_node(id).name, NodePhase::kExecuted);
  });
  context.operation.print_line(
      "{}: {} {} ({}){}", context.step_label, is_executed ? "continuing with" : "leased",
      format_wave(make_wave_selector(map, context.options, wave)),
      format_count(wave.size(), "node"), format_slack_note(context.options, min_piece_count));
}

void print_wave_end(const RollContext& context, const std::vector<WaveRecord>& records,
                    std::size_t remaining_wave_count) {
  const auto get_total = [](const WaveTimes& times) {
    return times.lease + times.commands + times.catch_up + times.refill;
  };
  const WaveTimes& times = records.back().times;
  std::string text =
      fmt::format("done in {} (lease {}, work {}, catch-up {}",
                  format_rounded_duration(get_total(times)), format_rounded_duration(times.lease),
                  format_rounded_duration(times.commands), format_rounded_duration(times.catch_up));
  text += times.refill > 0s ? ", refill " + format_rounded_duration(times.refill) + ")" : ")";
  if (remaining_wave_count > 0) {
    // The median ignores a wave that has waited out a failure.
    std::vector<Duration> durations(records.size());
    std::ranges::transform(records, durations.begin(),
                           [&](const WaveRecord& record) { return get_total(record.times); });
    std::ranges::sort(durations);
    text += fmt::format("; about {} remaining",
                        format_rounded_duration(durations[(durations.size() - 1) / 2] *
                                                static_cast<std::int64_t>(remaining_wave_count)));
  }
  context.operation.print_line("{}: {}", context.step_label, text);
}

// Keeps the nodes of a rack in one wave when a roll begins again. It
// changes nothing if that would take a second wave, which `started_nodes` could block.
void add_nodes_of_started_racks(const ClusterMap& map, int min_piece_count, NodeSet& started_nodes,
                                NodeSet& new_nodes) {
  std::set<std::string> racks;
  for (const NodeId id : started_nodes) racks.insert(map.get_node(id).rack);
  NodeSet wave = started_nodes;
  for (const NodeId id : new_nodes) {
    const NodeInfo& node = map.get_node(id);
    if (racks.contains(node.rack) && node.is_up && !node.lease) wave.insert(id);
  }
  if (get_min_wave_count(map, wave, min_piece_count) != 1) return;
  std::erase_if(new_nodes, [&](NodeId id) { return wave.contains(id); });
  started_nodes = std::move(wave);
}

}  // namespace

Result<NodeSet> resolve_selection(const ClusterMap& map, const RollOptions& options) {
  Result<NodeSet> nodes = resolve_node_selector(map, options.selector);
  DODECA_RETURN_IF_ERROR(nodes);
  nodes->merge(find_nodes_on_hosts(map, options.hosts));
  if (!options.selects_all) return nodes;
  for (const NodeId id : get_node_ids(map)) {
    if (contains_node(map, id)) nodes->insert(id);
  }
  return nodes;
}

std::vector<NodeSet> plan_remaining_waves(const ClusterMap& map, const RollOptions& options,
                                          const RollState& state, const NodeSet& nodes) {
  NodeSet started_nodes;
  NodeSet new_nodes;
  for (const NodeId id : nodes) {
    const NodeInfo& node = map.get_node(id);
    if (is_skipped(options, node) || state.has_phase(node.name, NodePhase::kFinished) ||
        state.failed_nodes.contains(node.name)) {
      continue;
    }
    (state.nodes.contains(node.name) || state.owns_lease(node) ? started_nodes : new_nodes)
        .insert(id);
  }
  add_nodes_of_started_racks(map, options.min_piece_count, started_nodes, new_nodes);
  const auto add_machines = [&](NodeSet& wave_nodes) {
    wave_nodes.merge(find_affected_nodes(map, options, state, get_hosts(map, wave_nodes)));
  };
  add_machines(started_nodes);
  std::erase_if(new_nodes, [&](NodeId id) { return started_nodes.contains(id); });
  add_machines(new_nodes);
  const WaveUnit unit = options.is_process_only() ? WaveUnit::kNode : WaveUnit::kMachine;
  std::vector<NodeSet> waves = plan_waves(map, started_nodes, options.min_piece_count, unit);
  auto urgent_wave_count = std::ssize(waves);
  for (NodeSet& wave : plan_waves(map, new_nodes, options.min_piece_count, unit)) {
    const bool is_urgent = std::ranges::any_of(wave, [&](NodeId id) {
      return !map.get_node(id).is_up && options.names_node(map.get_node(id).name);
    });
    waves.insert(is_urgent ? std::next(waves.begin(), urgent_wave_count++) : waves.end(),
                 std::move(wave));
  }
  return waves;
}

Status roll_nodes(RollContext& context, std::vector<WaveRecord>& records) {
  LongOperation& operation = context.operation;
  const RollOptions& options = context.options;
  std::vector<NodeSet> waves;
  for (int failed_wave_count = 0; failed_wave_count < kMaxFailedWaveCount;) {
    const Result<MapPointer> map = operation.fetch_map();
    DODECA_RETURN_IF_ERROR(map);
    const auto is_unblocked = [&](const NodeSet& wave) {
      return select_min_piece_count(**map, options, context.state, wave).has_value();
    };
    if (std::ranges::none_of(waves, is_unblocked)) {
      waves = plan_remaining_waves(**map, options, context.state, context.selected_nodes);
    }
    const auto next_wave = std::ranges::find_if(waves, is_unblocked);
    if (waves.empty()) return {};
    if (next_wave == waves.end()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the remaining waves are unsafe until the failed nodes are back");
    }
    DODECA_RETURN_IF_ERROR(check_interrupts());
    const NodeSet wave = std::move(*next_wave);
    waves.erase(next_wave);
    DODECA_RETURN_IF_ERROR(check_machines(**map, options, wave));
    context.step_label =
        fmt::format("Wave {}/{}", records.size() + 1, records.size() + 1 + waves.size());

    const TimePoint start_time = operation.get_time();
    const int min_piece_count = *select_min_piece_count(**map, options, context.state, wave);
    operation.begin_wait();
    const Result<bool> is_granted = acquire_wave_lease(context, wave, min_piece_count);
    DODECA_RETURN_IF_ERROR(is_granted);
    if (!*is_granted) {
      operation.print_line("{}: the cluster has changed; planning again", context.step_label);
      waves.clear();
      continue;
    }
    print_wave_start(context, **map, wave, min_piece_count);
    records.push_back({wave, {.lease = operation.get_time() - start_time}});
    const auto count_nodes = [&](NodePhase phase) {
      return std::ranges::count_if(wave, [&](NodeId id) {
        return context.state.has_phase((*map)->get_node(id).name, phase);
      });
    };
    // Machines that fail again say nothing about the command.
    const bool is_retry = count_nodes(NodePhase::kStarted) > 0;
    const std::size_t failure_count = context.failures.size();
    DODECA_RETURN_IF_ERROR(run_wave(context, wave, /*runs_commands=*/true, records.back().times));
    if (context.failures.size() == failure_count) print_wave_end(context, records, waves.size());
    failed_wave_count = count_nodes(NodePhase::kFinished) > 0 ? 0 : failed_wave_count + !is_retry;
  }
  if (waves.empty()) return {};
  return make_error(ErrorCode::kFailedPrecondition, "no node succeeded in the last {} waves",
                    kMaxFailedWaveCount);
}

}  // namespace dodeca
