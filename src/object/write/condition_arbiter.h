#pragma once

#include "common/tag_revision.h"
#include "object/object_client.h"
#include "object/write/ballot_registers.h"
#include "object/write/choice_tracker.h"
#include "object/write/proposal_finisher.h"

namespace dodeca {

// What a write requires of its key. Each member may be empty.
struct WriteIntent {
  struct RevisionIntent {
    Tag base;
    RevisionKind kind{};
    AttributeUpdate update;
  };

  WriteCondition condition;
  std::optional<UploadId> upload_id;  // Of the open upload that the write completes.
  std::optional<RevisionIntent> revision;
  ProposalFinisher* finisher = nullptr;
};

// Orders one conditional write, revision or completion among those of its key, by Paxos over two
// hidden keys of the same placement group. docs/protocol.md has the rules.
class ConditionArbiter {
 public:
  struct Decision {
    Version version;
    // The write has succeeded, and a collected tombstone supersedes it. It must not be committed.
    bool is_collected = false;
    std::optional<WriteRecord> upload_tombstone;  // Must be committed once the write is saved.
  };
  using WriteFilter = std::function<bool(const WriteRecord&)>;

  ConditionArbiter(ReadContext& context, WriteIntent intent)
      : connection_(context.connection), intent_(std::move(intent)), registers_(context, record_) {}

  // Returns how the write must be committed, which holds until the next checkpoint. Call it again
  // after each fence rejection. The write never takes effect after kConditionFailed,
  // kConnectionLost, kNotFound (the upload is closed, or the base of the revision is superseded) or
  // kAlreadyExists (a concurrent revision has replaced the tags). Requires: the write is staged,
  // which took `stage_duration`, and a majority probe has succeeded.
  Task<Result<Decision>> choose_version(WriteRecord record, Duration stage_duration,
                                        CancellationCheck is_cancelled);
  // Instead of choose_version: proposes nothing, and commits the last proposed write of `key`, and
  // closes its upload, if `is_selected` accepts it. No other earlier proposal is chosen later.
  Task<Status> finish_pending_write(ObjectKey key, WriteFilter is_selected);
  // Releases the links of the staged `record`, unless it may still take effect. Best effort.
  Task<> withdraw_write(WriteRecord record);
  // Passes the proposal of a failed write, if any, to the finisher.
  void abandon_write();
  // Otherwise the write keeps the tag and the date from its stage, as an unconditional one does.
  bool follows_base() const { return intent_.condition || intent_.revision; }
  // Such a write is dated no later than `time`, unless its base is.
  void set_max_time(WallTime time) { max_time_ = time; }

 private:
  // An own proposal whose outcome is not known to be a loss.
  struct Proposal {
    Version version;
    std::uint64_t write_number = 0;
    bool has_stored_base = false;
  };
  enum class WriteProgress : std::uint8_t {
    kCovered,   // The key has or had its version or a higher one.
    kPending,   // It must be committed before the next one.
    kDoubtful,  // A collected tombstone may have superseded it, so nobody commits it any more.
    kVoid,      // It is not, and never becomes, the latest version.
  };

  Task<Status> run_until_decided();
  Task<Status> read_latest_record();
  Task<Status> read_acceptance();
  // Returns whether finish_pending_write has a commit left to do.
  Task<Result<bool>> has_unfinished_write();
  // Sleeps and returns true if the `ballot` of another writer seems to be running.
  Task<bool> wait_for_ballot(Tag ballot, Duration read_duration);
  // These four return whether the own write is decided.
  Task<Result<bool>> run_step();
  Task<Result<bool>> run_ballot(Tag previous_ballot);
  Task<Result<bool>> propose_write();
  Result<bool> resolve_proposal();
  // Returns the number of the last write that latest_ proves to be chosen, or 0.
  std::uint64_t count_chosen_writes() const;
  WriteProgress find_progress() const;
  // Returns whether the present acceptance must be chosen before a guard is written.
  bool must_settle_acceptance() const;
  Task<Status> confirm_absence_on_all_owners(const GroupRoute& route);
  // Returns the date that the owners give latest_ once the last write is committed, if it differs.
  std::optional<WallTime> predict_corrected_time() const;
  Version derive_version() const;
  // Also sets upload_tombstone_, and the attributes of a revision.
  Task<Status> evaluate_condition();
  // Returns the tombstone that closes the upload, or nothing if it is closed.
  Task<Result<std::optional<WriteRecord>>> prepare_upload_tombstone(
      std::optional<UploadId> upload_id);
  // Commits a tombstone after the absent `base`, which stays as long as the own write can commit.
  Task<Status> write_guard(Tag base);
  // Makes a staged copy of `write` the last write, as revision `counter` of `tag`.
  Task<Status> stage_copy(WriteRecord write, Tag tag, std::uint64_t counter);
  // These concern acceptance_.last_write.
  Task<Status> renew_write();
  Task<Status> cancel_write();
  // Returns false if the write needs a renewal.
  Task<Result<bool>> complete_write(std::optional<WriteRecord> upload_tombstone);
  bool is_write_expired() const;
  bool has_object() const { return latest_ && !latest_->version->is_tombstone; }
  WriteId draw_record_id() const;

  ClusterConnection& connection_;
  WriteIntent intent_;
  WriteFilter is_selected_;  // Set by finish_pending_write.
  CancellationCheck is_cancelled_;
  WriteRecord record_;
  BallotRegisters registers_;
  std::optional<WriteRecord> upload_tombstone_;
  std::optional<Proposal> proposal_;
  bool is_decided_ = false;
  WallTime max_time_ = WallTime::max();
  Epoch settled_horizon_ = 0;  // No proposal from before its checkpoint can still be chosen.
  std::optional<WriteId> incomplete_write_;  // Some owners lack its pieces.
  std::optional<WriteId> lost_write_;        // It has fewer than 8 pieces.

  // From the last reads.
  std::optional<WriteRecord> latest_;  // Of the object. It may be a tombstone.
  Acceptance acceptance_;
  Tag acceptance_tag_;
  ChoiceTracker choice_tracker_;

  // Only progress depends on these.
  TimePoint start_time_;
  Duration sync_duration_{};  // Of a durable round.
  int ballot_count_ = 0;      // Since the last change of latest_.
  Tag register_tag_;          // The highest of both registers.
  TimePoint register_change_time_;
};

}  // namespace dodeca
