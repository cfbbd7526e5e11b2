#include "node/reconciliation/reconciler.h"

#include "cluster/backoff.h"
#include "common/log.h"
#include "map/admission.h"
#include "map/availability.h"
#include "map/slot_holders.h"
#include "node/background/garbage_collector.h"
#include "node/reconciliation/digest_exchange.h"
#include "node/reconciliation/staggering.h"

namespace dodeca {
namespace {

// Staggers the direct pulls of a barrier whose exchange has failed.
constexpr Duration kBarrierPullWindow = 500ms;
// Lets the writes that were in flight during the exchange arrive.
constexpr Duration kBarrierSettleDelay = 50ms;
// An owner that lacks CPU time reads its replies late, and a repetition only adds to its load.
constexpr Duration kBarrierPullTimeout = 5s;
// Per barrier and node. Each proof costs a disk read on up to 9 other nodes.
constexpr std::size_t kMaxRepeatedProofCount = 64;

Backoff make_pass_backoff() { return {10ms, 1s}; }

// Selects at most 64 of `piece_bytes_by_group`, whose sum is `total_bytes`.
std::map<GroupId, std::uint64_t> find_excess_bytes(
    const std::vector<std::pair<GroupId, std::uint64_t>>& piece_bytes_by_group,
    std::uint64_t total_bytes) {
  std::map<GroupId, std::uint64_t> excess_bytes_by_group;
  for (const auto& [group, bytes] : piece_bytes_by_group) {
    const std::uint64_t mean_bytes = total_bytes / piece_bytes_by_group.size();
    if (bytes > std::max(2 * mean_bytes, total_bytes / 64)) {
      excess_bytes_by_group[group] = bytes - mean_bytes;
    }
  }
  return excess_bytes_by_group;
}

}  // namespace

Reconciler::Reconciler(ClusterConnection& connection, Store& store, ShardTable& table,
                       RecordPuller& puller, PieceRepairer& repairer)
    : connection_(connection),
      runtime_(connection.get_runtime()),
      store_(store),
      table_(table),
      puller_(puller),
      repairer_(repairer),
      anti_entropy_(connection, table, puller, repairer) {}

void Reconciler::handle_role_update(const RoleUpdate& update) {
  const MapPointer map = connection_.get_map();
  if (map->barrier && map->barrier->epoch != barrier_epoch_) {
    barrier_epoch_ = map->barrier->epoch;
    barrier_pull_time_.reset();
    barrier_proof_budget_ = kMaxRepeatedProofCount;
    barrier_exchange_.cancel_all();
    barrier_exchange_.spawn(exchange_barrier_digests(barrier_epoch_));
  }
  for (ShardState* shard : update.affected_states) {
    if (is_pass_due(*shard)) shard->map_changed.notify_all();
    if (!can_stall(*shard)) shard->backlog.clear_failed_passes();
  }
  for (ShardState* shard : update.created_states) {
    if (shard->role != ShardRole::kPreviousHolder) shard->tasks.spawn(run_required_passes(*shard));
  }
  anti_entropy_.handle_role_update(update);
  if (!update.created_states.empty()) observer_();
}

void Reconciler::fill_report(HeartbeatRequest& request) const {
  const MapPointer map = connection_.get_map();
  bool is_barrier_complete = map->barrier.has_value();
  std::vector<std::pair<GroupId, std::uint64_t>> piece_bytes_by_group;
  for (const auto& [group, shard] : table_.get_states()) {
    const ShardOwnership ownership{shard->id, shard->ownership_epoch};
    if (shard->role == ShardRole::kDestination) {
      if (shard->get_phase() == ShardPhase::kCopied) request.copied_shards.push_back(ownership);
      request.runnable_copy_count += shard->get_phase() == ShardPhase::kRefreshing &&
                                     can_switch_to_destination(*map, shard->id);
      if (!is_pass_due(*shard)) continue;
      ++request.runnable_copy_count;
      // A failure is outdated once another copy from the same source has succeeded.
      const TimePoint copy_time = repairer_.get_last_copy_time(map->get_slot(shard->id).owner);
      if (const auto reason = shard->backlog.get_stall_reason(copy_time)) {
        request.stalled_copies[group] = *reason;
      }
    }
    if (shard->role != ShardRole::kOwner) continue;

    const ShardStatus status = table_.get_stored_status(shard->id).value_or(ShardStatus{});
    request.piece_bytes += status.piece_bytes;
    piece_bytes_by_group.emplace_back(group, status.piece_bytes);
    const std::uint64_t backlog_pieces = table_.count_backlog_pieces(*shard) +
                                         shard->backlog.count_missing_records(status.write_count);
    request.backlog_pieces += backlog_pieces;
    if (const auto reason = shard->get_stall_reason(runtime_.get_time())) {
      request.stalled_groups[group] = *reason;
    }
    is_barrier_complete = is_barrier_complete && !is_barrier_due(*shard, *map);
    const bool is_complete = shard->is_available(runtime_.get_time());
    if (is_complete && backlog_pieces > 0) request.lagging_groups.push_back(group);
    if (!is_complete) {
      if (map->get_slot(shard->id).previous_holder == kNoNode) {
        request.incomplete_groups.push_back(group);
      }
    } else if (const auto holders = list_former_owners(map->get_group(group), shard->id.slot);
               !holders.empty()) {
      request.verified_shards.push_back(ownership);
      // A holder's answer that it lacks a piece is no proof: its read may have failed.
      if (shard->skipped_writes.has_versions()) {
        request.needed_holders[group] = {holders.begin(), holders.end()};
      }
    }
  }
  if (request.backlog_pieces < kMinReportedBacklogPieces) request.lagging_groups.clear();
  request.excess_bytes_by_group = find_excess_bytes(piece_bytes_by_group, request.piece_bytes);
  if (is_barrier_complete) request.completed_barrier_epoch = map->barrier->epoch;
}

bool Reconciler::is_barrier_due(const ShardState& shard, const ClusterMap& map) {
  return get_barrier_slots(map, shard.id.group).contains(shard.id.slot) &&
         !shard.has_finished_barrier(map.barrier->epoch);
}

bool Reconciler::is_pass_due(const ShardState& shard) const {
  const MapPointer map = connection_.get_map();
  if (shard.role == ShardRole::kDestination) {
    return shard.get_phase() == ShardPhase::kCopying && is_copy_runnable(*map, shard.id);
  }
  return shard.role == ShardRole::kOwner &&
         (shard.is_catch_up_due() || is_barrier_due(shard, *map));
}

bool Reconciler::can_stall(const ShardState& shard) const {
  if (shard.role == ShardRole::kDestination) return is_pass_due(shard);
  return shard.is_catch_up_due() && !connection_.get_map()->get_node(table_.get_node_id()).lease;
}

Task<> Reconciler::run_required_passes(ShardState& shard) {
  // Leaves the map observer, and lets the requests of all new shards share their messages.
  co_await runtime_.yield_to_event_loop();
  Backoff backoff = make_pass_backoff();
  while (true) {
    while (!is_pass_due(shard)) co_await shard.map_changed.wait();
    const Status status = co_await (shard.role == ShardRole::kDestination ? run_copy_pass(shard)
                                                                          : run_owner_pass(shard));
    if (status) {
      backoff = make_pass_backoff();
      shard.contents_changed.notify_all();
      // Each report of a partial catch-up would become a map. The next heartbeat carries it.
      if (owner_pass_token_.use_count() == 1) observer_();
      continue;
    }
    if (can_stall(shard) && !has_error_code(status, ErrorCode::kStaleEpoch)) {
      shard.backlog.record_failed_pass(has_error_code(status, ErrorCode::kNoSpace)
                                           ? StallReason::kNoSpace
                                           : StallReason::kMissingSources,
                                       runtime_.get_time());
    }
    log_debug("pass of group={} failed: {}", to_integer(shard.id.group), status.error().message);
    co_await shard.map_changed.wait_until(runtime_, runtime_.get_time() + backoff.take_delay());
  }
}

Task<Status> Reconciler::run_owner_pass(ShardState& shard) {
  const std::shared_ptr<int> token = owner_pass_token_;
  co_return co_await (shard.is_catch_up_due() ? run_catch_up_pass(shard) : run_barrier_pass(shard));
}

Task<Status> Reconciler::run_catch_up_pass(ShardState& shard) {
  DODECA_CO_RETURN_IF_ERROR(co_await table_.persist_placement(shard));
  const Epoch epoch = connection_.get_map()->epoch;
  if (connection_.get_map()->header.placement_state == PlacementState::kActive) {
    CopyVerifier& verifier = repairer_.get_verifier();
    DODECA_CO_RETURN_IF_ERROR(
        co_await discard_unmarked_records(connection_, store_, table_, puller_, shard));
    DODECA_CO_RETURN_IF_ERROR(co_await puller_.pull_for_sync(shard.id));
    DODECA_CO_RETURN_IF_ERROR(co_await advance_marks(shard, /*is_filled=*/false));
    shard.finish_sync();
    shard.pulled_epoch = epoch;
    if (!list_former_owners(connection_.get_map()->get_group(shard.id.group), shard.id.slot)
             .empty())
      DODECA_CO_RETURN_IF_ERROR(co_await verifier.verify_shard(shard.id, WorkClass::kRepair));
    DODECA_CO_RETURN_IF_ERROR(co_await repairer_.copy_unlinked_blobs(shard.id));
    DODECA_CO_RETURN_IF_ERROR(co_await verifier.verify_pending_rows(shard.id, WorkClass::kRepair));
    // The start of the catch-up has voided the older proofs, and a retry keeps those made since.
    DODECA_CO_RETURN_IF_ERROR(co_await repairer_.repair_shard(shard, {.staged = TimePoint::min()}));
    if (shard.skipped_writes.has_versions()) {
      DODECA_CO_RETURN_IF_ERROR(co_await confirm_lost_versions(shard));
    }
    // A repair for a waiting client reads nothing back.
    DODECA_CO_RETURN_IF_ERROR(co_await verifier.verify_pending_rows(shard.id, WorkClass::kRepair));
  }
  DODECA_CO_RETURN_IF_ERROR(co_await advance_marks(shard, /*is_filled=*/true));
  if (!shard.is_synced()) shard.finish_sync();
  shard.finish_catch_up(epoch);
  table_.request_comparisons(shard);
  co_return {};
}

Task<Status> Reconciler::run_barrier_pass(ShardState& shard) {
  while (!barrier_pull_time_) co_await barrier_exchanged_.wait();
  Semaphore::Permit permit;
  if (const SlotSet slots = find_equal_barrier_owners(shard); !is_sync_quorum({slots, slots})) {
    co_await runtime_.sleep_until(*barrier_pull_time_);
    permit = co_await concurrent_barrier_pulls_.acquire();
  }
  if (!is_barrier_due(shard, *connection_.get_map())) co_return {};
  const Epoch epoch = connection_.get_map()->barrier->epoch;
  const Epoch changed_epoch = shard.get_changed_epoch();
  DODECA_CO_RETURN_IF_ERROR(co_await puller_.pull_for_barrier(
      shard, get_other_barrier_owners(shard), find_equal_barrier_owners(shard),
      {.space_limit = SpaceLimit::kFileSystem,
       .timeout = kBarrierPullTimeout,
       .omits_stages_if_full = true}));
  permit = {};
  // The pull has given every saved write its version, which voids a proof from its staged state.
  // Repeating the other proofs only adds pieces to unacknowledged writes, so that work is bounded.
  const bool repeats_proofs = shard.skipped_writes.size() <= barrier_proof_budget_;
  if (repeats_proofs) barrier_proof_budget_ -= shard.skipped_writes.size();
  DODECA_CO_RETURN_IF_ERROR(co_await repairer_.repair_shard(
      shard, {repeats_proofs ? runtime_.get_time() : TimePoint::min()}));
  if (shard.skipped_writes.has_provisional_proofs()) {
    co_return make_error(ErrorCode::kUnavailable, "a piece needs a holder that is out");
  }
  shard.finish_barrier(epoch, changed_epoch);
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
  CopyVerifier& verifier = repairer_.get_verifier();
  verifier.mark_shard_pending(shard.id);
  DODECA_CO_RETURN_IF_ERROR(co_await repairer_.repair_shard(shard, {runtime_.get_time()}));
  DODECA_CO_RETURN_IF_ERROR(co_await repairer_.copy_unlinked_blobs(shard.id));
  // What this quarantines, and what the source lacked, is fetched after the switch.
  DODECA_CO_RETURN_IF_ERROR(co_await verifier.verify_shard(shard.id, WorkClass::kMaintenance));
  shard.finish_copy();
  log_info("copied group={} slot={}: ready to switch at epoch={}", to_integer(shard.id.group),
           shard.id.slot, connection_.get_map()->epoch);
  shard.tasks.spawn(refresher_.run_refreshes(shard, observer_));
  co_return {};
}

// Lets the heartbeat that reports the slot as complete also report its lost objects. A version that
// the other owners have freed has a saved successor, which a sync quorum holds, or a deleted
// bucket. After a failed pull, SkippedWrites::kConfirmationDelay applies.
Task<Status> Reconciler::confirm_lost_versions(ShardState& shard) {
  const TimePoint start_time = runtime_.get_time();
  if (!co_await connection_.refresh_map(start_time + kPullTimeout) ||
      !co_await puller_.pull_from_quorum(shard.id, {.ignores_refused_stages = true})) {
    co_return {};
  }
  shard.skipped_writes.confirm_proofs(start_time);
  co_return co_await repairer_.repair_shard(shard, {.staged = TimePoint::min()});
}

Task<Status> Reconciler::advance_marks(ShardState& shard, bool is_filled) {
  const Semaphore::Permit permit = co_await shard.marks_mutex.acquire();
  const Result<ShardStatus> status = table_.get_stored_status(shard.id);
  DODECA_CO_RETURN_IF_ERROR(status);
  ShardMarks marks = status->marks;
  marks.synced_ownership_epoch = shard.ownership_epoch;
  if (is_filled) marks.filled_ownership_epoch = shard.ownership_epoch;
  if (marks == status->marks) co_return {};
  co_return co_await store_.set_marks(shard.id, marks);
}

Task<> Reconciler::exchange_barrier_digests(Epoch epoch) {
  co_await runtime_.sleep_for(draw_exchange_delay(connection_));
  std::vector<ShardDigest> digests;
  for (const auto& [group, shard] : table_.get_states()) {
    shard->set_barrier_digests({}, 0);
    const Result<ShardStatus> status = table_.get_stored_status(shard->id);
    if (status && shard->is_synced() && table_.has_synced_as_owner(*shard) &&
        is_barrier_due(*shard, *connection_.get_map())) {
      digests.push_back({shard->id, shard->get_changed_epoch(), status->root_hash});
    }
  }
  auto classes = co_await exchange_digests(connection_, table_.get_node_id(),
                                           {ExchangeKind::kBarrier, epoch}, digests);
  co_await runtime_.sleep_for(draw_exchange_delay(connection_));
  for (std::size_t index = 0; classes && index < digests.size(); ++index) {
    ShardState* shard = table_.find_state(digests[index].shard.group);
    if (shard == nullptr) continue;
    shard->set_barrier_digests(std::move((*classes)[index]), digests[index].changed_epoch);
  }
  barrier_pull_time_ =
      runtime_.get_time() +
      (classes ? kBarrierSettleDelay : draw_staggering_delay(connection_, kBarrierPullWindow));
  barrier_exchanged_.notify_all();
}

SlotSet Reconciler::get_other_barrier_owners(const ShardState& shard) const {
  return get_barrier_slots(*connection_.get_map(), shard.id.group) -
         SlotSet::make_single(shard.id.slot);
}

SlotSet Reconciler::find_equal_barrier_owners(const ShardState& shard) const {
  const Result<ShardStatus> status = table_.get_stored_status(shard.id);
  if (!status) return {};
  return get_other_barrier_owners(shard) & shard.find_equal_barrier_slots(status->root_hash);
}

}  // namespace dodeca
