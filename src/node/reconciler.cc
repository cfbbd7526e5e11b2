#include "node/reconciler.h"

#include "common/log.h"
#include "map/availability.h"
#include "node/garbage_collector.h"
#include "node/piece_verification.h"

namespace dodeca {
namespace {

constexpr Duration kMinRetryDelay = 10ms;
constexpr Duration kMaxRetryDelay = 1s;
// The nodes start a barrier at random times within a window that grows with their number, so that
// their requests do not compete with clients all at once.
constexpr Duration kBarrierWindowPerNode = 2ms;
constexpr Duration kMaxBarrierWindow = 500ms;
// The mean time for which changes accumulate before an owner compares them with the next owner.
constexpr Duration kShareInterval = 3s;
// Lets writes in flight arrive, so that they are not mistaken for missed ones.
constexpr Duration kSettleDelay = 200ms;
constexpr Duration kBacklogThreshold = 5s;
constexpr Duration kSkipRecheckInterval = 5min;

Duration draw_duration(Runtime& runtime, Duration limit) {
  return Duration(runtime.draw_random() % limit.count());
}

// A catch-up pulls from 7 owners, so it can miss a change that has already passed its slot in the
// ring. The preceding owner therefore compares again.
void update_successor(ShardState& shard, const ClusterMap& map) {
  for (int offset = 1; offset < kSlotCount; ++offset) {
    const SlotIndex index = (shard.id.slot + offset) % kSlotCount;
    const SlotAssignment& slot = map.get_slot({shard.id.group, index});
    const NodeInfo& owner = map.get_node(slot.owner);
    if (!owner.is_up) continue;
    const std::pair successor{index, std::max(owner.catch_up_epoch, slot.tenure_epoch)};
    if (std::exchange(shard.successor, successor) != successor) {
      shard.has_unshared_changes = true;
      shard.contents_changed.notify_all();
    }
    return;
  }
}

}  // namespace

Reconciler::Reconciler(ClusterConnection& connection, Store& store, ShardTable& table,
                       RecordPuller& puller, PieceRepairer& repairer)
    : connection_(connection),
      runtime_(connection.get_runtime()),
      store_(store),
      table_(table),
      puller_(puller),
      repairer_(repairer) {}

void Reconciler::handle_map_change(const std::vector<ShardState*>& created_states) {
  const MapPointer map = connection_.get_map();
  if (map->barrier && map->barrier->epoch != barrier_epoch_) {
    barrier_epoch_ = map->barrier->epoch;
    const Duration window =
        std::min<Duration>(kBarrierWindowPerNode * map->nodes.size(), kMaxBarrierWindow);
    barrier_start_time_ = runtime_.get_time() + draw_duration(runtime_, window);
  }
  for (const auto& [group, shard] : table_.get_states()) {
    if (is_pass_due(*shard)) shard->map_changed.notify_all();
    if (shard->role == ShardRole::kOwner) update_successor(*shard, *map);
  }
  for (ShardState* shard : created_states) {
    if (shard->role != ShardRole::kPreviousHolder) shard->tasks.spawn(run_required_passes(*shard));
    if (shard->role == ShardRole::kOwner) shard->tasks.spawn(run_anti_entropy(*shard));
  }
  if (!created_states.empty()) observer_();
}

void Reconciler::fill_report(HeartbeatRequest& request) const {
  const MapPointer map = connection_.get_map();
  bool is_barrier_complete = map->barrier.has_value();
  for (const auto& [group, shard] : table_.get_states()) {
    const ShardTenure tenure{shard->id, shard->tenure_epoch};
    if (shard->role == ShardRole::kDestination) {
      if (shard->complete_epoch > 0) request.copied_shards.push_back(tenure);
      request.runnable_copy_count += is_pass_due(*shard);
    }
    if (shard->role != ShardRole::kOwner) continue;

    request.piece_bytes += table_.get_stored_status(shard->id).value_or(ShardStatus{}).piece_bytes;
    request.backlog_pieces += count_backlog_pieces(*shard);
    is_barrier_complete = is_barrier_complete && !is_barrier_due(*shard, *map);
    const bool is_complete = !is_catch_up_due(*shard, *map) &&
                             (!shard->backlog_start_time ||
                              runtime_.get_time() - *shard->backlog_start_time < kBacklogThreshold);
    if (map->get_slot(shard->id).previous_holder == kNoNode) {
      if (!is_complete) request.incomplete_groups.push_back(group);
    } else if (is_complete) {
      request.verified_shards.push_back(tenure);
    }
  }
  if (is_barrier_complete) request.completed_barrier_epoch = map->barrier->epoch;
}

bool Reconciler::is_catch_up_due(const ShardState& shard, const ClusterMap& map) const {
  return !shard.is_synced ||
         shard.complete_epoch < map.get_node(table_.get_node_id()).catch_up_epoch;
}

bool Reconciler::is_barrier_due(const ShardState& shard, const ClusterMap& map) {
  return get_barrier_slots(map, shard.id.group).contains(shard.id.slot) &&
         shard.completed_barrier_epoch != map.barrier->epoch;
}

bool Reconciler::is_pass_due(const ShardState& shard) const {
  const MapPointer map = connection_.get_map();
  if (shard.role == ShardRole::kDestination) {
    return shard.complete_epoch == 0 && is_copy_runnable(*map, shard.id);
  }
  return shard.role == ShardRole::kOwner &&
         (is_catch_up_due(shard, *map) || is_barrier_due(shard, *map));
}

std::uint64_t Reconciler::count_backlog_pieces(const ShardState& shard) const {
  const std::uint64_t incomplete_count =
      table_.get_stored_status(shard.id).value_or(ShardStatus{}).incomplete_write_count;
  return incomplete_count - std::min<std::uint64_t>(incomplete_count, shard.skipped_writes.size());
}

Task<> Reconciler::run_required_passes(ShardState& shard) {
  // Leaves the map observer, and lets the requests of all new shards share their messages.
  co_await runtime_.yield_to_event_loop();
  Duration retry_delay = kMinRetryDelay;
  while (true) {
    while (!is_pass_due(shard)) co_await shard.map_changed.wait();
    Status status;
    if (shard.role == ShardRole::kDestination) {
      status = co_await run_copy_pass(shard);
    } else if (is_catch_up_due(shard, *connection_.get_map())) {
      status = co_await run_catch_up_pass(shard);
    } else {
      status = co_await run_barrier_pass(shard);
    }
    if (status) {
      retry_delay = kMinRetryDelay;
      shard.contents_changed.notify_all();
      observer_();
      continue;
    }
    log_debug("pass of group={} failed: {}", to_integer(shard.id.group), status.error().message);
    co_await shard.map_changed.wait_until(runtime_, runtime_.get_time() + retry_delay);
    retry_delay = std::min(2 * retry_delay, kMaxRetryDelay);
  }
}

Task<Status> Reconciler::run_catch_up_pass(ShardState& shard) {
  DODECA_CO_RETURN_IF_ERROR(co_await table_.persist_placement(shard));
  const Epoch epoch = connection_.get_map()->epoch;
  if (connection_.get_map()->header.placement_state == PlacementState::kActive) {
    DODECA_CO_RETURN_IF_ERROR(
        co_await discard_unmarked_records(connection_, store_, table_, puller_, shard));
    const SlotSet other_slots = SlotSet::make_all_except(shard.id.slot);
    DODECA_CO_RETURN_IF_ERROR(co_await puller_.pull_records(shard.id, other_slots, is_sync_quorum));
    const TimePoint pull_time = runtime_.get_time();
    DODECA_CO_RETURN_IF_ERROR(co_await advance_marks(shard, /*is_filled=*/false));
    shard.is_synced = true;
    DODECA_CO_RETURN_IF_ERROR(co_await repairer_.repair_shard(shard, pull_time));
  }
  DODECA_CO_RETURN_IF_ERROR(co_await advance_marks(shard, /*is_filled=*/true));
  shard.is_synced = true;
  shard.complete_epoch = epoch;
  shard.backlog_start_time.reset();
  co_return {};
}

Task<Status> Reconciler::run_barrier_pass(ShardState& shard) {
  co_await runtime_.sleep_until(barrier_start_time_);
  if (!is_barrier_due(shard, *connection_.get_map())) co_return {};
  const Epoch epoch = connection_.get_map()->barrier->epoch;
  const SlotSet slots = get_barrier_slots(*connection_.get_map(), shard.id.group);
  DODECA_CO_RETURN_IF_ERROR(
      co_await puller_.pull_from_all(shard.id, slots - SlotSet::make_single(shard.id.slot)));
  DODECA_CO_RETURN_IF_ERROR(co_await repairer_.repair_shard(shard, runtime_.get_time()));
  shard.completed_barrier_epoch = epoch;
  co_return {};
}

Task<Status> Reconciler::run_copy_pass(ShardState& shard) {
  const Semaphore::Permit permit = co_await concurrent_copies_.acquire();
  if (!is_pass_due(shard)) co_return {};
  DODECA_CO_RETURN_IF_ERROR(co_await table_.persist_placement(shard));
  DODECA_CO_RETURN_IF_ERROR(
      co_await discard_unmarked_records(connection_, store_, table_, puller_, shard));
  DODECA_CO_RETURN_IF_ERROR(
      co_await puller_.pull_from_all(shard.id, SlotSet::make_single(shard.id.slot)));
  DODECA_CO_RETURN_IF_ERROR(co_await repairer_.repair_shard(shard, runtime_.get_time()));
  // Reads the copy back. What this discards, and what the source lacked, is fetched after the
  // switch.
  for (std::optional<WriteId> cursor = WriteId{}; cursor;) {
    const auto page = co_await verify_shard_page(runtime_, store_, shard.id, *cursor, 0s);
    DODECA_CO_RETURN_IF_ERROR(page);
    cursor = page->next_cursor;
  }
  shard.complete_epoch = connection_.get_map()->epoch;
  log_info("copied group={} slot={}: ready to switch at epoch={}", to_integer(shard.id.group),
           shard.id.slot, shard.complete_epoch);
  co_return {};
}

Task<Status> Reconciler::advance_marks(ShardState& shard, bool is_filled) {
  const Result<ShardStatus> status = table_.get_stored_status(shard.id);
  DODECA_CO_RETURN_IF_ERROR(status);
  ShardMarks marks = status->marks;
  marks.synced_tenure_epoch = shard.tenure_epoch;
  if (is_filled) marks.filled_tenure_epoch = shard.tenure_epoch;
  if (marks == status->marks) co_return {};
  co_return co_await store_.set_marks(shard.id, marks);
}

// The owners of a group form a ring. One whose records have changed compares them with the next
// until both are equal, which changes that one in turn. An idle group sends nothing.
//
// A change does not always travel around the ring: the removal of a superseded write is undone by
// the first owner that pulls its staged record again. So once its records have stopped changing, an
// owner also compares them with the preceding one.
Task<> Reconciler::run_anti_entropy(ShardState& shard) {
  while (true) {
    const TimePoint recheck_time =
        shard.skipped_writes.empty() ? kNoDeadline : runtime_.get_time() + kSkipRecheckInterval;
    while (is_catch_up_due(shard, *connection_.get_map()) ||
           !(shard.has_unshared_changes || shard.is_predecessor_comparison_due ||
             shard.backlog_start_time || !shard.offering_slots.empty() ||
             runtime_.get_time() >= recheck_time)) {
      co_await shard.contents_changed.wait_until(
          runtime_, runtime_.get_time() < recheck_time ? recheck_time : kNoDeadline);
    }
    const TimePoint share_time =
        runtime_.get_time() + kShareInterval / 2 + draw_duration(runtime_, kShareInterval);
    while (runtime_.get_time() < share_time) {
      // A piece that is known to be missing does not wait for the comparison.
      if (!shard.backlog_start_time && !is_catch_up_due(shard, *connection_.get_map()) &&
          count_backlog_pieces(shard) > 0) {
        co_await repair_backlog(shard);
        if (shard.offering_slots.empty()) continue;
      }
      if (shard.offering_slots.empty()) {
        co_await shard.contents_changed.wait_until(runtime_, share_time);
        continue;
      }
      // A failure needs no retry: the other owner repeats its offer until the hashes are equal.
      co_await runtime_.sleep_for(kSettleDelay);
      std::ignore =
          co_await puller_.pull_from_all(shard.id, std::exchange(shard.offering_slots, {}));
      co_await repair_backlog(shard);
    }
    if (std::exchange(shard.has_unshared_changes, false)) {
      if (!co_await compare_with_neighbor(shard, 1)) shard.has_unshared_changes = true;
      shard.is_predecessor_comparison_due = true;
    } else if (shard.is_predecessor_comparison_due) {
      shard.is_predecessor_comparison_due = !co_await compare_with_neighbor(shard, kSlotCount - 1);
    }
    co_await repair_backlog(shard);
  }
}

Task<bool> Reconciler::compare_with_neighbor(ShardState& shard, int slot_step) {
  const SlotSet up_slots = get_up_slots(*connection_.get_map(), shard.id.group);
  bool are_all_equal = true;
  for (int offset = 1; offset < kSlotCount; ++offset) {
    const SlotIndex slot = (shard.id.slot + offset * slot_step) % kSlotCount;
    if (!up_slots.contains(slot)) continue;
    const Result<bool> is_equal = co_await puller_.offer_summary(shard.id, slot);
    are_all_equal &= is_equal.value_or(false);
    if (is_equal || has_error_code(is_equal, ErrorCode::kStaleEpoch)) break;
  }
  co_return are_all_equal;
}

Task<> Reconciler::repair_backlog(ShardState& shard) {
  if (is_catch_up_due(shard, *connection_.get_map())) co_return;
  if (count_backlog_pieces(shard) > 0 || !shard.skipped_writes.empty()) {
    if (!shard.backlog_start_time) shard.backlog_start_time = runtime_.get_time();
    co_await runtime_.sleep_for(kSettleDelay);
    const TimePoint min_proof_time = runtime_.get_time() - kSkipRecheckInterval;
    if (!co_await repairer_.repair_shard(shard, min_proof_time)) co_return;
  }
  shard.backlog_start_time.reset();
}

}  // namespace dodeca
