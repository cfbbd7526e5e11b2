#pragma once

// The versions of an object in S3's sense. Each is a key of its own, of KeyKind::kVersion. The null
// version is stored under the object's key, so a bucket without versioning has no other.

#include "common/write_record.h"

namespace dodeca {

// Names a version, and orders it among those of its object. The default is the null version.
struct VersionId {
  Epoch epoch = 0;  // See BucketVersioning::epoch.
  std::uint64_t counter = 0;
  std::uint64_t fraction = 0;

  bool is_null() const { return *this == VersionId(); }
  auto operator<=>(const VersionId&) const = default;
};

// No version has this id.
inline constexpr VersionId kMaxVersionId{UINT64_MAX, UINT64_MAX, UINT64_MAX};

// For the null version, the result addresses it in an ObjectClient, and is never sent or stored.
inline ObjectKey make_version_key(const ObjectKey& key, const VersionId& id) {
  return {key.bucket, key.name, KeyKind::kVersion, {{id.counter, id.fraction}, id.epoch}};
}

// Returns the key under which the owners store the version.
inline ObjectKey make_stored_version_key(const ObjectKey& key, const VersionId& id) {
  return id.is_null() ? ObjectKey{key.bucket, key.name} : make_version_key(key, id);
}

// Returns the null id unless `key` is of KeyKind::kVersion.
inline VersionId get_version_id(const ObjectKey& key) {
  if (key.kind != KeyKind::kVersion) return {};
  const auto& [write_id, epoch] = key.upload_id;
  return {epoch, write_id.timestamp_us, write_id.random};
}

// The version with the highest rank is the latest. No epoch has writes of both the null version and
// others, so the epoch of its tag ranks the null version.
inline VersionId get_version_rank(const VersionId& id, Epoch tag_epoch) {
  return id.is_null() ? VersionId{tag_epoch, 0, 1} : id;
}

constexpr bool is_object_or_version(KeyKind kind) {
  return kind == KeyKind::kObject || kind == KeyKind::kVersion;
}

// A delete marker is a version without blobs that has this ETag, by which listings know it. A
// tombstone, in contrast, removes a version.
inline constexpr std::string_view kDeleteMarkerEtag = "-";

inline bool is_delete_marker(const WriteRecord& record) {
  return record.version && record.version->attributes.etag == kDeleteMarkerEtag;
}

}  // namespace dodeca
