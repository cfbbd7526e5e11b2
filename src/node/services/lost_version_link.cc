#include "node/services/lost_version_link.h"

#include "record/index_name.h"
#include "record/version_history.h"

namespace dodeca {
namespace {

// A link repeats the null version or the latest other one. This owner may lack recent removals.
constexpr int kMaxScannedVersionCount = 16;

}  // namespace

Result<bool> repeats_stored_version(Store& store, ShardId shard, const WriteRecord& record) {
  const ObjectKey& key = record.key;
  if (key.kind == KeyKind::kVersion) {
    return store.find_highest_version(shard, key).map([&](const std::optional<StoredWrite>& write) {
      return write && write->record.blobs == record.blobs;
    });
  }
  // Of the writes with blobs, only a link is staged as a deletion.
  const bool is_link =
      record.version ? record.version->extension->is_link : record.is_staged_deletion;
  if (key.kind != KeyKind::kObject || !is_link) return false;
  bool is_found = false;
  int scanned_count = 0;
  const auto visit_version = [&](GroupId /*group*/, const StoredWrite& write) {
    if (write.record.key.name != key.name) return false;
    is_found = write.record.blobs == record.blobs;
    return !is_found && ++scanned_count < kMaxScannedVersionCount;
  };
  DODECA_RETURN_IF_ERROR(store.scan_versions(key.bucket, KeyKind::kVersion,
                                             make_index_name(make_version_key(key, kNullVersionId)),
                                             visit_version));
  return is_found;
}

}  // namespace dodeca
