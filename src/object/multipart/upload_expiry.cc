#include "object/multipart/upload_expiry.h"

#include "cluster/setting_timer.h"
#include "common/log.h"
#include "map/settings.h"
#include "object/list/listing.h"
#include "object/multipart/multipart.h"

namespace dodeca {
namespace {

constexpr Duration kMaxSweepInterval = 1h;

Task<Status> abort_if_abandoned(ObjectClient& client, ObjectKey upload_key, Epoch cutoff_epoch) {
  const Result<std::vector<PartVersion>> parts = co_await client.list_parts(upload_key, {});
  DODECA_CO_RETURN_IF_ERROR(parts);
  for (const PartVersion& part : *parts) {
    if (part.tag.epoch >= cutoff_epoch) co_return Status{};
  }
  const Status status = co_await abort_upload(client, upload_key);
  if (status) {
    log_info("aborted an abandoned upload: bucket_id={} key={:?} part_count={}",
             to_integer(upload_key.bucket), upload_key.name, parts->size());
  }
  co_return has_error_code(status, ErrorCode::kNotFound) ? Status{} : status;
}

Task<Status> sweep_bucket(ClusterConnection& connection, ObjectClient& client, BucketId bucket,
                          Epoch cutoff_epoch) {
  Status last_failure;
  for (ListQuery query{
           .bucket = bucket, .kind = KeyKind::kUpload, .includes_completed_uploads = true};
       ;) {
    const Result<ListPage> page = co_await list_objects(connection, client, query);
    DODECA_CO_RETURN_IF_ERROR(page);
    for (const ListEntry& entry : page->entries) {
      const ObjectKey key = parse_index_name(bucket, KeyKind::kUpload, entry.name);
      if (key.upload_id.begin_epoch >= cutoff_epoch) continue;
      const Status status = co_await abort_if_abandoned(client, key, cutoff_epoch);
      if (!status) last_failure = status;
    }
    if (!page->is_truncated) co_return last_failure;
    query.start_after = page->entries.back().name;
  }
}

// Waits for a random interval, which follows changes of the setting.
Task<> wait_for_next_sweep(ClusterConnection& connection) {
  const std::int64_t percentage = 50 + connection.get_runtime().generate_random() % 51;
  return sleep_for_setting(connection, [percentage](const Settings& settings) {
    return std::min(settings.abandoned_upload_timeout / 4, kMaxSweepInterval) * percentage / 100;
  });
}

// Returns the highest epoch that is known to be abandoned_upload_timeout old, or 0.
Epoch find_cutoff_epoch(const MapHeader& header) {
  const Duration timeout = parse_settings(header).abandoned_upload_timeout;
  Epoch cutoff_epoch = 0;
  for (const auto& [epoch, age] : header.epoch_ages) {
    if (age >= timeout) cutoff_epoch = epoch;
  }
  return cutoff_epoch;
}

// Aborts each upload that was created, and got its latest part, before `cutoff_epoch`. It continues
// after an error, and returns the last one.
Task<Status> abort_abandoned_uploads(ClusterConnection& connection, ObjectClient& client,
                                     Epoch cutoff_epoch) {
  std::vector<BucketId> buckets;
  for (const auto& [name, bucket] : connection.get_map()->buckets) buckets.push_back(bucket.id);
  Status last_failure;
  for (const BucketId bucket : buckets) {
    const Status status = co_await sweep_bucket(connection, client, bucket, cutoff_epoch);
    if (!status) last_failure = status;
  }
  co_return last_failure;
}

}  // namespace

Task<> run_upload_expiry(ClusterConnection& connection, ObjectClient& client) {
  // No further upload becomes abandoned until the cutoff advances.
  for (Epoch swept_epoch = 0;;) {
    co_await wait_for_next_sweep(connection);
    const Epoch cutoff_epoch = find_cutoff_epoch(connection.get_map()->header);
    if (cutoff_epoch <= swept_epoch) continue;
    if (const Status status = co_await abort_abandoned_uploads(connection, client, cutoff_epoch)) {
      swept_epoch = cutoff_epoch;
    } else {
      log_warning("the expiry of uploads failed: {}", status.error().message);
    }
  }
}

}  // namespace dodeca
