#include "object/consensus/version_derivation.h"

#include "object/consensus/version_dates.h"
#include "record/tag_revision.h"

namespace dodeca {
namespace {

Version derive_successor(const KeyPaxos& paxos, const WriteRecord& write, WriteKind kind,
                         WallTime max_time) {
  Version version = *write.version;
  const std::uint64_t counter = assign_successor_date(paxos, max_time, version);
  const WriteRecord* object = paxos.find_object();
  assign_derived_tag(version, kind,
                     object != nullptr ? object->version->tag : get_absent_base(paxos),
                     {counter, write.id});
  return version;
}

}  // namespace

Version derive_replacing_version(const KeyPaxos& paxos, const WriteRecord& write,
                                 WallTime max_time) {
  return derive_successor(paxos, write, WriteKind::kConditional, max_time);
}

Version derive_metadata_revision(const KeyPaxos& paxos, const WriteRecord& write,
                                 WallTime max_time) {
  return derive_successor(paxos, write, WriteKind::kMetadataRevision, max_time);
}

Version derive_tag_revision(const KeyPaxos& paxos, const WriteRecord& write) {
  Version version = *write.version;
  assign_tag_revision_date(paxos, version);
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
  assign_guard_date(paxos, guard);
  return guard;
}

WriteRecord make_write_copy(WriteRecord write, WriteId random_id, Epoch begin_epoch, Tag tag,
                            std::uint64_t counter) {
  write.id = derive_copy_id(write, tag, random_id);
  write.begin_epoch = begin_epoch;
  write.is_saved = false;
  write.origin = {};
  assign_derived_tag(*write.version, WriteKind::kCopy, std::move(tag), {counter, write.id});
  return write;
}

}  // namespace dodeca
