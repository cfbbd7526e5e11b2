#pragma once

#include "object/consensus/key_command.h"

namespace dodeca {

// A write or deletion that replaces the latest version if `condition`, which may be empty, holds.
// Without `follows_base`, it supersedes the earlier writes that have failed after their stage.
// That requires an empty condition.
class ConditionalWriteCommand : public WriteCommand {
 public:
  explicit ConditionalWriteCommand(WriteCondition condition, bool follows_base = true)
      : condition_(std::move(condition)), follows_base_(follows_base) {}

  Task<Status> check_precondition(Proposer& proposer) override;
  Task<Status> extend_value(Proposer& proposer) override;
  bool follows_base() const final { return follows_base_; }

 private:
  WriteCondition condition_;
  bool follows_base_;
};

}  // namespace dodeca
