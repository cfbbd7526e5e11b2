#include "object/write/ordered_write.h"

#include "object/rounds/commit_round.h"
#include "record/link_origin.h"

namespace dodeca {

OrderedWrite::OrderedWrite(ReadContext& context, PendingWriteFinisher& finisher, ObjectKey key,
                           std::unique_ptr<WriteCommand> command, Requester* requester,
                           ArrivalOrder* shared_order)
    : StagedWrite(context.connection, std::move(key),
                  {.is_ordered = true, .has_own_tag = !command->follows_base()}, requester,
                  shared_order),
      arbiter_(context, finisher, std::move(command)) {
  counts_as_arrival_ = requester != nullptr || arbiter_.changes_object();
}

OrderedWrite::~OrderedWrite() {
  if (phase_ != Phase::kSaved) arbiter_.abandon_write();
}

Task<Status> OrderedWrite::commit_links(std::vector<BlobReference> blobs,
                                        ObjectAttributes attributes,
                                        std::optional<UploadId> completed_upload) {
  record_.blobs = std::move(blobs);
  const std::optional<Tag>& base_tag = transfer_.base_tag;
  if (base_tag || completed_upload)
    assign_origin(record_, base_tag ? base_tag->write_id : completed_upload->write_id);
  const Status status = co_await commit(std::move(attributes));
  if (status) co_return status;
  // The withdrawn record may remain for a while, so it must not be the only one with a lost blob.
  const ErrorCode code = status.error().code;
  if (base_tag || is_rejection(status.error())) co_await arbiter_.withdraw_write(record_);
  // Without a tag, no commit was sent.
  if (transfer_.has_lost_blob() && (!has_tag() || (base_tag && code == ErrorCode::kUnavailable))) {
    co_return make_lost_blob_error();
  }
  co_return status;
}

Task<Status> OrderedWrite::commit_revision(const WriteRecord& base) {
  transfer_.base_tag = base.version->tag;
  return commit_links(base.blobs, base.version->attributes);
}

Task<Status> OrderedWrite::run_attempt(const GroupRoute& route) {
  const Result<Duration> stage_duration = co_await run_stage(route);
  DODECA_CO_RETURN_IF_ERROR(stage_duration);
  auto decision = co_await arrival_order_.run_in_queue(
      arbiter_.choose_version(get_committed_record(), *stage_duration, requester_, arrival_order_));
  DODECA_CO_RETURN_IF_ERROR(decision);
  version_ = std::move(decision->version);
  std::optional<WriteRecord>& upload_tombstone = decision->upload_tombstone;
  if (!decision->is_collected) {
    co_return co_await commit_and_notify(connection_, route, transfer_, get_committed_record(),
                                         std::move(upload_tombstone));
  }
  if (!upload_tombstone) co_return Status{};
  co_return co_await commit_and_notify(connection_, route, transfer_, std::move(*upload_tombstone));
}

}  // namespace dodeca
