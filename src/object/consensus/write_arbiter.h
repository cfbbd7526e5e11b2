#pragma once

#include "object/consensus/key_command.h"
#include "object/consensus/pending_write_finisher.h"

namespace dodeca {

// What the writer of a staged record uses to get it ordered by a WriteCommand.
class WriteArbiter {
 public:
  struct Decision {
    Version version;
    // The write has succeeded, and a collected tombstone supersedes it. It must not be committed.
    bool is_collected = false;
    std::optional<WriteRecord> upload_tombstone;  // Must be committed once the write is saved.
  };

  WriteArbiter(ReadContext& context, PendingWriteFinisher& finisher,
               std::unique_ptr<WriteCommand> command)
      : proposer_(context), finisher_(finisher), command_(std::move(command)) {}

  // Returns how the write must be committed, which holds until the next checkpoint. Call it again
  // after each fence rejection. See is_rejection for its errors. Requires: the write is staged,
  // which took `stage_duration`, and a majority probe has succeeded.
  Task<Result<Decision>> choose_version(WriteRecord record, Duration stage_duration,
                                        Requester* requester, ArrivalOrder& arrival_order);
  // Releases the links of the staged `record`, unless it may still take effect. Best effort.
  Task<> withdraw_write(WriteRecord record);
  // Passes the entry of a failed write, if any, to the finisher.
  void abandon_write();
  // Returns false for a link and a re-encoding, and also for a revision.
  bool changes_object() const { return !command_->refreshes_head() && !command_->keeps_content(); }

 private:
  Proposer proposer_;
  PendingWriteFinisher& finisher_;
  std::unique_ptr<WriteCommand> command_;
  bool is_chosen_ = false;
};

}  // namespace dodeca
