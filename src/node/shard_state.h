#pragma once

// The volatile state of one role of a node, as state machines without I/O. Each event asserts the
// states in which it can occur.

#include "node/reconciliation/hash_history.h"
#include "node/reconciliation/neighbor_comparison.h"
#include "node/reconciliation/shard_backlog.h"
#include "node/reconciliation/skipped_writes.h"
#include "protocol/reconciliation_protocol.h"
#include "runtime/synchronization.h"

namespace dodeca {

enum class ShardRole { kOwner, kPreviousHolder, kDestination };

//            finish_sync             finish_catch_up
//   kSyncing ----------> kRepairing ----------------> kComplete
//            <----------            <----------------
//          discard_records       apply_map with a later catch_up_epoch
//
//            finish_copy         expire_copy
//   kCopying ----------> kCopied ----------> kRefreshing          kRetaining
//                                <----------
//                                finish_copy
enum class ShardPhase {
  kSyncing,     // An owner that may lack records. Its replies count toward no quorum.
  kRepairing,   // A synced owner that may lack pieces, or the writes of a time when it was down.
  kComplete,    // An owner whose catch-up has finished.
  kCopying,     // The destination of a move.
  kCopied,      // A destination that is ready for the switch.
  kRetaining,   // A previous holder.
  kRefreshing,  // A destination whose switch was held, and which may lack the writes since.
};

// The work of the garbage collector on one shard. A checkpoint and a collection can overlap.
class CollectionState {
 public:
  bool can_start_checkpoint(Epoch epoch) const {
    return running_checkpoint_epoch_ == 0 && epoch > marked_checkpoint_epoch_;
  }
  void start_checkpoint(Epoch epoch);
  void finish_checkpoint(bool is_marked);
  // Of the last attempt that this owner has completed.
  Epoch get_marked_checkpoint_epoch() const { return marked_checkpoint_epoch_; }

  bool is_collecting() const { return is_collecting_; }
  void start_collection();
  void finish_collection();

 private:
  Epoch running_checkpoint_epoch_ = 0;
  Epoch marked_checkpoint_epoch_ = 0;
  bool is_collecting_ = false;
};

// A change of role or ownership replaces the whole state.
class ShardState {
 public:
  ShardState(ShardId shard_id, ShardRole shard_role, Epoch slot_ownership_epoch);

  ShardPhase get_phase() const { return phase_; }
  bool is_synced() const {
    return phase_ == ShardPhase::kRepairing || phase_ == ShardPhase::kComplete;
  }
  bool is_catch_up_due() const {
    return phase_ == ShardPhase::kSyncing || phase_ == ShardPhase::kRepairing;
  }
  // Returns whether the monitors may count the slot as available.
  bool is_available(TimePoint now) const {
    return phase_ == ShardPhase::kComplete && !backlog.is_overdue(now) &&
           !skipped_writes.has_provisional_proofs();
  }
  std::optional<StallReason> get_stall_reason(TimePoint now) const;
  // Of the group, under the present map.
  Epoch get_changed_epoch() const { return changed_epoch_; }

  // `catch_up_epoch` is that of this node. Neither epoch may decrease.
  void apply_map(Epoch changed_epoch, Epoch catch_up_epoch);
  void discard_records();
  void finish_sync();
  // `start_epoch` is that of the map at the start of the pass.
  void finish_catch_up(Epoch start_epoch);
  void finish_copy();
  void expire_copy();

  void record_hash_change(const HashChange& change, TimePoint now);
  // Returns `root_hash` without the effects of the writes begun at or after the changed_epoch. It
  // covers all that this owner has acknowledged under an earlier fence.
  std::uint64_t get_fenced_hash(std::uint64_t root_hash) const {
    return root_hash - unfenced_hash_delta_;
  }

  // A repetition that has not fenced the group has the same barrier owners, and needs no new pass.
  bool has_finished_barrier(Epoch barrier_epoch) const {
    return barrier_epoch_ == barrier_epoch || barrier_changed_epoch_ == changed_epoch_;
  }
  // Both epochs are those at the start of the pass.
  void finish_barrier(Epoch barrier_epoch, Epoch changed_epoch);
  // `digests` are what the barrier owners have sent under `changed_epoch`.
  void set_barrier_digests(DigestClasses digests, Epoch changed_epoch);
  // Returns the barrier owners that have sent a hash which this shard has or recently had.
  SlotSet find_equal_barrier_slots(std::uint64_t root_hash) const;

  const ShardId id;
  const ShardRole role;
  const Epoch ownership_epoch;

  TimePoint creation_time;
  HashHistory hash_history;
  NeighborComparison comparison;
  ShardBacklog backlog;
  SkippedWrites skipped_writes;
  // The changes with HashChange::is_incomplete_link since the state was created.
  std::uint64_t incomplete_link_count = 0;
  // The highest begin epoch of a staged write that this owner, or a source of its sync, has left
  // out for lack of space. See ShardTable::may_lack_stages.
  Epoch omitted_stage_epoch = 0;
  Epoch pulled_epoch = 0;  // Of the map at the start of the last catch-up pass that has pulled.
  CollectionState collection;
  // Where the verification of a rebuilt index continues after a fence. No checkpoint can commit
  // without this owner, so it stays valid. Empty at the end.
  std::optional<WriteId> verification_cursor = WriteId{};

  // Held while a catch-up or a checkpoint reads, changes and stores the ShardMarks.
  Semaphore marks_mutex{1};
  Notifier map_changed;
  Notifier contents_changed;

 private:
  ShardPhase phase_;
  Epoch changed_epoch_ = 0;
  Epoch catch_up_epoch_ = 0;
  std::uint64_t unfenced_hash_delta_ = 0;
  Epoch barrier_epoch_ = 0;
  std::optional<Epoch> barrier_changed_epoch_;
  DigestClasses barrier_digests_;
  Epoch barrier_digest_epoch_ = 0;

 public:
  TaskScope tasks;  // Last, because the tasks use the other members.
};

}  // namespace dodeca
