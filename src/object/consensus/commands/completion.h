#pragma once

#include "object/consensus/commands/conditional_write.h"

namespace dodeca {

// Writes the object of the open upload `upload_id`, and closes the upload.
class CompletionCommand final : public ConditionalWriteCommand {
 public:
  CompletionCommand(UploadId upload_id, WriteCondition condition)
      : ConditionalWriteCommand(condition),
        upload_id_(upload_id),
        follows_base_(condition != nullptr) {}

  Task<Status> check_precondition(Proposer& proposer) override;
  Task<Status> extend_value(Proposer& proposer) override;
  bool follows_base() const override { return follows_base_; }
  std::optional<WriteRecord> get_upload_tombstone() const override { return upload_tombstone_; }

 private:
  UploadId upload_id_;
  bool follows_base_;
  std::optional<WriteRecord> upload_tombstone_;
};

}  // namespace dodeca
