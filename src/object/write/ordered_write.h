#pragma once

#include "object/consensus/write_arbiter.h"
#include "object/write/staged_write.h"

namespace dodeca {

// A conditional write, revision or completion: between its stage and its commit, the arbiter orders
// it among those of its key.
class OrderedWrite final : public StagedWrite {
 public:
  OrderedWrite(ReadContext& context, PendingWriteFinisher& finisher, ObjectKey key,
               std::unique_ptr<WriteCommand> command, Requester* requester,
               ArrivalOrder* shared_order = nullptr);
  // Also after a cancellation of its task, the entry of an unsaved write goes to the finisher.
  ~OrderedWrite() override;

  // For a link, without which no removal of a version ends. See WriteRecord::is_staged_deletion.
  void use_deletion_reserve() { record_.is_staged_deletion = true; }

  // Both require that nothing was appended. See ObjectClient::link_blobs. Only a completion has
  // `completed_upload`, although links and copies of its version repeat attributes.upload_id.
  Task<Status> commit_links(std::vector<BlobReference> blobs, ObjectAttributes attributes,
                            std::optional<UploadId> completed_upload = {});
  // Returns kFailedPrecondition if the owners have freed or lost the blobs of `base`. Requires: the
  // command is a revision.
  Task<Status> commit_revision(const WriteRecord& base);

 private:
  Task<Status> run_attempt(const GroupRoute& route) override;
  bool may_take_effect(const Error& error) const override { return !is_rejection(error); }

  WriteArbiter arbiter_;
};

}  // namespace dodeca
