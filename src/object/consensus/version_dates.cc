#include "object/consensus/version_dates.h"

#include "record/tag_revision.h"

namespace dodeca {
namespace {

// Returns the date that the owners give the latest record once the last write is committed, if it
// differs. A delayed write can cover the last chosen one, whose commit causes a date correction.
std::optional<WallTime> predict_corrected_time(const KeyPaxos& paxos) {
  const std::optional<WriteRecord>& write = paxos.get_acceptance().last_write;
  const std::optional<WriteRecord>& latest = paxos.get_latest_record();
  if (!write || !latest || !is_unconditional_tag(latest->version->tag) ||
      write->version->tag > latest->version->tag ||
      has_same_content(write->version->tag, latest->version->tag)) {
    return std::nullopt;
  }
  return find_corrected_time(latest->version->attributes.modification_time,
                             write->version->attributes.modification_time);
}

}  // namespace

std::uint64_t assign_successor_date(const KeyPaxos& paxos, WallTime max_time, Version& version) {
  const std::optional<WriteRecord>& latest = paxos.get_latest_record();
  Version base = latest ? *latest->version : Version();
  if (const std::optional<WallTime> corrected_time = predict_corrected_time(paxos))
    base.attributes.modification_time = *corrected_time;
  const VersionTime time =
      get_revision_time(base, std::min(version.attributes.modification_time, max_time));
  version.attributes.modification_time = time.modification_time;
  return time.counter;
}

WallTime get_max_time_after_concurrent_write(const Version& base) { return get_version_time(base); }

void assign_tag_revision_date(const KeyPaxos& paxos, Version& version) {
  if (const std::optional<WallTime> corrected_time = predict_corrected_time(paxos))
    version.attributes.modification_time = *corrected_time;
}

void assign_staged_revision_date(RevisionKind kind, WallTime now, ObjectAttributes& attributes) {
  if (kind == RevisionKind::kMetadata) attributes.modification_time = now;
}

void assign_guard_date(const KeyPaxos& paxos, WriteRecord& guard) {
  const std::optional<WriteRecord>& latest = paxos.get_latest_record();
  if (latest) guard.version->attributes.modification_time = get_version_time(*latest->version);
  if (Tag& tag = guard.version->tag; tag.write_id == WriteId()) {
    // The tag of a horizon holds no time.
    const std::uint64_t time_ms = latest ? get_time_bound_ms(latest->version->tag) : 0;
    tag.revisions.front() = {guard.begin_epoch, {.timestamp_us = time_ms * 1000}};
  }
}

WriteId derive_copy_id(const WriteRecord& write, const Tag& tag, WriteId random_id) {
  if (!is_unconditional_tag(tag)) return random_id;
  // The copies of such a write sort by their dates, so this one precedes each date correction.
  const std::int64_t time_us = write.version->attributes.modification_time.time_since_epoch() / 1us;
  random_id.timestamp_us = std::max<std::int64_t>(time_us - 1, 0);
  return random_id;
}

}  // namespace dodeca
