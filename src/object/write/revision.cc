#include "object/write/revision.h"

#include "cluster/backoff.h"
#include "object/read/quorum_read.h"
#include "object/write/quorum_write.h"

namespace dodeca {

Task<Status> write_revision(ReadContext& context, WriteRecord base, RevisionKind kind,
                            ObjectAttributes attributes) {
  Runtime& runtime = context.connection.get_runtime();
  QuorumWrite write(context.connection, base.key);
  const Status status = co_await write.commit_revision(base, kind, std::move(attributes));
  if (!has_error_code(status, ErrorCode::kFailedPrecondition)) co_return status;

  // Once a read returns another write, that write has replaced the revision too, whether or not the
  // revision was committed.
  const TimePoint deadline = runtime.get_time() + kRetryTimeout;
  for (Backoff backoff(2ms, 200ms); runtime.get_time() < deadline;) {
    const Result<ReadResult> latest = co_await read_latest_version(context, base.key, kEmptyRange);
    if (has_error_code(latest, ErrorCode::kNotFound)) co_return {};
    DODECA_CO_RETURN_IF_ERROR(latest);
    // Conditional creations under different horizons have the same write_id in their tags.
    const Tag& tag = latest->record.version->tag;
    if (tag.write_id != base.version->tag.write_id || tag.epoch != base.version->tag.epoch)
      co_return {};
    co_await runtime.sleep_for(backoff.take_delay());
  }
  co_return make_error(ErrorCode::kUnavailable, "cannot revise the object: {}",
                       status.error().message);
}

}  // namespace dodeca
