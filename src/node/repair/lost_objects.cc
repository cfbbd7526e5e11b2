#include "node/repair/lost_objects.h"

namespace dodeca {
namespace {

std::optional<WriteRecord> find_incomplete_version(Store& store, ShardId shard,
                                                   const ObjectKey& key) {
  auto write = store.find_highest_version(shard, key);
  if (!write || !*write || (*write)->has_pieces) return std::nullopt;
  return std::move((*write)->record);
}

}  // namespace

void report_lost_objects(const ShardTable& table, HeartbeatRequest& request) {
  for (const auto& [group, shard] : table.get_states()) {
    if (shard->skipped_writes.has_void_proofs()) request.groups_with_void_proofs.insert(group);
    if (shard->skipped_writes.get_lost_count() == 0) continue;
    request.lost_count_by_group[group] = shard->skipped_writes.get_lost_count();
    for (const auto& [id, key] : shard->skipped_writes.get_lost_keys()) {
      if (request.lost_keys.size() < kMaxReportedLostKeys) request.lost_keys.push_back(key);
    }
  }
}

Task<std::vector<ObjectKey>> select_lost_keys(ShardTable& table, Store& store,
                                              PieceRepairer& repairer, ShardId shard,
                                              const std::vector<ObjectKey>& damaged_keys) {
  std::vector<ObjectKey> keys;
  for (const ObjectKey& key : damaged_keys) {
    std::optional<WriteRecord> version;
    const bool is_suspect = co_await store.run_lookups([&] {
      version = find_incomplete_version(store, shard, key);
      const ShardState* state = table.find_state(shard.group);
      if (!version || state == nullptr) return false;
      // Any other missing piece belongs to a catch-up or a refill, which has a budget.
      return state->skipped_writes.contains_write(version->id) ||
             std::ranges::any_of(version->blobs, [&](const BlobReference& blob) {
               return store.has_discarded_rows(shard, blob.id);
             });
    });
    if (!is_suspect) continue;
    const Result<bool> is_complete = co_await repairer.repair_write_now(shard, std::move(*version));
    if (!is_complete.value_or(true) || has_error_code(is_complete, ErrorCode::kNotFound)) {
      keys.push_back(key);
    }
  }
  co_return keys;
}

}  // namespace dodeca
