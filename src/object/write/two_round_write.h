#pragma once

#include "object/write/staged_write.h"

namespace dodeca {

// A write that requires nothing of its key: the stage, the commit and the notice.
class TwoRoundWrite final : public StagedWrite {
 public:
  TwoRoundWrite(ClusterConnection& connection, ObjectKey key, Requester* requester = nullptr)
      : StagedWrite(connection, std::move(key), /*follows_base=*/false, requester) {}

  // Writes the open record of a new upload of the key, not the key itself. Requires: nothing was
  // appended.
  Task<Result<UploadId>> commit_new_upload(ObjectAttributes attributes);
  // Of the saved version. It may have no cursors.
  const ReadMark& get_read_mark() const { return read_mark_; }

 private:
  Task<Status> run_attempt(const GroupRoute& route) override;
  // Saves the version that has overwritten this write, and frees the stage.
  Task<Status> finish_as_overwritten(const GroupRoute& route);

  ReadMark read_mark_;
};

}  // namespace dodeca
