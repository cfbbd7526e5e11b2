#include "record/supersession.h"

#include <algorithm>

#include "record/link_origin.h"
#include "record/tag_revision.h"

namespace dodeca {

bool is_superseded(const WriteRecord& record, const KeyVersions& key) {
  return record.version && key.is_lowest_saved && get_key_version(record) < key.versions.front();
}

std::span<const KeyVersion> find_superseded_versions(const WriteRecord& record,
                                                     const KeyVersions& key) {
  if (!record.is_saved) return {};
  return {key.versions.begin(), std::ranges::lower_bound(key.versions, get_key_version(record))};
}

bool is_obsolete_stage(const WriteRecord& stage, const WriteRecord& superseded,
                       const Tag& successor) {
  if (stage.version || stage.key != superseded.key || stage.blobs != superseded.blobs) return false;
  const Version& version = *superseded.version;
  if (!has_same_content(version.tag, successor) && has_origin(stage, version.tag.write_id))
    return true;
  // A completion of format 2 has no origin, and does not prevent a second one.
  const std::optional<UploadId>& upload_id = version.attributes.upload_id;
  return upload_id && has_origin(superseded, upload_id->write_id) &&
         has_origin(stage, upload_id->write_id);
}

std::optional<Epoch> find_garbage_epoch(const KeyVersions& key, const WriteId& id,
                                        Epoch begin_epoch, bool is_tombstone) {
  if (key.versions.empty() || key.versions.front().id != id) return begin_epoch;
  // A write that has not seen the tombstone gets a higher tag only from its epoch.
  if (is_tombstone) return std::max(begin_epoch, key.versions.front().tag.epoch);
  return std::nullopt;
}

}  // namespace dodeca
