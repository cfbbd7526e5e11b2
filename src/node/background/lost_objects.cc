#include "node/background/lost_objects.h"

namespace dodeca {
namespace {

// A version that the other owners have superseded looks lost until its successor has arrived.
constexpr Duration kConfirmationDelay = 10s;
// Bounds the index reads of one report.
constexpr std::size_t kMaxLookupCount = 4 * kMaxReportedLostKeys;

std::optional<WriteRecord> find_incomplete_version(Store& store, ShardId shard,
                                                   const ObjectKey& key) {
  auto write = store.find_highest_version(shard, key);
  if (!write || !*write || (*write)->has_pieces) return std::nullopt;
  return std::move((*write)->record);
}

}  // namespace

std::vector<ObjectKey> list_lost_keys(const ShardTable& table, Store& store, TimePoint now) {
  std::vector<ObjectKey> keys;
  std::size_t lookup_count = 0;
  for (const auto& [group, shard] : table.get_states()) {
    if (shard->role != ShardRole::kOwner) continue;
    for (const auto& [id, skipped] : shard->skipped_writes) {
      if (skipped.state == WriteState::kStaged ||
          now - skipped.first_proof_time < kConfirmationDelay) {
        continue;
      }
      if (keys.size() == kMaxReportedLostKeys || ++lookup_count > kMaxLookupCount) return keys;
      const auto write = store.find_write(shard->id, id);
      if (!write || !*write) continue;
      const auto version = find_incomplete_version(store, shard->id, (*write)->record.key);
      if (version && version->id == id) keys.push_back(version->key);
    }
  }
  return keys;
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
      return state->skipped_writes.contains(version->id) ||
             std::ranges::any_of(version->blobs, [&](const BlobReference& blob) {
               return store.has_discarded_rows(shard, blob.id);
             });
    });
    if (!is_suspect) continue;
    const Result<bool> is_complete = co_await repairer.repair_write_now(shard, std::move(*version));
    if (is_complete && !*is_complete) keys.push_back(key);
  }
  co_return keys;
}

}  // namespace dodeca
