#include "map/wave_planner.h"

#include <algorithm>
#include <span>

#include "map/id_ranges.h"
#include "map/slot_holders.h"

namespace dodeca {
namespace {

constexpr int kMaxImprovementRounds = 24;

using NodeList = std::vector<NodeId>;
// By node id: the groups that lose a piece while the node is in maintenance, once for each piece.
using GroupsByNode = std::vector<std::vector<GroupId>>;

// Nodes in maintenance together, and the number of further pieces that each group can lose.
class Wave {
 public:
  Wave(const GroupsByNode& groups_by_node, std::vector<std::int8_t> spare_counts)
      : groups_by_node_(&groups_by_node), spare_counts_(std::move(spare_counts)) {}

  // Adds all of `nodes` or none.
  bool try_add_nodes(std::span<const NodeId> nodes) {
    for (std::size_t index = 0; index < nodes.size(); ++index) {
      change_spare_counts(nodes[index], -1);
      if (!has_room_for(nodes[index])) {
        for (const NodeId node : nodes.first(index + 1)) change_spare_counts(node, 1);
        return false;
      }
    }
    nodes_.insert(nodes_.end(), nodes.begin(), nodes.end());
    return true;
  }

  const NodeList& get_nodes() const { return nodes_; }

 private:
  // Requires: the spare counts include `node`.
  bool has_room_for(NodeId node) const {
    return std::ranges::all_of(groups_by_node_->at(to_integer(node)), [&](GroupId group) {
      return spare_counts_[to_integer(group)] >= 0;
    });
  }
  void change_spare_counts(NodeId node, int difference) {
    for (const GroupId group : groups_by_node_->at(to_integer(node))) {
      spare_counts_[to_integer(group)] += difference;
    }
  }

  const GroupsByNode* groups_by_node_;
  std::vector<std::int8_t> spare_counts_;  // By group id.
  NodeList nodes_;
};

std::vector<NodeList> partition_by_rack(const ClusterMap& map, const NodeSet& nodes) {
  std::map<std::string, NodeList> nodes_by_rack;
  for (const NodeId node : nodes) nodes_by_rack[map.get_node(node).rack].push_back(node);
  std::vector<NodeList> racks;
  racks.reserve(nodes_by_rack.size());
  for (auto& [rack, rack_nodes] : nodes_by_rack) racks.push_back(std::move(rack_nodes));
  return racks;
}

void sort_largest_first(std::vector<NodeList>& lists) {
  std::ranges::sort(lists, [](const NodeList& left, const NodeList& right) {
    return left.size() != right.size() ? left.size() > right.size() : left < right;
  });
}

// First fit. With `keeps_lists_whole`, a list is split only if no wave can hold it.
std::vector<NodeList> pack_waves(const Wave& empty_wave, const std::vector<NodeList>& lists,
                                 bool keeps_lists_whole) {
  std::vector<Wave> waves;
  const auto try_add_nodes = [&](std::span<const NodeId> nodes) {
    for (Wave& wave : waves) {
      if (wave.try_add_nodes(nodes)) return true;
    }
    if (waves.emplace_back(empty_wave).try_add_nodes(nodes)) return true;
    waves.pop_back();
    return false;
  };
  for (const NodeList& list : lists) {
    if (keeps_lists_whole && try_add_nodes(list)) continue;
    for (const NodeId& node : list) try_add_nodes({&node, 1});
  }
  std::vector<NodeList> node_lists(waves.size());
  std::ranges::transform(waves, node_lists.begin(), &Wave::get_nodes);
  return node_lists;
}

// Iterated greedy coloring: first fit over the nodes of a plan, taken wave by wave in any order of
// the waves, never needs more waves and often needs fewer.
std::vector<NodeList> reduce_wave_count(const Wave& empty_wave, std::vector<NodeList> best_waves,
                                        std::size_t min_wave_count) {
  std::vector<NodeList> waves = best_waves;
  for (int round = 0; round < kMaxImprovementRounds && waves.size() > min_wave_count; ++round) {
    std::ranges::reverse(waves);
    if (round % 3 == 1) sort_largest_first(waves);
    if (round % 3 == 2) std::ranges::rotate(waves, waves.begin() + round % std::ssize(waves));
    waves = pack_waves(empty_wave, waves, /*keeps_lists_whole=*/false);
    if (waves.size() < best_waves.size()) best_waves = waves;
  }
  return best_waves;
}

// At least 1, so that every node gets a wave, whose lease then waits for free space.
int count_spare_pieces(const ClusterMap& map, GroupId group, int min_piece_count) {
  return std::max(1, kSlotCount - min_piece_count - get_full_slots(map, group).size());
}

}  // namespace

std::vector<NodeSet> plan_waves(const ClusterMap& map, const NodeSet& nodes, int min_piece_count,
                                WaveUnit unit) {
  // The first node of a machine stands for all of them.
  std::map<std::uint32_t, NodeId> first_node_by_host;
  std::map<NodeId, NodeId> representatives;
  NodeSet units;
  for (const NodeId id : nodes) {
    const auto first = first_node_by_host.try_emplace(map.get_node(id).address.host, id).first;
    units.insert(representatives[id] = unit == WaveUnit::kMachine ? first->second : id);
  }
  GroupsByNode groups_by_node(map.nodes.size());
  for (const ShardId shard : get_shard_ids(map)) {
    const auto entry = representatives.find(map.get_slot(shard).owner);
    if (entry == representatives.end()) continue;
    groups_by_node[to_integer(entry->second)].push_back(shard.group);
  }
  std::vector<std::int8_t> spare_counts;
  for (const GroupId group : get_group_ids(map)) {
    spare_counts.push_back(count_spare_pieces(map, group, min_piece_count));
  }
  // The monitors are one further group, which can spare a minority.
  int voter_count = 0;
  for (const MonitorInfo& monitor : map.header.monitors) {
    const auto entry = first_node_by_host.find(monitor.address.host);
    voter_count += monitor.is_voter;
    if (unit == WaveUnit::kMachine && monitor.is_voter && entry != first_node_by_host.end()) {
      groups_by_node[to_integer(entry->second)].push_back(GroupId(map.groups.size()));
    }
  }
  spare_counts.push_back((voter_count - 1) / 2);

  const Wave empty_wave(groups_by_node, std::move(spare_counts));
  std::vector<NodeList> unit_lists = reduce_wave_count(
      empty_wave, pack_waves(empty_wave, partition_by_rack(map, units), /*keeps_lists_whole=*/true),
      get_min_wave_count(map, nodes, min_piece_count));
  std::map<NodeId, std::size_t> wave_index_by_unit;
  for (std::size_t index = 0; index < unit_lists.size(); ++index) {
    for (const NodeId id : unit_lists[index]) wave_index_by_unit[id] = index;
  }
  std::vector<NodeSet> waves(unit_lists.size());
  for (const auto& [id, representative] : representatives) {
    const auto [entry, is_unsafe] = wave_index_by_unit.try_emplace(representative, waves.size());
    if (is_unsafe) waves.emplace_back();
    waves[entry->second].insert(id);
  }
  return waves;
}

std::size_t get_min_wave_count(const ClusterMap& map, const NodeSet& nodes, int min_piece_count) {
  std::ptrdiff_t wave_count = nodes.empty() ? 0 : 1;
  for (const GroupId group : get_group_ids(map)) {
    const std::ptrdiff_t owner_count = std::ranges::count_if(
        map.get_group(group).slots,
        [&](const SlotAssignment& slot) { return nodes.contains(slot.owner); });
    const int spare_count = count_spare_pieces(map, group, min_piece_count);
    wave_count = std::max(wave_count, (owner_count + spare_count - 1) / spare_count);
  }
  return wave_count;
}

NodeSet find_largest_safe_subset(const ClusterMap& map, const NodeSet& nodes, int min_piece_count) {
  GroupsByNode groups_by_node(map.nodes.size());
  std::vector<std::int8_t> spare_counts;
  for (const GroupId group : get_group_ids(map)) {
    const SlotSet expected_slots = get_expected_slots(map, group);
    const SlotSet slots = expected_slots - get_full_slots(map, group);
    // A full owner uses no spare piece, but is refused if the group is below its minimum.
    const SlotSet limited_slots = slots.size() < min_piece_count ? expected_slots : slots;
    const bool is_below_quorum = slots.size() < kWriteQuorum;
    spare_counts.push_back(slots.size() - min_piece_count);
    for (int index = 0; index < kSlotCount; ++index) {
      const SlotAssignment& slot = map.get_group(group).slots[index];
      if (limited_slots.contains(index) || (is_below_quorum && !map.get_node(slot.owner).lease)) {
        groups_by_node[to_integer(slot.owner)].push_back(group);
      }
      if (!is_below_quorum || slot.previous_holder == kNoNode) continue;
      for (const NodeId holder : list_former_owners(map.get_group(group), index)) {
        if (!map.get_node(holder).lease) groups_by_node[to_integer(holder)].push_back(group);
      }
    }
  }
  // The nodes of one rack rarely exclude each other, so each rack is tried as the first.
  std::vector<NodeList> racks = partition_by_rack(map, nodes);
  sort_largest_first(racks);
  NodeList best_nodes;
  for (std::size_t first_index = 0; first_index < racks.size(); ++first_index) {
    Wave wave(groups_by_node, spare_counts);
    for (std::size_t offset = 0; offset < racks.size(); ++offset) {
      for (const NodeId& node : racks[(first_index + offset) % racks.size()]) {
        wave.try_add_nodes({&node, 1});
      }
    }
    if (wave.get_nodes().size() > best_nodes.size()) best_nodes = wave.get_nodes();
  }
  return {best_nodes.begin(), best_nodes.end()};
}

}  // namespace dodeca
