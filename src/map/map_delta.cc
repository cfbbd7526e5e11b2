#include "map/map_delta.h"

#include <algorithm>

namespace dodeca {
namespace {

template <class Id, class T>
std::map<Id, T> find_changed_elements(const std::vector<T>& previous, const std::vector<T>& next) {
  std::map<Id, T> changes;
  for (std::size_t index = 0; index < next.size(); ++index) {
    if (index >= previous.size() || previous[index] != next[index])
      changes[Id(index)] = next[index];
  }
  return changes;
}

template <class Key, class T>
std::map<Key, std::optional<T>> find_changed_entries(const std::map<Key, T>& previous,
                                                     const std::map<Key, T>& next) {
  std::map<Key, std::optional<T>> changes;
  for (const auto& [name, value] : previous) {
    if (!next.contains(name)) changes[name] = std::nullopt;
  }
  for (const auto& [name, value] : next) {
    const auto entry = previous.find(name);
    if (entry == previous.end() || entry->second != value) changes[name] = value;
  }
  return changes;
}

// Returns the size of the vector after the changes, or nothing if they would leave a gap.
template <class Id, class T>
std::optional<std::size_t> get_new_size(std::size_t size, const std::map<Id, T>& changes) {
  for (const auto& [id, value] : changes) {
    if (to_integer(id) > size) return std::nullopt;
    if (to_integer(id) == size) ++size;
  }
  return size;
}

template <class Key, class T>
void apply_entries(std::map<Key, T>& entries, std::map<Key, std::optional<T>>& changes) {
  for (auto& [name, value] : changes) {
    if (value) {
      entries[name] = std::move(*value);
    } else {
      entries.erase(name);
    }
  }
}

std::map<GroupId, GroupDelta> find_changed_groups(const ClusterMap& previous,
                                                  const ClusterMap& next) {
  std::map<GroupId, GroupDelta> changes;
  for (const auto& [id, group] : find_changed_elements<GroupId>(previous.groups, next.groups)) {
    GroupDelta& delta = changes[id] = {{},
                                       group.min_changed_epoch,
                                       group.checkpoint,
                                       group.retained_holders,
                                       group.early_write_horizon};
    const bool is_new = !previous.contains_shard({id, 0});
    for (SlotIndex index = 0; index < kSlotCount; ++index) {
      if (is_new || previous.get_slot({id, index}) != group.slots[index]) {
        delta.slots.push_back({index, group.slots[index]});
      }
    }
  }
  return changes;
}

// Requires: the slot indexes are in range.
void apply_group_delta(PlacementGroup& group, const GroupDelta& delta) {
  for (const auto& [index, assignment] : delta.slots) group.slots[index] = assignment;
  group.min_changed_epoch = delta.min_changed_epoch;
  group.checkpoint = delta.checkpoint;
  group.retained_holders = delta.retained_holders;
  group.early_write_horizon = delta.early_write_horizon;
}

bool is_valid_group(const PlacementGroup& group, std::size_t node_count) {
  const auto is_valid = [&](NodeId node) {
    return node == kNoNode || to_integer(node) < node_count;
  };
  for (const auto& [slot, node] : group.retained_holders) {
    if (slot >= kSlotCount || to_integer(node) >= node_count) return false;
  }
  return std::ranges::all_of(group.slots, [&](const SlotAssignment& slot) {
    return slot.owner != kNoNode && is_valid(slot.owner) && is_valid(slot.previous_holder) &&
           is_valid(slot.destination);
  });
}

bool is_valid_group_delta(const ClusterMap& map, GroupId id, const GroupDelta& delta,
                          std::size_t node_count) {
  if (std::ranges::any_of(delta.slots,
                          [](const SlotDelta& slot) { return slot.index >= kSlotCount; })) {
    return false;
  }
  PlacementGroup group = map.contains_shard({id, 0}) ? map.get_group(id) : PlacementGroup();
  apply_group_delta(group, delta);
  return is_valid_group(group, node_count);
}

bool is_valid_barrier(const std::optional<Barrier>& barrier, std::size_t group_count) {
  return !barrier || barrier->slots_by_group.size() == group_count;
}

}  // namespace

MapDelta compute_map_delta(const ClusterMap& previous, const ClusterMap& next) {
  MapDelta delta{.epoch = next.epoch,
                 .nodes = find_changed_elements<NodeId>(previous.nodes, next.nodes),
                 .groups = find_changed_groups(previous, next),
                 .buckets = find_changed_entries(previous.buckets, next.buckets),
                 .access_keys = find_changed_entries(previous.access_keys, next.access_keys)};
  delta.deleted_buckets = find_changed_entries(previous.deleted_buckets, next.deleted_buckets);
  delta.identities = find_changed_entries(previous.identities, next.identities);
  delta.versioned_buckets =
      find_changed_entries(previous.versioned_buckets, next.versioned_buckets);
  if (previous.header != next.header) delta.header = next.header;
  if (previous.barrier != next.barrier) delta.barrier.emplace(next.barrier);
  return delta;
}

Status apply_map_delta(ClusterMap& map, MapDelta delta) {
  if (delta.header) DODECA_RETURN_IF_ERROR(check_feature_version(*delta.header));
  const auto node_count = get_new_size(map.nodes.size(), delta.nodes);
  const auto group_count = get_new_size(map.groups.size(), delta.groups);
  if (delta.epoch != map.epoch + 1 || !node_count || !group_count ||
      !is_valid_barrier(delta.barrier ? *delta.barrier : map.barrier, *group_count) ||
      !std::ranges::all_of(delta.groups, [&](const auto& entry) {
        return is_valid_group_delta(map, entry.first, entry.second, *node_count);
      })) {
    return make_error(ErrorCode::kCorruption, "the delta of epoch={} does not apply to epoch={}",
                      delta.epoch, map.epoch);
  }
  map.epoch = delta.epoch;
  if (delta.header) map.header = std::move(*delta.header);
  if (delta.barrier) map.barrier = std::move(*delta.barrier);
  map.nodes.resize(*node_count);
  for (auto& [id, node] : delta.nodes) map.get_node(id) = std::move(node);
  map.groups.resize(*group_count);
  for (const auto& [id, group] : delta.groups) apply_group_delta(map.groups[to_integer(id)], group);
  apply_entries(map.buckets, delta.buckets);
  apply_entries(map.access_keys, delta.access_keys);
  apply_entries(map.deleted_buckets, delta.deleted_buckets);
  apply_entries(map.versioned_buckets, delta.versioned_buckets);
  apply_entries(map.identities, delta.identities);
  return {};
}

Status check_feature_version(const MapHeader& header) {
  if (header.feature_version <= kLatestFeatureVersion) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "the cluster has feature_version={}, and this process supports only {}; "
                    "upgrade this process",
                    header.feature_version, kLatestFeatureVersion);
}

Status validate_map(const ClusterMap& map) {
  DODECA_RETURN_IF_ERROR(check_feature_version(map.header));
  if (is_valid_barrier(map.barrier, map.groups.size()) &&
      std::ranges::all_of(map.groups, [&](const PlacementGroup& group) {
        return is_valid_group(group, map.nodes.size());
      })) {
    return {};
  }
  return make_error(ErrorCode::kCorruption, "the map of epoch={} has an id out of range",
                    map.epoch);
}

}  // namespace dodeca
