#include "node/reconciliation/anti_entropy.h"

#include "common/rare_path.h"
#include "map/availability.h"
#include "node/reconciliation/digest_exchange.h"

namespace dodeca {
namespace {

// A round ignores younger writes.
constexpr Duration kMinWriteAge = 1500ms;
// Direct comparisons are spread at this mean distance, within half a round.
constexpr Duration kComparisonSpacing = 5ms;
// Lets writes in flight arrive, so that they are not mistaken for missed ones.
constexpr Duration kSettleDelay = 200ms;
// The digest of an owner that is catching up.
constexpr std::uint64_t kCatchUpHash = UINT64_MAX;
constexpr int kSuccessorStep = 1;
constexpr int kPredecessorStep = kSlotCount - 1;

// Returns the nearest of `slots`, or the slot of `shard` if there is no other.
SlotIndex find_neighbor(SlotSet slots, ShardId shard, int slot_step) {
  for (int offset = 1; offset < kSlotCount; ++offset) {
    const SlotIndex slot = (shard.slot + offset * slot_step) % kSlotCount;
    if (slots.contains(slot)) return slot;
  }
  return shard.slot;
}

SlotSet find_slots_with_hash(const DigestClasses& classes, std::uint64_t hash) {
  const auto entry = std::ranges::find(classes, hash, &DigestClass::hash);
  return entry == classes.end() ? SlotSet() : entry->slots;
}

bool is_comparison_due(const ShardState& shard) {
  return shard.role == ShardRole::kOwner && shard.comparison.is_due();
}

}  // namespace

AntiEntropy::AntiEntropy(ClusterConnection& connection, ShardTable& table, RecordPuller& puller,
                         PieceRepairer& repairer)
    : connection_(connection),
      runtime_(connection.get_runtime()),
      table_(table),
      puller_(puller),
      repairer_(repairer) {
  tasks_.spawn(run_rounds());
}

void AntiEntropy::handle_role_update(const RoleUpdate& update) {
  const MapPointer map = connection_.get_map();
  for (ShardState* shard : update.affected_states) {
    if (shard->role != ShardRole::kOwner) continue;
    // A catch-up pulls from 7 owners, so it can miss a change that has already passed its slot in
    // the ring. The preceding owner therefore compares again.
    const SlotIndex index =
        find_neighbor(get_up_slots(*map, shard->id.group), shard->id, kSuccessorStep);
    const SlotAssignment& slot = map->get_slot({shard->id.group, index});
    const std::pair successor{
        index, std::max(map->get_node(slot.owner).catch_up_epoch, slot.ownership_epoch)};
    if (shard->comparison.update_successor(successor)) table_.request_comparisons(*shard);
    if (shard->skipped_writes.size() > 0) shard->contents_changed.notify_all();
  }
  for (ShardState* shard : update.created_states) {
    if (shard->role == ShardRole::kOwner) shard->tasks.spawn(run_shard(*shard));
  }
}

Task<> AntiEntropy::run_rounds() {
  while (true) {
    while (std::ranges::none_of(
        table_.get_states(), [](const auto& entry) { return is_comparison_due(*entry.second); })) {
      co_await table_.wait_for_comparison_request();
    }
    const Duration wall_time = runtime_.get_wall_time().time_since_epoch();
    const std::int64_t number = wall_time / kRoundInterval + 1;
    co_await runtime_.sleep_for(number * kRoundInterval - wall_time +
                                draw_exchange_delay(connection_));
    co_await run_round(number);
  }
}

Task<> AntiEntropy::run_round(std::int64_t number) {
  const std::uint64_t cutoff_us = (number * kRoundInterval - kMinWriteAge) / 1us;
  std::vector<ShardDigest> digests;
  for (const auto& [group, shard] : table_.get_states()) {
    shard->hash_history.expire_changes(runtime_.get_time());
    if (shard->is_catch_up_due()) {
      digests.push_back({.shard = shard->id, .hash = kCatchUpHash});
      continue;
    }
    if (!is_comparison_due(*shard)) continue;
    const Result<ShardStatus> status = table_.get_stored_status(shard->id);
    if (!status) continue;
    digests.push_back({.shard = shard->id,
                       .hash = shard->hash_history.get_settled_hash(status->root_hash, cutoff_us)});
  }
  if (digests.empty()) co_return;
  const ExchangeRound round{ExchangeKind::kAntiEntropy, static_cast<std::uint64_t>(number)};
  const auto classes = co_await exchange_digests(connection_, table_.get_node_id(), round, digests);
  co_await runtime_.sleep_for(draw_exchange_delay(connection_));
  // The next round has another collector, which is much cheaper than asking every neighbor.
  if (!std::exchange(has_last_exchange_failed_, !classes) && !classes) co_return;

  std::vector<ShardState*> open_shards;
  for (std::size_t index = 0; index < digests.size(); ++index) {
    ShardState* shard = table_.find_state(digests[index].shard.group);
    if (shard == nullptr || shard->id != digests[index].shard || !is_comparison_due(*shard) ||
        digests[index].hash == kCatchUpHash) {
      continue;
    }
    if (apply_digests(*shard, digests[index].hash, classes ? (*classes)[index] : DigestClasses())) {
      open_shards.push_back(shard);
    }
  }
  const Duration window =
      std::min<Duration>(open_shards.size() * kComparisonSpacing, kRoundInterval / 2);
  for (ShardState* shard : open_shards) {
    shard->comparison.schedule_direct(runtime_.get_time() +
                                      Duration(runtime_.generate_random() % window.count()));
    shard->contents_changed.notify_all();
  }
}

bool AntiEntropy::apply_digests(ShardState& shard, std::uint64_t sent_hash,
                                const DigestClasses& classes) {
  const SlotSet up_slots = get_up_slots(*connection_.get_map(), shard.id.group);
  const SlotSet ring_slots = up_slots - find_slots_with_hash(classes, kCatchUpHash);
  const SlotSet equal_slots = find_slots_with_hash(classes, sent_hash);
  const auto is_equal = [&](SlotSet slots, int slot_step) {
    return equal_slots.contains(find_neighbor(slots, shard.id, slot_step));
  };
  const Result<ShardStatus> status = table_.get_stored_status(shard.id);
  NeighborComparison& comparison = shard.comparison;
  if (!status || status->root_hash != sent_hash) {
    comparison.finish_unsettled_round();
    return !is_equal(ring_slots, kSuccessorStep);
  }
  // A neighbor that has left out young writes compares again after they have settled. The
  // comparison with a skipped neighbor stays due, because its marker may be outdated.
  comparison.finish_settled_round(is_equal(up_slots, kSuccessorStep),
                                  is_equal(up_slots, kPredecessorStep));
  return (comparison.is_successor_due() && !is_equal(ring_slots, kSuccessorStep)) ||
         (comparison.is_predecessor_due() && !is_equal(ring_slots, kPredecessorStep));
}

Task<> AntiEntropy::run_shard(ShardState& shard) {
  for (TimePoint last_repair_time = runtime_.get_time();;) {
    TimePoint due_time =
        std::min({shard.comparison.get_direct_time(), shard.backlog.get_pull_time(),
                  get_repair_time(shard, last_repair_time)});
    if (shard.comparison.has_offers()) due_time = runtime_.get_time();
    if (shard.is_catch_up_due()) due_time = kNoDeadline;
    if (runtime_.get_time() < due_time) {
      co_await shard.contents_changed.wait_until(runtime_, due_time);
      continue;
    }
    co_await pull_missing_records(shard);
    if (runtime_.get_time() >= shard.comparison.get_direct_time()) co_await compare_directly(shard);
    co_await repair_backlog(shard);
    last_repair_time = runtime_.get_time();
  }
}

// After a failed pull the owner may lack a saved write, and no index entry says so. It therefore
// has a backlog until it has pulled from a sync quorum.
Task<> AntiEntropy::pull_missing_records(ShardState& shard) {
  const bool needs_quorum = runtime_.get_time() >= shard.backlog.get_pull_time();
  if (shard.backlog.has_missing_records() && !needs_quorum) shard.comparison.take_offers();
  if (!needs_quorum && !shard.comparison.has_offers()) co_return;
  co_await runtime_.sleep_for(kSettleDelay);
  // The other owners repeat their offers until the hashes are equal.
  // One that is down may still send offers, but a failed pull from it must cause no backlog.
  const SlotSet offering_slots =
      shard.comparison.take_offers() & get_up_slots(*connection_.get_map(), shard.id.group);
  if (!needs_quorum && offering_slots.empty()) co_return;
  if (needs_quorum) shard.backlog.start_quorum_pull(runtime_.get_time());
  const PullOptions options{.ignores_refused_stages = true, .skips_recent_commits = true};
  const Status status =
      co_await (needs_quorum ? puller_.pull_from_quorum(shard.id, options)
                             : puller_.pull_from_all(shard.id, offering_slots, options));
  if (status && needs_quorum)
    shard.backlog.record_quorum_pull(table_.count_backlog_pieces(shard) > 0);
  const bool is_fenced = has_error_code(status, ErrorCode::kStaleEpoch);
  if (is_fenced && needs_quorum) shard.backlog.request_pull(runtime_.get_time());
  if (status || is_fenced) co_return;
  count_rare_path("anti-entropy cannot pull");
  shard.backlog.record_failed_pull(runtime_.get_time());
}

TimePoint AntiEntropy::get_repair_time(const ShardState& shard, TimePoint last_repair_time) const {
  if (shard.backlog.is_repairing()) return last_repair_time + ShardBacklog::kRetryInterval;
  if (table_.count_backlog_pieces(shard) > 0) return last_repair_time;
  return shard.skipped_writes.get_scan_time();
}

Task<> AntiEntropy::compare_directly(ShardState& shard) {
  count_rare_path("anti-entropy compares directly");
  if (shard.comparison.start_direct_with_successor() &&
      !co_await compare_with_neighbor(shard, kSuccessorStep)) {
    table_.request_comparisons(shard);
  }
  if (shard.comparison.start_direct_with_predecessor() &&
      !co_await compare_with_neighbor(shard, kPredecessorStep)) {
    table_.request_comparisons(shard);
  }
}

Task<bool> AntiEntropy::compare_with_neighbor(ShardState& shard, int slot_step) {
  const SlotSet up_slots = get_up_slots(*connection_.get_map(), shard.id.group);
  const SlotSet available_slots = get_available_slots(*connection_.get_map(), shard.id.group);
  bool are_all_equal = true;
  for (int offset = 1; offset < kSlotCount; ++offset) {
    const SlotIndex slot = (shard.id.slot + offset * slot_step) % kSlotCount;
    if (!up_slots.contains(slot)) continue;
    const Result<bool> is_equal = co_await puller_.offer_summary(shard.id, slot);
    are_all_equal &= is_equal.value_or(false);
    if (has_error_code(is_equal, ErrorCode::kStaleEpoch)) break;
    // An unavailable owner may be catching up, and then propagates no change until it has finished.
    if (is_equal.has_value() && available_slots.contains(slot)) break;
  }
  co_return are_all_equal;
}

// A skipped write is no backlog, even if its proof cannot be repeated because a holder is down.
Task<> AntiEntropy::repair_backlog(ShardState& shard) {
  if (shard.is_catch_up_due()) co_return;
  const bool has_backlog = table_.count_backlog_pieces(shard) > 0;
  if (has_backlog) shard.backlog.start_repair(runtime_.get_time());
  if (has_backlog || runtime_.get_time() >= shard.skipped_writes.get_scan_time()) {
    co_await runtime_.sleep_for(kSettleDelay);
    const Status status = co_await repairer_.repair_shard(
        shard, shard.skipped_writes.get_recheck_times(runtime_.get_time()));
    if (!status && table_.count_backlog_pieces(shard) > 0) {
      shard.backlog.start_repair(runtime_.get_time());
      if (has_error_code(status, ErrorCode::kNoSpace)) shard.backlog.record_refused_piece();
      co_return;
    }
  }
  shard.backlog.finish_repair();
}

}  // namespace dodeca
