#include "node/services/date_correction.h"

#include "record/tag_revision.h"
#include "record/version_time.h"

namespace dodeca {
namespace {

// Derives the id of a copy from that of its source.
constexpr std::uint64_t kIdOffset = 0x9e37'79b9'7f4a'7c15;

std::chrono::sys_seconds get_second(WallTime time) {
  return std::chrono::floor<std::chrono::seconds>(time);
}

// Decides most cases by the tag alone, which saves the lookup of its record. A write that has a
// base is dated after it.
bool may_need_correction(const Version& version, const Tag& stored_tag) {
  if (has_same_content(version.tag, stored_tag)) return false;
  const WallTime time = version.attributes.modification_time;
  const WallTime stored_time = get_end_of_second(get_time_bound_ms(stored_tag));
  if (version.tag > stored_tag) {
    // The tag of a revision does not show a date that it has inherited from a correction.
    return is_unconditional_tag(version.tag) &&
           (!stored_tag.revisions.empty() || !is_modified_since(time, get_second(stored_time)));
  }
  return is_unconditional_tag(stored_tag) &&
         get_second(get_end_of_second(stored_tag.counter)) <= get_second(time);
}

std::optional<WriteRecord> correct_date(const WriteRecord& record, WallTime replaced_time) {
  const Version& version = *record.version;
  const std::optional<WallTime> time =
      find_corrected_time(version.attributes.modification_time, replaced_time);
  if (!time) return std::nullopt;
  // The copies of one write sort by their dates.
  const WriteId id{static_cast<std::uint64_t>(time->time_since_epoch() / 1us),
                   record.id.random + kIdOffset};
  WriteRecord copy{id, record.begin_epoch, record.key, record.blobs, version};
  copy.version->tag = replace_last_revision(version.tag, {0, id});
  copy.version->attributes.modification_time = *time;
  return copy.version->tag > version.tag ? std::optional(std::move(copy)) : std::nullopt;
}

}  // namespace

std::optional<WriteRecord> derive_date_correction(const ClusterMap& map, Store& store,
                                                  ShardId shard, const WriteRecord& record,
                                                  const Version* running_revision) {
  // Gateways of release 0.2 would cause a correction for many overlapping writes.
  if (!record.version || record.key.kind != KeyKind::kObject ||
      map.header.feature_version < kFeatureVersion3) {
    return std::nullopt;
  }
  // The put_write of `record` reports a failed lookup.
  const Result<KeyState> state = store.find_key_state(shard, record.key);
  if (!state || !state->highest_tag) return std::nullopt;
  const Tag& tag = record.version->tag;
  if (running_revision != nullptr && running_revision->tag > state->highest_tag &&
      running_revision->tag < tag) {
    if (!may_need_correction(*record.version, running_revision->tag)) return std::nullopt;
    return correct_date(record, running_revision->attributes.modification_time);
  }
  if (!may_need_correction(*record.version, *state->highest_tag)) return std::nullopt;
  const Result<std::optional<StoredWrite>> highest = store.find_highest_version(shard, record.key);
  if (!highest || !*highest) return std::nullopt;
  const WriteRecord& stored = (*highest)->record;
  return tag > stored.version->tag
             ? correct_date(record, stored.version->attributes.modification_time)
             : correct_date(stored, record.version->attributes.modification_time);
}

}  // namespace dodeca
