#include "node/shard_state.h"

#include "common/check.h"

namespace dodeca {
namespace {

ShardPhase get_initial_phase(ShardRole role) {
  if (role == ShardRole::kOwner) return ShardPhase::kSyncing;
  return role == ShardRole::kDestination ? ShardPhase::kCopying : ShardPhase::kRetaining;
}

}  // namespace

void CollectionState::start_checkpoint(Epoch epoch) {
  DODECA_CHECK(can_start_checkpoint(epoch));
  running_checkpoint_epoch_ = epoch;
}

void CollectionState::finish_checkpoint(bool is_marked) {
  DODECA_CHECK(running_checkpoint_epoch_ > 0);
  if (is_marked) marked_checkpoint_epoch_ = running_checkpoint_epoch_;
  running_checkpoint_epoch_ = 0;
}

void CollectionState::start_collection() {
  DODECA_CHECK(!is_collecting_);
  is_collecting_ = true;
}

void CollectionState::finish_collection() {
  DODECA_CHECK(is_collecting_);
  is_collecting_ = false;
}

ShardState::ShardState(ShardId shard_id, ShardRole shard_role, Epoch slot_ownership_epoch)
    : id(shard_id),
      role(shard_role),
      ownership_epoch(slot_ownership_epoch),
      phase_(get_initial_phase(shard_role)) {
  DODECA_CHECK(id.slot < kSlotCount);
}

std::optional<StallReason> ShardState::get_stall_reason(TimePoint now) const {
  if (phase_ == ShardPhase::kComplete && !backlog.is_overdue(now) &&
      skipped_writes.has_provisional_proofs()) {
    return StallReason::kHoldersOut;
  }
  return backlog.get_stall_reason();
}

void ShardState::apply_map(Epoch changed_epoch, Epoch catch_up_epoch) {
  DODECA_CHECK(changed_epoch >= changed_epoch_ && catch_up_epoch >= catch_up_epoch_);
  if (catch_up_epoch > catch_up_epoch_ && phase_ == ShardPhase::kComplete) {
    phase_ = ShardPhase::kRepairing;
  }
  if (std::exchange(changed_epoch_, changed_epoch) != changed_epoch) unfenced_hash_delta_ = 0;
  catch_up_epoch_ = catch_up_epoch;
}

void ShardState::discard_records() {
  DODECA_CHECK(is_catch_up_due() || phase_ == ShardPhase::kCopying);
  if (role == ShardRole::kOwner) phase_ = ShardPhase::kSyncing;
}

void ShardState::finish_sync() {
  DODECA_CHECK(is_catch_up_due());
  // Earlier hashes may be those of discarded records, or of a removed shard of the group.
  if (phase_ == ShardPhase::kSyncing) {
    hash_history.clear_changes();
    unfenced_hash_delta_ = 0;
  }
  phase_ = ShardPhase::kRepairing;
}

void ShardState::finish_catch_up(Epoch start_epoch) {
  DODECA_CHECK(phase_ == ShardPhase::kRepairing);
  backlog = {};
  if (start_epoch >= catch_up_epoch_) phase_ = ShardPhase::kComplete;
}

void ShardState::finish_copy() {
  DODECA_CHECK(phase_ == ShardPhase::kCopying || phase_ == ShardPhase::kRefreshing);
  phase_ = ShardPhase::kCopied;
}

void ShardState::expire_copy() {
  DODECA_CHECK(phase_ == ShardPhase::kCopied);
  phase_ = ShardPhase::kRefreshing;
}

void ShardState::record_hash_change(const HashChange& change, TimePoint now) {
  hash_history.add_change(change, now);
  if (change.begin_epoch >= changed_epoch_)
    unfenced_hash_delta_ += change.new_hash - change.old_hash;
}

void ShardState::finish_barrier(Epoch barrier_epoch, Epoch changed_epoch) {
  DODECA_CHECK(is_synced() && barrier_epoch > barrier_epoch_);
  barrier_epoch_ = barrier_epoch;
  barrier_changed_epoch_ = changed_epoch;
}

void ShardState::set_barrier_digests(DigestClasses digests, Epoch changed_epoch) {
  barrier_digests_ = std::move(digests);
  barrier_digest_epoch_ = changed_epoch;
}

// A digest stands for a summary that was requested under its changed_epoch. If this shard has or
// had that hash, a pull at that time would have copied nothing.
SlotSet ShardState::find_equal_barrier_slots(std::uint64_t root_hash) const {
  SlotSet equal_slots;
  if (barrier_digest_epoch_ != changed_epoch_) return equal_slots;
  for (const auto& [hash, slots] : barrier_digests_) {
    if (hash == root_hash || hash_history.contains_hash(hash)) equal_slots = equal_slots | slots;
  }
  return equal_slots;
}

}  // namespace dodeca
