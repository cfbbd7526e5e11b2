#include "client/bucket_deletion.h"

#include "client/listing.h"

namespace dodeca {
namespace {

// Longer than a leader election.
constexpr Duration kStepTimeout = 5s;

// Returns the epoch of the bucket's mark, once the connection has the map that results.
Task<Result<Epoch>> run_step(ClusterConnection& connection, DeleteBucketRequest request) {
  const TimePoint deadline = connection.get_runtime().get_time() + kStepTimeout;
  const Result<DeleteBucketResponse> response = co_await connection.call_leader(request, deadline);
  DODECA_CO_RETURN_IF_ERROR(response);
  DODECA_CO_RETURN_IF_ERROR(co_await connection.fetch_epoch(response->epoch, deadline));
  co_return response->mark_epoch;
}

Task<Status> check_empty(ClusterConnection& connection, ObjectClient& client, BucketId bucket) {
  const Result<ListPage> page =
      co_await list_objects(connection, client, {.bucket = bucket, .max_entry_count = 1});
  DODECA_CO_RETURN_IF_ERROR(page);
  if (page->entries.empty()) co_return Status{};
  co_return make_error(ErrorCode::kFailedPrecondition, "bucket_id={} has objects",
                       to_integer(bucket));
}

}  // namespace

Task<Status> delete_bucket(ClusterConnection& connection, ObjectClient& client, BucketId bucket) {
  // A bucket that is in use is refused without a mark, which would suspend its writes.
  DODECA_CO_RETURN_IF_ERROR(co_await check_empty(connection, client, bucket));
  const Result<Epoch> mark_epoch = co_await run_step(connection, {bucket});
  DODECA_CO_RETURN_IF_ERROR(mark_epoch);
  if (*mark_epoch == 0) co_return Status{};
  if (const Status status = co_await check_empty(connection, client, bucket); !status) {
    // If this fails, the leader removes the mark after a timeout.
    std::ignore = co_await run_step(connection, {bucket, BucketDeletionStep::kUnmark, *mark_epoch});
    co_return status;
  }
  DODECA_CO_RETURN_IF_ERROR(
      co_await run_step(connection, {bucket, BucketDeletionStep::kDelete, *mark_epoch}));
  co_return Status{};
}

}  // namespace dodeca
