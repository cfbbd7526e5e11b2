#pragma once

#include "object/write/staged_write.h"

namespace dodeca {

// A write that requires nothing of its key: the stage, the commit and the notice.
class TwoRoundWrite final : public StagedWrite {
 public:
  TwoRoundWrite(ClusterConnection& connection, ObjectKey key, CancellationCheck is_cancelled = {})
      : StagedWrite(connection, std::move(key), /*follows_base=*/false, std::move(is_cancelled)) {}

  // Writes the open record of a new upload of the key, not the key itself. Requires: nothing was
  // appended.
  Task<Result<UploadId>> commit_new_upload(ObjectAttributes attributes);

 private:
  Task<Status> run_attempt(const GroupRoute& route) override;
};

}  // namespace dodeca
