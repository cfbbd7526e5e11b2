#pragma once

#include "object/consensus/key_command.h"

namespace dodeca {

// Applies `update` to the attributes of the latest revision of the version `base`.
class RevisionCommand final : public WriteCommand {
 public:
  RevisionCommand(Tag base, RevisionKind kind, AttributeUpdate update)
      : base_(std::move(base)), kind_(kind), update_(std::move(update)) {}

  Task<Status> check_precondition(Proposer& proposer) override;
  Task<Status> extend_value(Proposer& proposer) override;
  bool keeps_content() const override { return true; }
  ArrivalOrder::OrderedEffect get_effect() const override { return {.keeps_tags = keeps_tags_}; }

 private:
  Tag base_;
  RevisionKind kind_;
  AttributeUpdate update_;
  bool keeps_tags_ = false;  // Of the latest revision.
};

}  // namespace dodeca
