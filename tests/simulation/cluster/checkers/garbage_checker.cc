#include "simulation/cluster/checkers/garbage_checker.h"

#include "map/settings.h"
#include "record/null_removal.h"
#include "record/version_history.h"
#include "simulation/cluster/checkers/tail_checker.h"

namespace dodeca {
namespace {

// Returns whether `record` is the highest version of its own key or of its kVersion key.
bool is_highest_version(Store& store, ShardId shard, const WriteRecord& record) {
  const auto has_record = [&](const ObjectKey& key) {
    const auto write = store.find_highest_version(shard, key).value_or(std::nullopt);
    return write && write->record.id == record.id;
  };
  const std::optional<ObjectKey> version_key = find_version_key(record);
  return has_record(record.key) || (version_key && has_record(*version_key));
}

// Returns whether `record` removes a version that the head still shows, because its writer failed,
// or would supersede the next conditional write of the head.
bool is_unfinished_removal(Store& store, ShardId shard, const WriteRecord& record) {
  const auto head =
      store.find_highest_version(shard, make_head_key(record.key)).value_or(std::nullopt);
  return head && (find_version_key(head->record) == record.key ||
                  (record.key.version_id == kNullVersionId &&
                   precedes_null_removal(head->record.version->tag, record.version->tag)));
}

Status check_shard(Store& store, ShardId shard) {
  constexpr ErrorCode kLeak = ErrorCode::kUnavailable;
  std::map<BlobId, std::uint64_t> piece_sizes;
  for (const WriteRecord& record : list_records(store, shard)) {
    if (!record.version ||
        (record.version->is_tombstone && !is_unfinished_removal(store, shard, record)) ||
        !is_highest_version(store, shard, record)) {
      return make_error(kLeak, "key={} has a dead record with state={} begin_epoch={}",
                        record.key.name, to_integer(record.get_state()), record.begin_epoch);
    }
    for (const BlobReference& blob : record.blobs) piece_sizes[blob.id] = get_piece_size(blob.size);
  }
  std::uint64_t live_bytes = 0;
  for (const auto& [id, size] : piece_sizes) live_bytes += size;
  const ShardStatus* status = store.find_shard(shard.group);
  if (status == nullptr) return {};
  if (status->piece_bytes > live_bytes) {
    return make_error(kLeak, "piece_bytes={} exceeds live_bytes={}", status->piece_bytes,
                      live_bytes);
  }
  if (status->garbage_records.count > 0 || status->unlinked_blobs.count > 0) {
    return make_error(kLeak, "garbage_record_count={} unlinked_blob_count={} must be 0",
                      status->garbage_records.count, status->unlinked_blobs.count);
  }
  return {};
}

}  // namespace

Status check_no_garbage(SimulatedCluster& cluster) {
  for (const ShardId shard : list_map_shards(cluster.get_map())) {
    const Machine& owner = cluster.get_node(cluster.get_map().get_slot(shard).owner);
    if (owner.node == nullptr) continue;
    if (const Status status = check_shard(owner.node->get_store(), shard); !status) {
      return make_error(status.error().code, "group={} on node={}: {}", to_integer(shard.group),
                        owner.name, status.error().message);
    }
  }
  return check_no_orphaned_tails(cluster);
}

bool has_short_write_horizon(const ClusterMap& map) {
  return parse_settings(map.header).max_write_duration < 1min;
}

std::vector<WriteRecord> list_records(Store& store, ShardId shard) {
  std::vector<WriteRecord> records;
  for (const WriteSummary& summary :
       store.list_writes(shard, {}, SIZE_MAX).value_or(std::vector<WriteSummary>())) {
    if (auto write = store.find_write(shard, summary.id).value_or(std::nullopt)) {
      records.push_back(std::move(write->record));
    }
  }
  return records;
}

}  // namespace dodeca
