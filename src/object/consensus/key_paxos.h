#pragma once

#include "object/consensus/choice_tracker.h"
#include "record/tag_revision.h"

namespace dodeca {

// The state of the last write of an acceptance.
enum class EntryProgress : std::uint8_t {
  kCovered,   // The key has or had its version or a higher one.
  kPending,   // It must be committed before the next one.
  kDoubtful,  // A collected tombstone may have superseded it, so nobody commits it any more.
  kVoid,      // It is not, and never becomes, the latest version.
};

// What a ballot must do about the last write before it writes the acceptance.
enum class RecoveryAction : std::uint8_t {
  kNone,
  kConfirmAbsence,  // Ask all 12 owners, and then call drop_last_write.
  kRenew,           // Stage a copy, and then call replace_last_write.
  kCancel,          // Call cancel_last_write.
};

// One proposer's view of the Paxos instance of a key, and every decision that follows from it. The
// Paxos value is an Acceptance: a log of writes, to which a proposer appends its own **entry**. The
// class does no I/O and reads no clock. docs/protocol/conditional-writes.md has the rules.
class KeyPaxos {
 public:
  // The proposer's write in a value that it has sent, unless that is known to have lost.
  struct OwnEntry {
    WriteId id;
    Epoch begin_epoch = 0;
    Version version;
    std::uint64_t write_number = 0;
    bool has_stored_base = false;
  };

  // Inputs: the results of reads and rounds.

  // `horizon` is that of the group's last checkpoint.
  void set_horizon(Epoch horizon) { horizon_ = horizon; }
  void observe_latest_record(std::optional<WriteRecord> record);
  void observe_acceptance(Acceptance acceptance, Tag tag);
  // Requires: `ballot` was read after the acceptance, and that after the latest record.
  void observe_promise(const Tag& ballot);
  void record_own_guard(WriteRecord guard) { latest_ = std::move(guard); }
  // The present value is chosen in an own ballot.
  void record_choice() { choice_tracker_.record_own_choice(); }
  // Likewise, and its last write is finished.
  void record_settlement() { settled_horizon_ = horizon_; }
  // Some owners lack pieces of the write `id`.
  void record_incomplete_write(WriteId id) { incomplete_write_ = id; }
  // The write `id` has fewer than 8 pieces.
  void record_lost_write(WriteId id) { lost_write_ = id; }
  // The history lacks the version of the write `id`, so a higher head does not cover it.
  void record_missing_version(std::optional<WriteId> id) { missing_version_ = id; }

  // Decisions.

  // Returns kUnavailable after too many ballots during which the object has not changed.
  Status count_ballot();
  // Returns whether `ballot`, the highest one, has nothing left to do.
  bool has_ballot_ended(const Tag& ballot) const;
  // Returns whether no value from before the first observed promise is chosen for the first time.
  bool has_choice() const { return choice_tracker_.has_choice(); }
  EntryProgress find_progress() const;
  RecoveryAction plan_recovery(Epoch write_horizon) const;
  // Returns the upload that the value closes. `progress` is that from before the recovery.
  std::optional<UploadId> find_upload_to_close(EntryProgress progress) const;
  // Returns whether a ballot may change the value instead of getting the present one chosen.
  // Requires: the last write is not pending.
  bool may_extend_value() const;
  // Returns kFailedPrecondition if the write `id` must get no entry.
  Status check_write_not_void(const WriteId& id) const;
  // Returns whether the latest record proves that the position of the own entry is decided.
  bool is_own_position_decided() const;
  // Returns whether the own entry is chosen, and otherwise forgets it. After kUnavailable its
  // outcome is unknown. Requires: is_own_position_decided, or the present value is chosen.
  Result<bool> resolve_own_entry();

  // Changes of the value, which the ballot then writes to the acceptance.

  void append_own_entry(WriteRecord write, bool has_stored_base);
  void set_aborted_upload(UploadId upload_id) { acceptance_.aborted_upload = upload_id; }
  // Returns kOverloaded if too many void writes await a checkpoint.
  Status add_void_write(VoidWrite write);
  void replace_last_write(WriteRecord copy) { acceptance_.last_write = std::move(copy); }
  void drop_last_write() { acceptance_.last_write.reset(); }
  // Returns the tag of the write if a lost disk may return with its commit. A copy of its base must
  // then supersede that tag.
  std::optional<Tag> cancel_last_write();

  Epoch get_horizon() const { return horizon_; }
  // It may be a tombstone.
  const std::optional<WriteRecord>& get_latest_record() const { return latest_; }
  // Returns null if the key is absent or deleted.
  const WriteRecord* find_object() const;
  // Owners collect a tombstone at different times, so one that is due counts as collected.
  bool is_latest_record_collected() const;
  const Acceptance& get_acceptance() const { return acceptance_; }
  const Tag& get_acceptance_tag() const { return acceptance_tag_; }
  const std::optional<OwnEntry>& get_own_entry() const { return own_entry_; }

 private:
  Epoch horizon_ = 0;
  std::optional<WriteRecord> latest_;
  Acceptance acceptance_;
  Tag acceptance_tag_;
  ChoiceTracker choice_tracker_;
  std::optional<OwnEntry> own_entry_;
  Epoch settled_horizon_ = 0;  // No value from before its checkpoint can still be chosen.
  std::optional<WriteId> incomplete_write_;
  std::optional<WriteId> lost_write_;
  std::optional<WriteId> missing_version_;
  int ballot_count_ = 0;  // Since the last change of latest_.
};

// The error of a command whose outcome is unknown, or that an earlier write blocks.
Failure make_interruption_error(std::string_view cause);

}  // namespace dodeca
