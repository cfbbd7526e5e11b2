#include "object/write/revision.h"

#include "object/consensus/commands/revision.h"
#include "object/read/quorum_read.h"
#include "object/write/ordered_write.h"
#include "record/tag_revision.h"

namespace dodeca {
namespace {

// The cancellation of a write copies its base to another tag, and a re-encoding to other blobs.
bool is_same_object(const WriteRecord& latest, const WriteRecord& base) {
  return latest.version->attributes.etag == base.version->attributes.etag &&
         (latest.blobs == base.blobs ||
          (latest.has_tails() && has_same_content(latest.version->tag, base.version->tag)));
}

}  // namespace

Task<Result<ObjectAttributes>> write_revision(ReadContext& context, PendingWriteFinisher& finisher,
                                              WriteRecord base, RevisionKind kind,
                                              AttributeUpdate update, Requester* requester) {
  for (Status status;;) {
    // A link to the blobs of a superseded version would make the owners decode them again.
    Result<ReadResult> latest = co_await read_latest_version(context, base.key, kEmptyRange);
    if (!has_error_code(latest, ErrorCode::kNotFound)) DODECA_CO_RETURN_IF_ERROR(latest);
    if (!latest || !is_same_object(latest->record, base)) {
      // The revision directly precedes the write that has superseded `base`.
      break;
    }
    if (!status && latest->record.blobs == base.blobs &&
        has_same_content(latest->record.version->tag, base.version->tag)) {
      co_return make_error(ErrorCode::kUnavailable, "cannot revise the object: {}",
                           status.error().message);
    }
    base = std::move(latest->record);
    OrderedWrite write(context, finisher, base.key,
                       std::make_unique<RevisionCommand>(base.version->tag, kind, update),
                       requester);
    status = co_await write.commit_revision(base);
    if (status) co_return write.get_committed_record().version->attributes;
    // The revision directly precedes the one that has replaced all tags.
    if (has_error_code(status, ErrorCode::kAlreadyExists)) break;
    if (!has_error_code(status, ErrorCode::kNotFound) &&
        !has_error_code(status, ErrorCode::kFailedPrecondition)) {
      co_return Failure(status.error());
    }
  }
  const WallTime base_time = base.version->attributes.modification_time;
  if (!update(base.version->attributes)) co_return make_condition_error();
  // The successor may be dated before the present time.
  base.version->attributes.modification_time = base_time;
  co_return std::move(base.version->attributes);
}

}  // namespace dodeca
