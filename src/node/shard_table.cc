#include "node/shard_table.h"

#include <algorithm>

#include "common/check.h"
#include "common/log.h"
#include "common/prefetch.h"
#include "common/rare_path.h"
#include "node/disk_ownership.h"
#include "node/reconciliation/digest_exchange.h"

namespace dodeca {
namespace {

constexpr Duration kMapFetchTimeout = 2s;
constexpr Duration kFormatTimeout = 2s;
constexpr Duration kFormatPollInterval = 2ms;
constexpr Duration kRemovalRetryInterval = 5s;
// With 240 nodes, the delay is up to 240 ms.
constexpr int kMapSyncDelayFactor = 2;

struct Assignment {
  SlotIndex slot = 0;
  ShardRole role = ShardRole::kOwner;
  Epoch ownership_epoch = 0;

  bool operator==(const Assignment&) const = default;
};

std::optional<Assignment> find_assignment(const PlacementGroup& group, NodeId node) {
  for (const auto& [index, holder] : group.retained_holders) {
    if (holder == node) {
      return {{index, ShardRole::kPreviousHolder, group.slots[index].ownership_epoch}};
    }
  }
  for (SlotIndex index = 0; index < kSlotCount; ++index) {
    const SlotAssignment& slot = group.slots[index];
    if (slot.owner == node) return {{index, ShardRole::kOwner, slot.ownership_epoch}};
    if (slot.previous_holder == node)
      return {{index, ShardRole::kPreviousHolder, slot.ownership_epoch}};
    if (slot.destination == node) return {{index, ShardRole::kDestination, slot.ownership_epoch}};
  }
  return std::nullopt;
}

bool is_assigned(const ClusterMap& map, ShardId shard, NodeId node) {
  if (!map.contains_shard(shard)) return false;
  const std::optional<Assignment> assignment = find_assignment(map.get_group(shard.group), node);
  return assignment && assignment->slot == shard.slot;
}

HolderVersion get_holder_version(const ClusterMap& map, GroupId group) {
  HolderVersion version;
  const auto add_holder = [&](NodeId holder) {
    if (holder == kNoNode) return;
    const NodeInfo& node = map.get_node(holder);
    version.epoch = std::max(version.epoch, node.catch_up_epoch);
    version.declared_lost_count += node.is_declared_lost;
  };
  for (const SlotAssignment& slot : map.get_group(group).slots) {
    version.epoch = std::max(version.epoch, slot.ownership_epoch);
    add_holder(slot.owner);
    add_holder(slot.previous_holder);
  }
  for (const auto& [slot, node] : map.get_group(group).retained_holders) add_holder(node);
  return version;
}

}  // namespace

ShardTable::ShardTable(ClusterConnection& connection, Store& store, MapArchive& map_archive)
    : connection_(connection), store_(store), map_archive_(map_archive) {
  store_.set_observer([this](GroupId group) { handle_store_change(group); });
  store_.set_prefetch_observer([this](GroupId group) { prefetch_object(find_state(group)); });
  store_.set_hash_observer([this](GroupId group, const HashChange& change) {
    ShardState* state = find_state(group);
    if (state == nullptr) return;
    state->incomplete_link_count += change.is_incomplete_link;
    state->skipped_writes.forget_staged_states(change.timestamp_us);
    if (state->role != ShardRole::kOwner) return;
    if (change.link && link_observer_) link_observer_(state->id, *change.link);
    state->record_hash_change(change, connection_.get_runtime().get_time());
  });
  tasks_.spawn(remove_released_shards());
}

RoleUpdate ShardTable::update_roles(NodeId self, const MapChange& change) {
  if (is_closed_) return {};
  const MapPointer map = connection_.get_map();
  DODECA_CHECK(self_ == kNoNode || self_ == self);
  const bool is_first_map = std::exchange(self_, self) == kNoNode;
  if (is_first_map) release_epoch_ = map->epoch;
  if (const TimePoint now = connection_.get_runtime().get_time(); now >= map_sync_time_) {
    map_sync_time_ = now + kMapSyncDelayFactor * draw_exchange_delay(connection_);
  }
  const bool is_snapshot = is_first_map || change.is_snapshot;
  std::vector<GroupId> groups = change.changed_groups;
  for (std::size_t index = 0; is_snapshot && index < map->groups.size(); ++index) {
    groups.push_back(GroupId(index));
  }
  states_by_group_.resize(std::max(states_by_group_.size(), map->groups.size()));
  RoleUpdate update;
  for (const GroupId group : groups) {
    // The change also names the groups of a delta that was rejected.
    if (!map->contains_shard({group, 0})) continue;
    if (ShardState* state = update_role(*map, group)) update.created_states.push_back(state);
  }
  if (is_snapshot || change.affects_all_groups) {
    for (const auto& [group, state] : states_) update.affected_states.push_back(state.get());
    request_removals();
  } else {
    for (const GroupId group : groups) {
      if (ShardState* state = find_state(group)) update.affected_states.push_back(state);
    }
  }
  for (ShardState* state : update.affected_states) {
    state->apply_map(get_changed_epoch(*map, state->id.group), map->get_node(self_).catch_up_epoch);
    state->skipped_writes.update_holders(get_holder_version(*map, state->id.group),
                                         connection_.get_runtime().get_time());
  }
  return update;
}

ShardState* ShardTable::update_role(const ClusterMap& map, GroupId group) {
  const std::optional<Assignment> assignment = find_assignment(map.get_group(group), self_);
  if (const ShardState* state = find_state(group)) {
    if (assignment == Assignment{state->id.slot, state->role, state->ownership_epoch})
      return nullptr;
    retire_state(group);
    release_epoch_ = map.epoch;
    request_removals();
  }
  if (!assignment) return nullptr;
  ShardState& state =
      *(states_[group] = std::make_unique<ShardState>(
            ShardId{group, assignment->slot}, assignment->role, assignment->ownership_epoch));
  state.creation_time = connection_.get_runtime().get_time();
  return states_by_group_[to_integer(group)] = &state;
}

void ShardTable::close_table() {
  is_closed_ = true;
  while (!states_.empty()) retire_state(states_.begin()->first);
}

void ShardTable::cancel_tasks() {
  retired_states_.clear();
  for (const auto& [group, state] : states_) state->tasks.cancel_all();
  tasks_.cancel_all();
}

void ShardTable::retire_state(GroupId group) {
  states_by_group_[to_integer(group)] = nullptr;
  retired_states_.push_back(std::move(states_.extract(group).mapped()));
  Runtime& runtime = connection_.get_runtime();
  runtime.start_timer(retirement_timer_, runtime.get_time(), [this] { retired_states_.clear(); });
}

bool ShardTable::has_sender_epoch(Epoch epoch) const {
  return self_ != kNoNode && !is_closed_ && connection_.get_map()->epoch >= epoch;
}

Task<Status> ShardTable::fetch_sender_epoch(Epoch epoch) {
  if (has_sender_epoch(epoch)) co_return {};
  if (self_ == kNoNode || is_closed_) {
    co_return make_error(ErrorCode::kUnavailable, "the node is starting or stopping");
  }
  const TimePoint deadline = connection_.get_runtime().get_time() + kMapFetchTimeout;
  if (co_await connection_.fetch_epoch(epoch, deadline)) co_return {};
  co_return make_error(ErrorCode::kUnavailable, "the node cannot fetch the map of epoch={}", epoch);
}

bool ShardTable::is_owner(ShardId shard) {
  const ShardState* state = find_state(shard.group);
  return state != nullptr && state->id == shard && state->role == ShardRole::kOwner;
}

Result<ShardState*> ShardTable::check_fence(const ShardHeader& header) {
  ShardState* state = find_state(header.shard.group);
  if (state != nullptr && state->id == header.shard && state->role == ShardRole::kOwner &&
      state->get_changed_epoch() == header.changed_epoch) {
    return state;
  }
  const MapPointer map = connection_.get_map();
  if (map->contains_shard(header.shard)) {
    const Epoch changed_epoch = get_changed_epoch(*map, header.shard.group);
    if (changed_epoch > header.changed_epoch) {
      count_rare_path("fence rejects a request");
      return make_error(ErrorCode::kStaleEpoch, "changed_epoch={} of group={} is below {}",
                        header.changed_epoch, to_integer(header.shard.group), changed_epoch);
    }
  }
  return make_error(ErrorCode::kUnavailable,
                    "the node does not own group={} slot={} at changed_epoch={}",
                    to_integer(header.shard.group), header.shard.slot, header.changed_epoch);
}

Status ShardTable::check_holder(const ShardHeader& header, bool is_fenced) {
  const ShardState* shard = find_state(header.shard.group);
  if (shard != nullptr && shard->id == header.shard && shard->role != ShardRole::kDestination &&
      (!is_fenced || shard->get_changed_epoch() == header.changed_epoch)) {
    return {};
  }
  return Failure(check_fence(header).error());
}

Task<Result<ShardState*>> ShardTable::admit_request(const ShardHeader& header) {
  DODECA_CO_RETURN_IF_ERROR(co_await fetch_sender_epoch(header.changed_epoch));
  co_return check_fence(header);
}

bool ShardTable::has_present_format() const {
  return store_.get_format_version() >= connection_.get_map()->header.feature_version;
}

bool ShardTable::is_write_prepared(const ShardHeader& header, const WriteRecord& record) const {
  return has_sender_epoch(header.changed_epoch) && has_present_format() &&
         map_archive_.covers_write(record);
}

Task<Status> ShardTable::prepare_write(const ShardHeader& header, const WriteRecord& record) {
  DODECA_CO_RETURN_IF_ERROR(co_await admit_request(header));
  if (!map_archive_.covers_write(record))
    DODECA_CO_RETURN_IF_ERROR(co_await map_archive_.cover_write(record));
  Runtime& runtime = connection_.get_runtime();
  const TimePoint deadline = runtime.get_time() + kFormatTimeout;
  while (!has_present_format()) {
    if (runtime.get_time() >= deadline) {
      co_return make_error(ErrorCode::kUnavailable, "the disk still has format_version={}",
                           store_.get_format_version());
    }
    co_await runtime.sleep_for(kFormatPollInterval);
  }
  co_return {};
}

Task<Status> ShardTable::persist_ownership_epochs(GroupId group) {
  const SlotAssignment slot = std::ranges::max(connection_.get_map()->get_group(group).slots, {},
                                               &SlotAssignment::ownership_epoch);
  if (!map_archive_.is_durable(slot.ownership_epoch) && slot.previous_holder != kNoNode &&
      !slot.is_rebuild) {
    co_await connection_.get_runtime().sleep_until(map_sync_time_);
  }
  co_return co_await map_archive_.persist_epoch(slot.ownership_epoch);
}

Task<Status> ShardTable::persist_placement(const ShardState& shard) {
  // A disk with records must not depend on a write of the map archive, which fails on a full file
  // system.
  if (map_archive_.is_durable(shard.ownership_epoch) || has_stored_writes(store_)) co_return {};
  co_return co_await map_archive_.persist_epoch(shard.ownership_epoch);
}

Result<ShardStatus> ShardTable::get_stored_status(ShardId shard) const {
  const ShardStatus* status = store_.find_shard(shard.group);
  if (group_being_removed_ == shard.group ||
      (status != nullptr && (status->id != shard || status->is_being_removed))) {
    return make_error(ErrorCode::kUnavailable, "an old shard of group={} is being removed",
                      to_integer(shard.group));
  }
  return status != nullptr ? *status : ShardStatus{.id = shard};
}

bool ShardTable::has_synced_as_owner(const ShardState& shard) const {
  const Result<ShardStatus> status = get_stored_status(shard.id);
  return status && shard.role == ShardRole::kOwner &&
         status->marks.synced_ownership_epoch == shard.ownership_epoch &&
         status->marks.checkpoint_epoch >=
             connection_.get_map()->get_group(shard.id.group).checkpoint.epoch;
}

bool ShardTable::may_lack_stages(const ShardState& shard) const {
  const Epoch horizon = connection_.get_map()->get_group(shard.id.group).checkpoint.horizon;
  return shard.omitted_stage_epoch >= std::max<Epoch>(horizon, 1);
}

std::uint64_t ShardTable::count_backlog_pieces(const ShardState& shard) const {
  const std::uint64_t incomplete_count =
      get_stored_status(shard.id).value_or(ShardStatus{}).incomplete_write_count;
  return incomplete_count - std::min<std::uint64_t>(incomplete_count, shard.skipped_writes.size());
}

void ShardTable::request_comparisons(ShardState& shard) {
  shard.comparison.request_both();
  comparison_requested_.notify_all();
}

void ShardTable::request_removals() {
  is_removal_due_ = true;
  removal_due_.notify_all();
}

void ShardTable::handle_store_change(GroupId group) {
  ShardState* state = find_state(group);
  const ShardStatus* status = store_.find_shard(group);
  if (state == nullptr || (status != nullptr && status->id != state->id)) {
    // A write that was queued before its slot was released or reassigned has created the shard.
    if (self_ != kNoNode) request_removals();
  } else if (state->role == ShardRole::kOwner) {
    request_comparisons(*state);
    if (state->backlog.is_repairing()) {
      state->backlog.update_repair(count_backlog_pieces(*state) > 0,
                                   connection_.get_runtime().get_time());
    }
    // The change may have superseded a skipped write, which would hide a missing piece.
    state->skipped_writes.request_scan();
    if ((status != nullptr && status->incomplete_write_count > 0) ||
        state->skipped_writes.size() > 0) {
      state->contents_changed.notify_all();
    }
  }
}

bool ShardTable::is_forgotten(const ShardStatus& shard) const {
  const MapPointer map = connection_.get_map();
  return self_ != kNoNode && !shard.is_being_removed && shard.write_count > 0 &&
         !states_.contains(shard.id.group) && map->contains_shard(shard.id) &&
         shard.marks.synced_ownership_epoch > map->get_slot(shard.id).ownership_epoch;
}

std::vector<ShardId> ShardTable::list_forgotten_shards() const {
  std::vector<ShardId> shards = store_.list_shards();
  std::erase_if(shards, [this](ShardId shard) {
    const ShardStatus* status = store_.find_shard(shard.group);
    return status == nullptr || !is_forgotten(*status);
  });
  return shards;
}

// Deletes only what a committed map, at least as new as the registration, has taken away. That
// map is durable first, so a recovery of the monitors cannot give the shard back.
Task<> ShardTable::remove_released_shards() {
  while (true) {
    while (!std::exchange(is_removal_due_, false)) co_await removal_due_.wait();
    for (const ShardId shard : store_.list_shards()) {
      const ShardState* state = find_state(shard.group);
      const ShardStatus* status = store_.find_shard(shard.group);
      if (is_closed_ || status == nullptr || status->id != shard || is_forgotten(*status) ||
          (state != nullptr && state->id == shard && !status->is_being_removed)) {
        continue;
      }
      if (!map_archive_.is_durable(release_epoch_)) {
        co_await connection_.get_runtime().sleep_until(map_sync_time_);
        if (!co_await map_archive_.persist_epoch(release_epoch_)) {
          co_await connection_.get_runtime().sleep_for(kRemovalRetryInterval);
        }
        is_removal_due_ = true;
        break;
      }
      DODECA_CHECK(status->is_being_removed || !is_assigned(*connection_.get_map(), shard, self_));
      log_info("removing group={} slot={} piece_bytes={}: released at or before epoch={}",
               to_integer(shard.group), shard.slot, status->piece_bytes,
               connection_.get_map()->epoch);
      group_being_removed_ = shard.group;
      const Status result = co_await store_.remove_shard(shard);
      group_being_removed_.reset();
      if (result) continue;
      log_warning("cannot remove group={}: {}", to_integer(shard.group), result.error().message);
      co_await connection_.get_runtime().sleep_for(kRemovalRetryInterval);
      is_removal_due_ = true;
    }
  }
}

}  // namespace dodeca
