#pragma once

#include "object/consensus/key_command.h"

namespace dodeca {

// A write or deletion that replaces the latest version if `condition`, which may be empty, holds.
class ConditionalWriteCommand : public WriteCommand {
 public:
  explicit ConditionalWriteCommand(WriteCondition condition) : condition_(std::move(condition)) {}

  Task<Status> check_precondition(Proposer& proposer) override;
  Task<Status> extend_value(Proposer& proposer) override;

 private:
  WriteCondition condition_;
};

}  // namespace dodeca
