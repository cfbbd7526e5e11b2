#pragma once

#include "object/consensus/key_command.h"

namespace dodeca {

// Gives the latest revision of `base` the blobs of the staged write, which have the same bytes.
class ReencodingCommand final : public WriteCommand {
 public:
  explicit ReencodingCommand(const WriteRecord& base)
      : base_tag_(base.version->tag), base_blobs_(base.blobs) {}

  Task<Status> check_precondition(Proposer& proposer) override;
  Task<Status> extend_value(Proposer& proposer) override;
  bool keeps_content() const override { return true; }
  ArrivalOrder::OrderedEffect get_effect() const override { return {.keeps_tags = true}; }

 private:
  Tag base_tag_;
  std::vector<BlobReference> base_blobs_;
};

}  // namespace dodeca
