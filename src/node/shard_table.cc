#include "node/shard_table.h"

#include <algorithm>

#include "common/log.h"
#include "common/rare_path.h"
#include "node/disk_ownership.h"

namespace dodeca {
namespace {

constexpr Duration kMapFetchTimeout = 2s;
constexpr Duration kRemovalRetryInterval = 5s;

struct Assignment {
  SlotIndex slot = 0;
  ShardRole role = ShardRole::kOwner;
  Epoch tenure_epoch = 0;
};

std::optional<Assignment> find_assignment(const PlacementGroup& group, NodeId node) {
  for (SlotIndex index = 0; index < kSlotCount; ++index) {
    const SlotAssignment& slot = group.slots[index];
    if (slot.owner == node) return {{index, ShardRole::kOwner, slot.tenure_epoch}};
    if (slot.previous_holder == node)
      return {{index, ShardRole::kPreviousHolder, slot.tenure_epoch}};
    if (slot.destination == node) return {{index, ShardRole::kDestination, slot.tenure_epoch}};
  }
  return std::nullopt;
}

}  // namespace

ShardTable::ShardTable(ClusterConnection& connection, Store& store, MapJournal& journal)
    : connection_(connection), store_(store), journal_(journal) {
  store_.set_observer([this](GroupId group) { handle_store_change(group); });
  tasks_.spawn(remove_released_shards());
}

std::vector<ShardState*> ShardTable::update_roles(NodeId self) {
  if (is_closed_) return {};
  self_ = self;
  const MapPointer map = connection_.get_map();
  auto old_states = std::exchange(states_, {});
  std::vector<ShardState*> created_states;
  for (std::size_t index = 0; index < map->groups.size(); ++index) {
    const std::optional<Assignment> assignment = find_assignment(map->groups[index], self);
    if (!assignment) continue;
    const auto group = GroupId(index);
    const ShardId id{group, assignment->slot};
    const auto old_entry = old_states.find(group);
    if (old_entry != old_states.end() && old_entry->second->id == id &&
        old_entry->second->role == assignment->role &&
        old_entry->second->tenure_epoch == assignment->tenure_epoch) {
      states_.insert(states_.end(), old_states.extract(old_entry));
    } else {
      auto state = std::make_unique<ShardState>();
      state->id = id;
      state->role = assignment->role;
      state->tenure_epoch = assignment->tenure_epoch;
      created_states.push_back(state.get());
      states_.emplace_hint(states_.end(), group, std::move(state));
    }
    states_.rbegin()->second->changed_epoch = get_changed_epoch(*map, group);
  }

  if (release_epoch_ == 0 || !old_states.empty()) release_epoch_ = map->epoch;
  retire_states(std::move(old_states));
  is_removal_due_ = true;
  removal_due_.notify_all();
  return created_states;
}

void ShardTable::close_table() {
  is_closed_ = true;
  retire_states(std::exchange(states_, {}));
}

void ShardTable::cancel_tasks() {
  retired_states_.clear();
  for (const auto& [group, state] : states_) state->tasks.cancel_all();
  tasks_.cancel_all();
}

void ShardTable::retire_states(std::map<GroupId, std::unique_ptr<ShardState>> states) {
  if (states.empty()) return;
  for (auto& [group, state] : states) retired_states_.push_back(std::move(state));
  Runtime& runtime = connection_.get_runtime();
  runtime.start_timer(retirement_timer_, runtime.get_time(), [this] { retired_states_.clear(); });
}

ShardState* ShardTable::find_state(GroupId group) {
  const auto entry = states_.find(group);
  return entry == states_.end() ? nullptr : entry->second.get();
}

Task<Status> ShardTable::fetch_sender_epoch(Epoch epoch) {
  if (self_ == kNoNode || is_closed_) {
    co_return make_error(ErrorCode::kUnavailable, "the node is starting or stopping");
  }
  if (connection_.get_map()->epoch >= epoch) co_return {};
  const TimePoint deadline = connection_.get_runtime().get_time() + kMapFetchTimeout;
  if (co_await connection_.fetch_epoch(epoch, deadline)) co_return {};
  co_return make_error(ErrorCode::kUnavailable, "the node cannot fetch the map of epoch={}", epoch);
}

Result<ShardState*> ShardTable::check_fence(const ShardHeader& header) {
  ShardState* state = find_state(header.shard.group);
  if (state != nullptr && state->id == header.shard && state->role == ShardRole::kOwner &&
      state->changed_epoch == header.changed_epoch) {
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
      (!is_fenced || shard->changed_epoch == header.changed_epoch)) {
    return {};
  }
  return Failure(check_fence(header).error());
}

Task<Result<ShardState*>> ShardTable::admit_request(const ShardHeader& header) {
  DODECA_CO_RETURN_IF_ERROR(co_await fetch_sender_epoch(header.changed_epoch));
  co_return check_fence(header);
}

Task<Status> ShardTable::persist_tenures(GroupId group) {
  const auto& slots = connection_.get_map()->get_group(group).slots;
  return journal_.persist_epoch(
      std::ranges::max(slots, {}, &SlotAssignment::tenure_epoch).tenure_epoch);
}

Task<Status> ShardTable::persist_placement(const ShardState& shard) {
  // A disk with records must not depend on a journal write, which fails on a full file system.
  if (journal_.is_durable(shard.tenure_epoch) || has_stored_writes(store_)) co_return {};
  co_return co_await journal_.persist_epoch(shard.tenure_epoch);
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

void ShardTable::handle_store_change(GroupId group) {
  if (ShardState* state = find_state(group)) {
    const ShardStatus* status = store_.find_shard(group);
    const bool lacks_pieces = status != nullptr && status->incomplete_write_count > 0;
    if (!std::exchange(state->has_unshared_changes, true) || lacks_pieces) {
      state->contents_changed.notify_all();
    }
  } else if (self_ != kNoNode) {
    // A write that was queued before the release has created the shard again.
    is_removal_due_ = true;
    removal_due_.notify_all();
  }
}

// Deletes only what a committed map, at least as new as the registration, has taken away. That
// map is durable first, so a recovery of the monitors cannot give the shard back.
Task<> ShardTable::remove_released_shards() {
  while (true) {
    while (!std::exchange(is_removal_due_, false)) co_await removal_due_.wait();
    for (const ShardId shard : store_.list_shards()) {
      const ShardState* state = find_state(shard.group);
      const ShardStatus* status = store_.find_shard(shard.group);
      if (is_closed_ || status == nullptr || status->id != shard ||
          (state != nullptr && state->id == shard && !status->is_being_removed)) {
        continue;
      }
      if (!journal_.is_durable(release_epoch_)) {
        if (!co_await journal_.persist_epoch(release_epoch_)) {
          co_await connection_.get_runtime().sleep_for(kRemovalRetryInterval);
        }
        is_removal_due_ = true;
        break;
      }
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
