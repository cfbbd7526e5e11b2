#pragma once

#include "object/write/staged_write.h"

namespace dodeca {

// A write that requires nothing of its key: the stage, the commit and the notice.
class TwoRoundWrite final : public StagedWrite {
 public:
  TwoRoundWrite(ClusterConnection& connection, ObjectKey key, Requester* requester = nullptr)
      : StagedWrite(connection, std::move(key), {.has_own_tag = true}, requester) {}

  // Writes the open record of a new upload of the key, not the key itself. Requires: nothing was
  // appended.
  Task<Result<UploadId>> commit_new_upload(ObjectAttributes attributes);
  // Of the saved version. It may have no cursors.
  const ReadMark& get_read_mark() const { return read_mark_; }

 private:
  Task<Status> run_attempt(const GroupRoute& route) override;
  bool may_take_effect(const Error& /*error*/) const override {
    return phase_ == Phase::kCommitting;
  }
  bool needs_stored_ticket() const override;
  // Requires: the write has its tag.
  bool lacks_stored_ticket() const;
  // Stages a record without blobs whose ticket is the tag, and then repeats the last query.
  Task<Status> store_ticket(const GroupRoute& route);
  // For the attempt after a fence. The commit of an earlier one may be on some owners.
  Task<Status> check_repeated_commit(const GroupRoute& route);
  // For a commit that owners have stored below a rebase. Fails unless it is the latest version.
  Task<Status> settle_disputed_commit(const GroupRoute& route);
  // Saves the version that has overwritten this write, and frees the stage.
  Task<Status> finish_as_overwritten(const GroupRoute& route);

  ReadMark read_mark_;
  std::unique_ptr<WriteRecord> ticket_record_;  // Of store_ticket.
  bool is_ticket_record_stored_ = false;
};

}  // namespace dodeca
