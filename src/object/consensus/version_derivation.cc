#include "object/consensus/version_derivation.h"

#include "record/staged_expiry.h"
#include "record/tag_revision.h"
#include "record/version_date.h"

namespace dodeca {
namespace {

Version derive_successor(const KeyPaxos& paxos, const WriteRecord& write, WriteKind kind) {
  Version version = *write.version;
  const std::optional<WriteRecord>& latest = paxos.get_latest_record();
  const std::uint64_t counter =
      assign_date_after_base(latest ? *latest->version : Version(), version);
  const WriteRecord* object = paxos.find_object();
  assign_derived_tag(version, kind,
                     object != nullptr ? object->version->tag : get_absent_base(paxos),
                     {counter, write.id});
  return version;
}

}  // namespace

Version derive_replacing_version(const KeyPaxos& paxos, const WriteRecord& write) {
  return derive_successor(paxos, write, WriteKind::kConditional);
}

Version derive_metadata_revision(const KeyPaxos& paxos, const WriteRecord& write) {
  return derive_successor(paxos, write, WriteKind::kMetadataRevision);
}

Version derive_tag_revision(const KeyPaxos& paxos, const WriteRecord& write) {
  Version version = *write.version;
  const Tag& base = paxos.get_latest_record()->version->tag;
  assign_derived_tag(version, WriteKind::kTagRevision, base,
                     {get_last_revision_counter(base) + 1, write.id});
  return version;
}

// The horizon is above every collected tombstone, and below every write that can still commit.
Tag get_absent_base(const KeyPaxos& paxos) {
  const std::optional<WriteRecord>& latest = paxos.get_latest_record();
  return std::max(latest ? latest->version->tag : Tag(), Tag{paxos.get_horizon()});
}

// Guards of one base sort by their begin_epoch, so none is replaced by one that is due earlier.
WriteRecord make_guard(const KeyPaxos& paxos, const WriteRecord& writer, WriteId id, Tag base) {
  WriteRecord guard{id, writer.begin_epoch, writer.key, {}, Version{.is_tombstone = true}};
  assign_derived_tag(*guard.version, WriteKind::kGuard, std::move(base), {writer.begin_epoch, id});
  const std::optional<WriteRecord>& latest = paxos.get_latest_record();
  if (latest) {
    guard.version->attributes.modification_time = latest->version->attributes.modification_time;
    guard.version->extension = latest->version->extension;  // Above a link, it is only a head.
  }
  // A successor learns the date of the deleted object from the tag, and a horizon holds no time.
  if (Tag& guard_tag = guard.version->tag; guard_tag.write_id == WriteId()) {
    const std::uint64_t time_ms = latest ? get_time_bound_ms(latest->version->tag) : 0;
    guard_tag.revisions.front() = {guard.begin_epoch, {.timestamp_us = time_ms * 1000}};
  }
  return guard;
}

WriteRecord make_write_copy(WriteRecord write, WriteId id, Epoch begin_epoch, Tag tag,
                            std::uint64_t counter) {
  write.id = id;
  write.begin_epoch = begin_epoch;
  write.is_saved = false;
  if (!is_expiry(write)) write.origin = {};
  assign_derived_tag(*write.version, WriteKind::kCopy, std::move(tag), {counter, write.id});
  return write;
}

}  // namespace dodeca
