#include "record/record_validation.h"

#include "codec/layout.h"
#include "record/index_name.h"
#include "record/tail_key.h"

namespace dodeca {
namespace {

bool is_valid_head(const WriteRecord& record) {
  const std::vector<TailReference>& tails = record.blobs.front().manifest->tails;
  return record.blobs.size() == 1 && record.key.bucket != kTailBucket && !tails.empty() &&
         tails.size() <= kMaxTailCount && std::ranges::all_of(tails, [](const TailReference& tail) {
           return tail.size > 0 && tail.size <= kMaxPartNumber * kMaxBlobSize;
         });
}

const char* find_unsupported_field(const WriteRecord& record) {
  for (const BlobReference& blob : record.blobs) {
    if (!is_known_layout(blob.layout)) return "blob.layout";
    if (!blob.manifest.is_default() && !is_valid_head(record)) return "blob.manifest";
  }
  if (!record.version) return nullptr;
  if (record.version->kind > WriteKind::kRebase) return "version.kind";
  const VersionExtension& extension = *record.version->extension;
  if (extension.encryption != Encryption()) return "version.extension.encryption";
  if (extension.replication_state != ReplicationState::kNone)
    return "version.extension.replication_state";
  return extension.history_id == VersionId() ? "version.extension.history_id" : nullptr;
}

}  // namespace

Status check_record_support(const WriteRecord& record) {
  const char* field = find_unsupported_field(record);
  if (field == nullptr) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "this release does not support the {} of write_id={:x}-{:x}", field,
                    record.id.timestamp_us, record.id.random);
}

Status validate_record(const WriteRecord& record) {
  DODECA_RETURN_IF_ERROR(validate_key(record.key));
  if (record.version ? record.version->tag.get_record_id() != record.id ||
                           record.version->tag.revisions.size() > kRevisionKindCount
                     : record.is_saved) {
    return make_error(ErrorCode::kInvalidArgument, "the version does not match the write");
  }
  for (const BlobReference& blob : record.blobs) {
    if (blob.size == 0 || blob.size > kMaxBlobSize) {
      return make_error(ErrorCode::kInvalidArgument, "blob size={} must be in [1, {}]", blob.size,
                        kMaxBlobSize);
    }
  }
  return check_record_support(record);
}

}  // namespace dodeca
