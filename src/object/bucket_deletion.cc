#include "object/bucket_deletion.h"

#include "object/bucket_change.h"
#include "object/list/listing.h"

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

Task<Status> check_empty(ClusterConnection& connection, BucketId bucket) {
  const auto client = ObjectClient::create(connection, {DeletionMarkPolicy::kIgnore});
  for (const KeyKind kind : {KeyKind::kObject, KeyKind::kVersion}) {
    if (kind == KeyKind::kVersion && connection.get_map()->find_versioning(bucket) == nullptr)
      break;
    const Result<ListPage> page =
        co_await list_objects(connection, *client,
                              {.bucket = bucket,
                               .max_entry_count = 1,
                               .kind = kind,
                               .mark_policy = DeletionMarkPolicy::kIgnore});
    DODECA_CO_RETURN_IF_ERROR(page);
    if (page->entries.empty()) continue;
    co_return make_error(ErrorCode::kFailedPrecondition, "bucket_id={} has objects or versions",
                         to_integer(bucket));
  }
  co_return Status{};
}

}  // namespace

bool is_bucket_marked_or_deleted(const ClusterMap& map, BucketId bucket) {
  return map.header.deleting_buckets.contains(bucket) || map.deleted_buckets.contains(bucket);
}

Task<Status> wait_for_deletion_outcome(ClusterConnection& connection, BucketId bucket) {
  const TimePoint deadline = connection.get_runtime().get_time() + kStepTimeout;
  while (connection.get_map()->header.deleting_buckets.contains(bucket)) {
    const Epoch next_epoch = connection.get_map()->epoch + 1;
    if (co_await connection.get_map_history().wait_for_epoch(next_epoch, deadline)) continue;
    co_return make_error(ErrorCode::kUnavailable, "bucket_id={} is being deleted",
                         to_integer(bucket));
  }
  if (!connection.get_map()->deleted_buckets.contains(bucket)) co_return Status{};
  co_return make_error(ErrorCode::kNotFound, "bucket_id={} is deleted", to_integer(bucket));
}

Task<Status> delete_bucket(ClusterConnection& connection, BucketId bucket, ChangeOrigin origin,
                           Requester* requester) {
  // A bucket that is in use is refused without a mark, which would suspend its writes.
  DODECA_CO_RETURN_IF_ERROR(co_await check_empty(connection, bucket));
  const Result<Epoch> mark_epoch = co_await run_step(connection, {bucket});
  DODECA_CO_RETURN_IF_ERROR(mark_epoch);
  if (*mark_epoch == 0) co_return Status{};
  Status status = co_await check_empty(connection, bucket);
  if (status) status = co_await check_cancellation(requester);
  if (status) {
    const DeleteBucketRequest request{bucket, BucketDeletionStep::kDelete, *mark_epoch,
                                      std::move(origin)};
    const Result<Epoch> epoch = co_await change_bucket(connection, request, requester);
    if (epoch) {
      co_return co_await connection.fetch_epoch(*epoch,
                                                connection.get_runtime().get_time() + kStepTimeout);
    }
    status = Failure(epoch.error());
    if (status.error().code != ErrorCode::kSuperseded) co_return status;
  }
  // If this fails, the leader removes the mark after a timeout.
  std::ignore = co_await run_step(connection, {bucket, BucketDeletionStep::kUnmark, *mark_epoch});
  co_return status;
}

}  // namespace dodeca
