#include "cli/roll/node_roll.h"

#include "cli/roll/wave_lease.h"
#include "map/id_ranges.h"
#include "map/wave_planner.h"
#include "monitor/services/node_selector.h"

namespace dodeca {
namespace {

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

// Keeps the nodes of a rack, and so those of a machine, in one wave when a roll begins again. It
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
  if (!nodes || !options.selects_all) return nodes;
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
    if (is_skipped(options, node) || state.has_phase(node.name, NodePhase::kFinished)) continue;
    (state.nodes.contains(node.name) || state.owns_lease(node) ? started_nodes : new_nodes)
        .insert(id);
  }
  add_nodes_of_started_racks(map, options.min_piece_count, started_nodes, new_nodes);
  std::vector<NodeSet> waves = plan_waves(map, started_nodes, options.min_piece_count);
  auto urgent_wave_count = std::ssize(waves);
  for (NodeSet& wave : plan_waves(map, new_nodes, options.min_piece_count)) {
    const bool is_urgent = std::ranges::any_of(wave, [&](NodeId id) {
      return !map.get_node(id).is_up && options.names_node(map.get_node(id).name);
    });
    waves.insert(is_urgent ? std::next(waves.begin(), urgent_wave_count++) : waves.end(),
                 std::move(wave));
  }
  return waves;
}

std::string describe_shared_hosts(const ClusterMap& map, const RollOptions& options,
                                  const NodeSet& wave) {
  if (options.expected_change != ExpectedChange::kRestart) return "";
  std::set<std::uint32_t> hosts;
  for (const NodeId id : wave) hosts.insert(map.get_node(id).address.host);
  std::vector<std::string> names;
  for (const NodeId id : get_node_ids(map)) {
    const NodeInfo& node = map.get_node(id);
    if (node.is_up && !wave.contains(id) && hosts.contains(node.address.host)) {
      names.push_back(node.name);
    }
  }
  if (names.empty()) return "";
  return fmt::format("warning: a reboot would also stop {}, which this wave does not lease",
                     format_names(names));
}

Status roll_nodes(RollContext& context, const NodeSet& nodes, std::vector<WaveRecord>& records) {
  LongOperation& operation = context.operation;
  std::vector<NodeSet> waves;
  while (context.failures.empty()) {
    const Result<MapPointer> map = operation.fetch_map();
    DODECA_RETURN_IF_ERROR(map);
    if (waves.empty()) waves = plan_remaining_waves(**map, context.options, context.state, nodes);
    if (waves.empty()) break;
    DODECA_RETURN_IF_ERROR(check_interrupts());
    const NodeSet wave = std::move(waves.front());
    waves.erase(waves.begin());
    context.step_label =
        fmt::format("Wave {}/{}", records.size() + 1, records.size() + 1 + waves.size());

    if (const auto text = describe_shared_hosts(**map, context.options, wave); !text.empty()) {
      operation.print_line("{}: {}", context.step_label, text);
    }

    const TimePoint start_time = operation.get_time();
    NodeSet nodes_to_lease = wave;
    std::erase_if(nodes_to_lease, [&](NodeId id) {
      return context.state.has_phase((*map)->get_node(id).name, NodePhase::kExecuted);
    });
    const Result<bool> is_granted = acquire_wave_lease(context, nodes_to_lease);
    DODECA_RETURN_IF_ERROR(is_granted);
    if (!*is_granted) {
      operation.print_line("{}: the cluster has changed; planning again", context.step_label);
      waves.clear();
      continue;
    }
    operation.print_line("{}: {} {} ({})", context.step_label,
                         nodes_to_lease.empty() ? "continuing with" : "leased",
                         format_wave(make_wave_selector(**map, context.options, wave)),
                         format_count(wave.size(), "node"));
    records.push_back({wave, {.lease = operation.get_time() - start_time}});
    const bool has_old_lease = std::ranges::any_of(
        wave, [&](NodeId id) { return context.state.owns_lease((*map)->get_node(id)); });
    const TimePoint lease_time = start_time - (has_old_lease ? context.options.lease_duration : 0s);
    DODECA_RETURN_IF_ERROR(run_wave(context, wave, lease_time, records.back().times));
    if (context.failures.empty()) print_wave_end(context, records, waves.size());
  }
  return {};
}

}  // namespace dodeca
