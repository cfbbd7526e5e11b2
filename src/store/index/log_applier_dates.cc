// The owners' part of the date rule: in whichever order the versions of an object arrive, the
// superseded_date of the highest one covers all others. A replay of the log has the same effect.

#include "common/rare_path.h"
#include "record/version_date.h"
#include "store/index/log_applier.h"
#include "store/index/row_format.h"

namespace dodeca::store {

std::optional<WriteRecord> LogApplier::merge_superseded_dates(
    ShardStatus& shard, ObjectKeyEntry& key, const WriteRecord& record,
    std::optional<WriteRecord>& stored_record) {
  if (!record.version || record.key.kind != KeyKind::kObject || key.versions.empty())
    return std::nullopt;
  if (const KeyVersion& highest = key.versions.back(); highest.id != record.id) {
    const std::optional<WriteEntry>& write = tables_.get_entry(shard.id.group, highest.id).write;
    WriteRecord highest_record = write ? tables_.decode_record(*write) : WriteRecord();
    if (!highest_record.version) return std::nullopt;  // A read of the index has failed.
    if (record.version->tag > highest.tag)
      return derive_raised_record(record, *highest_record.version);
    raise_stored_date(shard, key, highest_record, *record.version);
  }
  if (!stored_record || !stored_record->version) return std::nullopt;
  raise_stored_date(shard, key, *stored_record, *record.version);
  return derive_raised_record(record, *stored_record->version);
}

void LogApplier::raise_stored_date(ShardStatus& shard, ObjectKeyEntry& key,
                                   WriteRecord& stored_record, const Version& other) {
  std::optional<WriteRecord> record = derive_raised_record(stored_record, other);
  if (!record) return;
  count_rare_path("owner raises the superseded date of a stored version");
  update_summaries(shard, summarize_write(stored_record), -1);
  update_summaries(shard, summarize_write(*record), 1);
  tables_.modify_entry(shard.id.group, record->id).write->set_record(*record);
  if (key.versions.back().id == record->id) set_highest_version(key, *record);
  stored_record = std::move(*record);
}

std::optional<WriteRecord> LogApplier::derive_raised_record(const WriteRecord& record,
                                                            const Version& other) const {
  const WallTime date = compute_superseded_date(*record.version, other);
  if (date == record.version->attributes.superseded_date) return std::nullopt;
  WriteRecord copy = record;
  copy.version->attributes.superseded_date = date;
  if (tables_.index_header.format_version < kFeatureVersion4)
    pack_superseded_date(copy.version->attributes);
  return copy;
}

}  // namespace dodeca::store
