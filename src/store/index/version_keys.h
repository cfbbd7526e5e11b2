#pragma once

// The index entries of a name with a history; see record/version_history.h.

#include "record/version_history.h"
#include "store/index/index_tables.h"

namespace dodeca::store {

// Returns whether the records of `key`, whose entry is `entry`, can have a second entry.
inline bool is_part_of_history(const ObjectKey& key, const ObjectKeyEntry& entry) {
  return entry.has_history || key.kind == KeyKind::kVersion;
}

// A delete marker is listed as a version, but not as an object.
inline bool is_listed_as_tombstone(const ObjectKeyEntry& entry, const Version& version) {
  return entry.has_history ? is_deleted(version) : version.is_tombstone;
}

// Release 0.4.0 has logged withdrawals of live versions, which an index rebuild can apply first.
inline bool replaces_withdrawal(const WriteRecord& record, const WriteRecord& stored) {
  return stored.version && stored.version->kind == WriteKind::kWithdrawal && record.version &&
         record.version->kind != WriteKind::kWithdrawal && stored.key == record.key &&
         stored.blobs == record.blobs;
}

bool contains_version(const ObjectKeyEntry& entry, const KeyVersion& version);

// Returns the entry that has the highest version of `key`. Until a name has a history, that of its
// null version is the entry of its head.
const ObjectKeyEntry& get_visible_entry(IndexTables& tables, GroupId group, const ObjectKey& key);

}  // namespace dodeca::store
