#pragma once

#include "object/write/condition_arbiter.h"
#include "object/write/staged_write.h"

namespace dodeca {

// A conditional write, revision or completion: between its stage and its commit, the arbiter orders
// it among those of its key.
class OrderedWrite final : public StagedWrite {
 public:
  OrderedWrite(ReadContext& context, ObjectKey key, WriteIntent intent,
               CancellationCheck is_cancelled);
  // Also after a cancellation of its task, the proposal of an unsaved write goes to the finisher.
  ~OrderedWrite() override;

  // Both require that nothing was appended. See ObjectClient::link_blobs.
  Task<Status> commit_links(std::vector<BlobReference> blobs, ObjectAttributes attributes);
  // Returns kFailedPrecondition if the owners have freed or lost the blobs of `base`. Requires: the
  // intent is a revision.
  Task<Status> commit_revision(const WriteRecord& base);

 private:
  Task<Status> run_attempt(const GroupRoute& route) override;

  ConditionArbiter arbiter_;
};

}  // namespace dodeca
