#pragma once

// How the records of a versioned name form its history; see docs/protocol/versioning.md.
//
// The highest record of the kObject key is the **head**, and each version has a kVersion key. The
// write of a version is one record of the kObject key, which owners also enter under the kVersion
// key. Its revisions and its removal are records of that key alone, and a link is only a head.

#include "record/write_record.h"

namespace dodeca {

inline ObjectKey make_version_key(const ObjectKey& key, const VersionId& id) {
  return {key.bucket, key.name, KeyKind::kVersion, {}, 0, id};
}

inline ObjectKey make_head_key(const ObjectKey& key) { return {key.bucket, key.name}; }

inline bool is_object_or_version(const ObjectKey& key) {
  return key.kind == KeyKind::kObject || key.kind == KeyKind::kVersion;
}

// Returns whether `version` was written while its bucket had no versioning. It is a null version.
inline bool is_unversioned(const Version& version) {
  return !version.extension->history_id && !version.extension->is_link;
}

// Returns whether reads of the head find no object.
inline bool is_deleted(const Version& version) {
  return version.is_tombstone || version.extension->is_delete_marker;
}

// Returns the position in the history of the version that has `tag` and `extension`.
inline VersionId get_history_id(const Tag& tag, const VersionExtension& extension) {
  return extension.history_id.value_or(VersionId{tag.epoch, tag.counter, tag.write_id});
}
inline VersionId get_history_id(const Version& version) {
  return get_history_id(version.tag, *version.extension);
}

// `head` may be null.
inline std::optional<VersionId> find_history_id(const Version* head) {
  return head != nullptr && !head->is_tombstone ? std::optional(get_history_id(*head))
                                                : std::nullopt;
}

// Returns the id that clients see, and that its kVersion key has.
inline VersionId get_version_id(const VersionExtension& extension) {
  return extension.is_null_version ? kNullVersionId : extension.history_id.value_or(kNullVersionId);
}

// Returns the extension for a record that repeats `version` under another tag.
inline VersionExtension make_explicit_extension(const Version& version) {
  VersionExtension extension = *version.extension;
  extension.is_null_version |= !extension.history_id;
  extension.history_id = get_history_id(version);
  return extension;
}

// Returns the kVersion key that `record` has besides its own, once its name has a history.
inline std::optional<ObjectKey> find_version_key(const WriteRecord& record) {
  if (record.key.kind != KeyKind::kObject || !record.version ||
      record.version->extension->is_link || record.version->kind == WriteKind::kWithdrawal) {
    return std::nullopt;
  }
  return make_version_key(record.key, get_version_id(*record.version->extension));
}

// Returns the kVersion key that must have `write` before the higher `head` covers it. A head covers
// a write without such a key by itself. So it does one from before the versioning, unless that is a
// completion, whose parts would be lost although the head has replaced no version.
inline std::optional<ObjectKey> find_required_version_key(const WriteRecord& write,
                                                          const Version& head) {
  const Version& version = *write.version;
  if (head.tag <= version.tag ||
      (is_unversioned(version) && (!version.attributes.upload_id || is_unversioned(head)))) {
    return std::nullopt;
  }
  return find_version_key(write);
}

// Returns the key by which a report names `record` to an operator.
inline ObjectKey get_reported_key(const WriteRecord& record) {
  if (!record.version || !record.version->extension->history_id) return record.key;
  return make_version_key(record.key, get_version_id(*record.version->extension));
}

// Returns whether a read of `key` can return `record`.
inline bool belongs_to_key(const WriteRecord& record, const ObjectKey& key) {
  return record.key == key || (key.kind == KeyKind::kVersion && find_version_key(record) == key);
}

}  // namespace dodeca
