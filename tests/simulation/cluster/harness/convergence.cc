#include "simulation/cluster/harness/convergence.h"

#include "map/availability.h"
#include "simulation/cluster/checkers/garbage_checker.h"

namespace dodeca {
namespace {

constexpr ErrorCode kPending = ErrorCode::kUnavailable;

Status check_node(const ClusterMap& map, const Machine& machine) {
  const std::optional<NodeId> id = find_node_by_name(map, machine.name);
  if (id && map.get_node(*id).lease) return make_error(kPending, "node={} is leased", machine.name);
  if (machine.is_destroyed) return {};
  if (!id || machine.node == nullptr || !map.get_node(*id).is_up ||
      map.get_node(*id).start_epoch <= machine.start_epoch) {
    return make_error(kPending, "node={} is not up", machine.name);
  }
  for (const ShardId shard : machine.node->get_store().list_shards()) {
    if (map.get_slot(shard).owner == *id) continue;
    return make_error(kPending, "node={} stores group={} slot={}, which it does not own",
                      machine.name, to_integer(shard.group), shard.slot);
  }
  return {};
}

// A staged write may lack pieces for good, if its gateway crashed.
Status check_pieces(const Machine& owner, ShardId shard) {
  Store& store = owner.node->get_store();
  const auto ids = store.list_incomplete_writes(shard, {}, SIZE_MAX);
  DODECA_RETURN_IF_ERROR(ids);
  for (const WriteId& id : *ids) {
    const auto write = store.find_write(shard, id);
    DODECA_RETURN_IF_ERROR(write);
    const WriteRecord& record = write->value().record;
    if (!record.version) continue;
    return make_error(kPending, "node={} lacks the piece of key={} value={}", owner.name,
                      record.key.name, record.version->attributes.etag);
  }
  return {};
}

// Describes the records of `slot` that `other_slot` does not have in the same state.
std::string describe_difference(SimulatedCluster& cluster, GroupId group, SlotIndex slot,
                                SlotIndex other_slot) {
  const auto get_store = [&](SlotIndex index) -> Store& {
    return cluster.get_node(cluster.get_map().get_slot({group, index}).owner).node->get_store();
  };
  std::string text;
  for (const WriteRecord& record : list_records(get_store(slot), {group, slot})) {
    const auto other =
        get_store(other_slot).find_write({group, other_slot}, record.id).value_or(std::nullopt);
    if (other && summarize_write(other->record) == summarize_write(record)) continue;
    const Version version = record.version.value_or(Version());
    text += fmt::format(
        "; slot={} has key={} key_kind={} state={} kind={} is_tombstone={} is_link={} is_null={} "
        "superseded_date={}",
        slot, record.key.name, to_integer(record.key.kind), to_integer(record.get_state()),
        to_integer(version.kind), version.is_tombstone, version.extension->is_link,
        !version.extension->history_id || version.extension->is_null_version,
        version.attributes.superseded_date.time_since_epoch() / 1s);
  }
  return text;
}

Status check_group(SimulatedCluster& cluster, GroupId group) {
  const ClusterMap& map = cluster.get_map();
  const SlotSet available_slots = get_available_slots(map, group);
  std::optional<std::uint64_t> root_hash;
  for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
    const Machine& owner = cluster.get_node(map.get_slot({group, slot}).owner);
    const ShardStatus* status =
        owner.node != nullptr ? owner.node->get_store().find_shard(group) : nullptr;
    if (!available_slots.contains(slot) || status == nullptr) {
      return make_error(kPending, "group={} slot={} on node={} is unavailable", to_integer(group),
                        slot, owner.name);
    }
    if (std::exchange(root_hash, status->root_hash).value_or(status->root_hash) !=
        status->root_hash) {
      return make_error(kPending, "group={} has other records in slot={} on node={}{}{}",
                        to_integer(group), slot, owner.name,
                        describe_difference(cluster, group, slot, 0),
                        describe_difference(cluster, group, 0, slot));
    }
    DODECA_RETURN_IF_ERROR(check_pieces(owner, {group, slot}));
  }
  return {};
}

}  // namespace

Status check_convergence(SimulatedCluster& cluster) {
  const ClusterMap& map = cluster.get_map();
  for (std::size_t index = 0; index < map.groups.size(); ++index) {
    DODECA_RETURN_IF_ERROR(check_group(cluster, GroupId(index)));
  }
  if (map.header.rebalance_state != RebalanceState::kIdle) {
    return make_error(kPending, "the rebalance has not finished");
  }
  for (const Machine* node : cluster.get_nodes()) DODECA_RETURN_IF_ERROR(check_node(map, *node));
  for (const Machine* monitor : cluster.get_monitors()) {
    if (!monitor->process) return make_error(kPending, "monitor={} is down", monitor->name);
  }
  for (const Machine* gateway : cluster.get_gateways()) {
    if (gateway->connection != nullptr && gateway->connection->get_map()->epoch == map.epoch)
      continue;
    return make_error(kPending, "gateway={} lacks epoch={}", gateway->name, map.epoch);
  }
  return {};
}

}  // namespace dodeca
