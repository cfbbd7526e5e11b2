#pragma once

// The rules by which the writes of a key replace each other. Owners that have learned the same
// writes keep the same ones, in whichever order they have learned them.

#include <span>

#include "record/write_record.h"

namespace dodeca {

struct KeyVersion {
  Tag tag;
  WriteId id;

  auto operator<=>(const KeyVersion&) const = default;
};

// The versions that an owner has of one key.
struct KeyVersions {
  std::span<const KeyVersion> versions;  // Ascending.
  bool is_lowest_saved = false;          // No other one can be saved.
};

// Requires: `record` has a version.
inline KeyVersion get_key_version(const WriteRecord& record) {
  return {record.version->tag, record.id};
}

// Returns whether a saved version of `key` makes `record` garbage.
bool is_superseded(const WriteRecord& record, const KeyVersions& key);
// Returns the versions of `key` that `record` makes garbage.
std::span<const KeyVersion> find_superseded_versions(const WriteRecord& record,
                                                     const KeyVersions& key);

// Returns whether `stage`, which links a blob of `superseded`, can never become the latest version
// once `successor` is saved. It is then a revision of `superseded`, which precedes every version
// with other content, or another completion of its upload, which takes effect at most once.
bool is_obsolete_stage(const WriteRecord& stage, const WriteRecord& superseded,
                       const Tag& successor);

// Returns the epoch that a checkpoint's horizon must exceed to remove the write `id` of `key`, or
// its lower versions. Returns nothing if no checkpoint does.
std::optional<Epoch> find_garbage_epoch(const KeyVersions& key, const WriteId& id,
                                        Epoch begin_epoch, bool is_tombstone);

}  // namespace dodeca
