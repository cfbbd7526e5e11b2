#include "node/services/multipart_service.h"

#include "record/index_name.h"

namespace dodeca {
namespace {

// No blob is started after this time.
constexpr Duration kRepairSliceDuration = 2s;
constexpr int kConcurrentBlobCount = 4;

struct LinkRepair {
  Task<> repair_next_blobs() {
    while (next_index < record.blobs.size() && runtime.get_time() < end_time && !has_lost_blob &&
           !has_failed) {
      const BlobReference blob = record.blobs[next_index++];
      const Result<std::vector<RowIndex>> rows =
          co_await store.run_lookups([&] { return store.find_missing_rows(shard, blob); });
      if (rows && rows->empty()) continue;
      const Result<bool> is_complete = co_await repairer.repair_write_now(
          shard, {.id = record.id, .blobs = {blob}, .version = record.version});
      has_failed |= !is_complete;
      has_lost_blob |= is_complete == false;
      has_progressed |= is_complete == true;
    }
  }

  Runtime& runtime;
  Store& store;
  PieceRepairer& repairer;
  ShardId shard;
  WriteRecord record;
  TimePoint end_time;
  std::size_t next_index = 0;
  bool has_failed = false;
  bool has_lost_blob = false;
  bool has_progressed = false;
};

}  // namespace

Result<std::vector<PartVersion>> list_local_parts(Store& store, const ListPartsRequest& request) {
  const auto [first, last] = request.range;
  if (first > last || last - first >= kMaxPartRangeSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the part range first={} last={} must have 1 to {} numbers", first, last,
                      kMaxPartRangeSize);
  }
  const ObjectKey& upload = request.upload_key;
  std::vector<PartVersion> parts;
  DODECA_RETURN_IF_ERROR(store.scan_versions(
      upload.bucket, KeyKind::kPart, make_index_name(make_part_key(upload, first)),
      [&](GroupId /*group*/, const StoredWrite& write) {
        const ObjectKey& key = write.record.key;
        if (key.upload_id != upload.upload_id || key.part_number > request.range.last) return false;
        if (key.name == upload.name) parts.push_back(make_part_version(write.record));
        return true;
      }));
  return parts;
}

Task<std::optional<RepairOutcome>> repair_linked_blobs(Runtime& runtime, Store& store,
                                                       PieceRepairer& repairer, ShardId shard,
                                                       WriteRecord record) {
  LinkRepair repair{runtime,           store,
                    repairer,          shard,
                    std::move(record), runtime.get_time() + kRepairSliceDuration};
  TaskScope scope;
  for (int index = 0; index < kConcurrentBlobCount; ++index)
    scope.spawn(repair.repair_next_blobs());
  co_await scope.join_all();
  const auto write = co_await store.fetch_write(shard, repair.record.id);
  // The write is absent if a saved version has superseded it, which the next request reports.
  if (!write || !*write) co_return RepairOutcome::kNoProgress;
  if ((*write)->has_pieces) co_return std::nullopt;
  if (repair.has_lost_blob) co_return RepairOutcome::kBlobLost;
  co_return repair.has_progressed ? RepairOutcome::kProgress : RepairOutcome::kNoProgress;
}

}  // namespace dodeca
