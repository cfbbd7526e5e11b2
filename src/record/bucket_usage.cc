#include "record/bucket_usage.h"

#include "record/tail_key.h"
#include "record/version_history.h"

namespace dodeca {

// A link repeats a version, and the size of an object includes its tails.
BucketUsage get_record_usage(const WriteRecord& record) {
  if (!record.version || is_deleted(*record.version) || record.version->extension->is_link ||
      record.key.bucket == kTailBucket) {
    return {};
  }
  const KeyKind kind = record.key.kind;
  if (kind == KeyKind::kPart) return {0, record.get_object_size()};
  if (kind == KeyKind::kObject || kind == KeyKind::kVersion) return {1, record.get_object_size()};
  return {};
}

}  // namespace dodeca
