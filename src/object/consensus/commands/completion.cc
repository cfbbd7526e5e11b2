#include "object/consensus/commands/completion.h"

#include "common/rare_path.h"
#include "object/consensus/version_dates.h"

namespace dodeca {

Task<Status> CompletionCommand::check_precondition(Proposer& proposer) {
  auto tombstone = co_await proposer.prepare_upload_tombstone(upload_id_);
  DODECA_CO_RETURN_IF_ERROR(tombstone);
  const WriteRecord* object = proposer.paxos.find_object();
  if (!*tombstone || (object != nullptr && object->version->attributes.upload_id == upload_id_))
    co_return make_error(ErrorCode::kNotFound, "the upload is completed or aborted");
  upload_tombstone_ = std::move(*tombstone);
  co_return co_await ConditionalWriteCommand::check_precondition(proposer);
}

Task<Status> CompletionCommand::extend_value(Proposer& proposer) {
  // A reader may have shown the upload as open after `latest`, so its completion must follow that.
  const std::optional<WriteRecord>& latest = proposer.paxos.get_latest_record();
  if (!follows_base_ && latest && latest->version->tag > proposer.record.version->tag) {
    count_rare_path("completion follows a concurrent write");
    follows_base_ = true;
    max_time = get_max_time_after_concurrent_write(*latest->version);
  }
  if (follows_base_) co_return co_await ConditionalWriteCommand::extend_value(proposer);
  proposer.append_own_entry(*proposer.record.version, /*has_stored_base=*/false);
  co_return Status{};
}

}  // namespace dodeca
