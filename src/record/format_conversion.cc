#include "record/format_conversion.h"

#include "record/tag_revision.h"
#include "record/version_date.h"

namespace dodeca {
namespace {

// In every format, the key of a register is encoded as that of an upload that cannot exist.
UploadId get_register_upload_id(KeyKind kind) {
  return {{0, std::uint64_t{to_integer(kind)} - to_integer(KeyKind::kPromise) + 1}, 0};
}

}  // namespace

ObjectKey ObjectKey::pack_fields() const {
  return {bucket, name, KeyKind::kUpload, get_register_upload_id(kind), 0, version_id};
}

void ObjectKey::unpack_fields() {
  if (kind != KeyKind::kUpload) return;
  for (const KeyKind register_kind : {KeyKind::kPromise, KeyKind::kAcceptance, KeyKind::kRebase}) {
    if (upload_id != get_register_upload_id(register_kind)) continue;
    kind = register_kind;
    upload_id = {};
  }
}

void WriteRecord::unpack_fields() {
  key.unpack_fields();
  if (version && version->kind == WriteKind::kUnconditional)
    version->kind = infer_write_kind(*this);
}

WriteKind infer_write_kind(const WriteRecord& record) {
  const Version& version = *record.version;
  const Tag& tag = version.tag;
  if (tag.revisions.empty()) return WriteKind::kUnconditional;
  const std::uint64_t counter = tag.revisions.back().counter;
  const bool is_revision = record.id == embed_origin(record.id, tag.write_id);
  if (tag.revisions.size() < kRevisionKindCount) {
    if (counter == 0 && has_same_content(tag, {})) return WriteKind::kWithdrawal;
    return is_revision ? WriteKind::kMetadataRevision : WriteKind::kConditional;
  }
  if (version.is_tombstone && counter == record.begin_epoch) return WriteKind::kGuard;
  return is_revision ? WriteKind::kTagRevision : WriteKind::kCopy;
}

WriteId embed_origin(WriteId id, const WriteId& origin) {
  constexpr std::uint64_t kOriginMask = 0xffff'ffff;
  // With it, the result differs from `origin` and from the ids that directly follow that.
  constexpr std::uint64_t kInvertedBits = 0xa5a5'a5a5;
  id.random = (id.random & ~kOriginMask) | ((origin.random ^ kInvertedBits) & kOriginMask);
  return id;
}

void reduce_to_format_3(WriteRecord& record) {
  // A new disk can get such a record just before its format is raised, and no merge restores it.
  if (record.key.kind == KeyKind::kVersion || !record.ticket.is_default() ||
      (record.version && record.version->kind == WriteKind::kRebase))
    return;
  record.origin = {};
  if (!record.version) return;
  record.version->kind = infer_write_kind(record);
  pack_superseded_date(record.version->attributes);
}

}  // namespace dodeca
