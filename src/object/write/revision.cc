#include "object/write/revision.h"

#include "object/consensus/commands/revision.h"
#include "object/read/quorum_read.h"
#include "object/write/ordered_write.h"
#include "record/tag_revision.h"

namespace dodeca {
namespace {

// Each further attempt follows a write that has replaced the content or the blobs of the base.
constexpr int kMaxAttemptCount = 32;

Task<Result<ObjectAttributes>> run_attempts(ReadContext& context, PendingWriteFinisher& finisher,
                                            WriteRecord base, RevisionKind kind,
                                            AttributeUpdate update, ArrivalOrder& order) {
  DODECA_CO_RETURN_IF_ERROR(co_await order.take_ticket(base.key));
  Status status;
  for (int attempt_count = 0; attempt_count < kMaxAttemptCount; ++attempt_count) {
    // A link to the blobs of a superseded version would make the owners decode them again.
    Result<ReadResult> latest =
        co_await order.run_in_queue(read_latest_version(context, base.key, kEmptyRange));
    DODECA_CO_RETURN_IF_ERROR(latest);
    if (!status && latest->record.blobs == base.blobs &&
        has_same_content(latest->record.version->tag, base.version->tag)) {
      break;
    }
    base = std::move(latest->record);
    OrderedWrite write(context, finisher, base.key,
                       std::make_unique<RevisionCommand>(base.version->tag, kind, update),
                       order.get_requester(), &order);
    status = co_await write.commit_revision(base);
    if (status) co_return write.get_committed_record().version->attributes;
    if (!has_error_code(status, ErrorCode::kNotFound) &&
        !has_error_code(status, ErrorCode::kFailedPrecondition)) {
      co_return Failure(status.error());
    }
    DODECA_CO_RETURN_IF_ERROR(co_await order.wait_for_predecessors());
  }
  co_return make_error(ErrorCode::kUnavailable, "cannot revise the object: {}",
                       status.error().message);
}

}  // namespace

Task<Result<ObjectAttributes>> write_revision(ReadContext& context, PendingWriteFinisher& finisher,
                                              WriteRecord base, RevisionKind kind,
                                              AttributeUpdate update, Requester* requester) {
  ArrivalOrder order(context.connection, requester,
                     {.is_ordered = true, .changes_only_tags = kind == RevisionKind::kTags});
  Result<ObjectAttributes> attributes =
      co_await run_attempts(context, finisher, std::move(base), kind, std::move(update), order);
  if (!attributes) order.leave_queue(/*may_take_effect=*/!is_rejection(attributes.error()));
  co_return attributes;
}

}  // namespace dodeca
