#pragma once

#include "record/format_conversion.h"
#include "record/index_name.h"
#include "record/register_key.h"
#include "support/random.h"

namespace dodeca {

// Draws records in which each field has its usual value or an arbitrary one.
class RecordGenerator {
 public:
  explicit RecordGenerator(Random& random) : random_(random) {}

  WriteRecord draw_record() {
    WriteRecord record{draw_id(), draw_number(), draw_key()};
    record.blobs.resize(is_unusual() ? random_.draw_below(4) : 1);
    for (BlobReference& blob : record.blobs) {
      blob = {is_unusual() ? draw_id() : record.id, draw_number()};
      if (is_unusual()) blob.layout = BlobLayout(random_.draw_below(3));
      if (is_unusual())
        blob.manifest = TailManifest{{{PlacementHash(random_.draw_bits()), draw_number()}}};
    }
    record.is_saved = is_unusual();
    record.is_staged_deletion = is_unusual();
    if (is_unusual()) record.origin = draw_id();
    if (is_unusual()) {
      if (is_unusual()) record.ticket = draw_version_id();
      return record;
    }
    record.version = draw_version(record.id);
    record.version->kind =
        is_unusual() ? WriteKind(1 + random_.draw_below(6)) : infer_write_kind(record);
    return record;
  }

 private:
  bool is_unusual() { return random_.draw_bool(0.3); }
  std::uint64_t draw_number() { return random_.draw_bits() >> random_.draw_below(64); }
  WriteId draw_id() { return {draw_number(), draw_number()}; }
  WallTime draw_time() { return WallTime(Duration(random_.draw_bits())); }
  VersionId draw_version_id() { return {draw_number(), draw_number(), draw_id()}; }

  ObjectKey draw_key() {
    ObjectKey key{BucketId{draw_number()}, random_.draw_bytes(random_.draw_below(300))};
    ObjectKey upload_key = make_upload_key(key, {draw_id(), draw_number() | 1});
    if (is_unusual()) return upload_key;
    if (is_unusual()) return make_part_key(upload_key, 1 + random_.draw_below(kMaxPartNumber));
    if (is_unusual()) return make_register_key(key, Register(random_.draw_below(2)));
    if (!is_unusual()) return key;
    key.kind = KeyKind::kVersion;
    key.version_id = draw_version_id();
    return is_unusual() ? make_register_key(key, Register(random_.draw_below(2))) : key;
  }

  Version draw_version(const WriteId& id) {
    Version version{{draw_number(), draw_number(), is_unusual() ? draw_id() : id}, is_unusual()};
    while (is_unusual()) version.tag.revisions.push_back({draw_number(), draw_id()});
    ObjectAttributes& attributes = version.attributes;
    attributes.etag = "0123456789abcdef0123456789abcdef";
    if (is_unusual()) attributes.etag.resize(random_.draw_below(32));
    if (is_unusual()) attributes.etag.insert(random_.draw_below(attributes.etag.size() + 1), "-A");
    attributes.modification_time = draw_time();
    if (is_unusual()) attributes.metadata = {{"content-type", random_.draw_bytes(5)}};
    if (is_unusual()) attributes.upload_id = {draw_id(), draw_number()};
    if (is_unusual()) attributes.superseded_date = draw_time();
    if (is_unusual())
      attributes.lock =
          ObjectLock{{RetentionMode(random_.draw_below(3)), draw_time()}, is_unusual()};
    if (is_unusual()) version.extension = draw_extension();
    return version;
  }

  VersionExtension draw_extension() {
    return {is_unusual() ? std::optional(draw_version_id()) : std::nullopt,
            is_unusual(),
            is_unusual(),
            is_unusual(),
            {EncryptionMode(random_.draw_below(3)), draw_number(), random_.draw_bytes(40),
             random_.draw_bytes(16)},
            ReplicationState(random_.draw_below(5))};
  }

  Random& random_;
};

}  // namespace dodeca
