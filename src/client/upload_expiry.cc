#include "client/upload_expiry.h"

#include "client/listing.h"
#include "client/multipart.h"
#include "common/log.h"
#include "map/settings.h"

namespace dodeca {
namespace {

constexpr Duration kMaxSweepInterval = 1h;

Task<Status> abort_if_abandoned(ObjectClient& client, ObjectKey upload_key, WallTime cutoff_time) {
  const Result<std::vector<PartVersion>> parts = co_await client.list_parts(upload_key, {});
  DODECA_CO_RETURN_IF_ERROR(parts);
  for (const PartVersion& part : *parts) {
    if (part.attributes.modification_time >= cutoff_time) co_return Status{};
  }
  const Status status = co_await abort_upload(client, upload_key);
  if (status) {
    log_info("aborted an abandoned upload: bucket_id={} key={:?} part_count={}",
             to_integer(upload_key.bucket), upload_key.name, parts->size());
  }
  co_return has_error_code(status, ErrorCode::kNotFound) ? Status{} : status;
}

Task<Status> sweep_bucket(ClusterConnection& connection, ObjectClient& client, BucketId bucket,
                          WallTime cutoff_time) {
  Status last_failure;
  for (ListQuery query{.bucket = bucket, .kind = KeyKind::kUpload};;) {
    const Result<ListPage> page = co_await list_objects(connection, client, query);
    DODECA_CO_RETURN_IF_ERROR(page);
    for (const ListEntry& entry : page->entries) {
      if (entry.modification_time >= cutoff_time) continue;
      const Status status = co_await abort_if_abandoned(
          client, parse_index_name(bucket, KeyKind::kUpload, entry.name), cutoff_time);
      if (!status) last_failure = status;
    }
    if (!page->is_truncated) co_return last_failure;
    query.start_after = page->entries.back().name;
  }
}

// Returns the timeout at the end of a random interval, which follows changes of the setting.
Task<Duration> wait_for_next_sweep(ClusterConnection& connection) {
  Runtime& runtime = connection.get_runtime();
  const TimePoint start_time = runtime.get_time();
  const std::int64_t percentage = 50 + runtime.draw_random() % 51;
  while (true) {
    const Duration timeout = parse_settings(connection.get_map()->header).abandoned_upload_timeout;
    const TimePoint end_time =
        start_time + std::min(timeout / 4, kMaxSweepInterval) * percentage / 100;
    if (runtime.get_time() >= end_time) co_return timeout;
    const Epoch next_epoch = connection.get_map()->epoch + 1;
    co_await connection.get_map_history().wait_for_epoch(next_epoch, end_time);
  }
}

}  // namespace

Task<Status> abort_abandoned_uploads(ClusterConnection& connection, ObjectClient& client,
                                     WallTime cutoff_time) {
  std::vector<BucketId> buckets;
  for (const auto& [name, bucket] : connection.get_map()->buckets) buckets.push_back(bucket.id);
  Status last_failure;
  for (const BucketId bucket : buckets) {
    const Status status = co_await sweep_bucket(connection, client, bucket, cutoff_time);
    if (!status) last_failure = status;
  }
  co_return last_failure;
}

Task<> run_upload_expiry(ClusterConnection& connection, ObjectClient& client) {
  Runtime& runtime = connection.get_runtime();
  const TimePoint start_time = runtime.get_time();
  const WallTime start_wall_time = runtime.get_wall_time();
  while (true) {
    const Duration timeout = co_await wait_for_next_sweep(connection);
    // A forward jump of the wall clock must not abort the running uploads.
    const WallTime now =
        std::min(runtime.get_wall_time(), start_wall_time + (runtime.get_time() - start_time));
    const Status status = co_await abort_abandoned_uploads(connection, client, now - timeout);
    if (!status) log_warning("the expiry of uploads failed: {}", status.error().message);
  }
}

}  // namespace dodeca
