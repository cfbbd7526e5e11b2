#pragma once

#include "object/consensus/commands/conditional_write.h"

namespace dodeca {

// Writes the object of the open upload `upload_id`, and closes the upload. `parts` are the versions
// that the object consists of, by ascending number.
class CompletionCommand final : public ConditionalWriteCommand {
 public:
  CompletionCommand(UploadId upload_id, std::vector<PartVersion> parts, WriteCondition condition)
      : ConditionalWriteCommand(condition, /*follows_base=*/condition != nullptr),
        upload_id_(upload_id),
        parts_(std::move(parts)) {}

  Task<Status> check_precondition(Proposer& proposer) override;
  void start_ballot_reads(Proposer& proposer) override;
  Task<Status> extend_value(Proposer& proposer) override;
  std::optional<WriteRecord> get_upload_tombstone() const override { return upload_tombstone_; }

 private:
  // Returns kAlreadyExists if one of parts_ is no longer the latest version of its part.
  Task<Status> check_parts(ReadContext& context, ObjectKey upload_key) const;
  Task<> run_part_check(ReadContext& context, ObjectKey upload_key, Future<Status> result) const;

  UploadId upload_id_;
  std::vector<PartVersion> parts_;
  std::optional<WriteRecord> upload_tombstone_;
  Future<Status> part_check_;  // Of the present ballot.
  TaskScope scope_;
};

}  // namespace dodeca
