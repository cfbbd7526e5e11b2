#include "object/consensus/version_derivation.h"

#include "object/consensus/version_dates.h"
#include "record/tag_revision.h"

namespace dodeca {

Version derive_replacing_version(const KeyPaxos& paxos, const WriteRecord& write,
                                 WallTime max_time) {
  Version version = derive_metadata_revision(paxos, write, max_time);
  version.tag.write_id = increment_id(version.tag.write_id);
  return version;
}

Version derive_metadata_revision(const KeyPaxos& paxos, const WriteRecord& write,
                                 WallTime max_time) {
  Version version = *write.version;
  const std::uint64_t counter = assign_successor_date(paxos, max_time, version);
  const WriteRecord* object = paxos.find_object();
  version.tag = object != nullptr ? object->version->tag : get_absent_base(paxos);
  version.tag.revisions = {{counter, write.id}};
  return version;
}

Version derive_tag_revision(const KeyPaxos& paxos, const WriteRecord& write) {
  Version version = *write.version;
  assign_tag_revision_date(paxos, version);
  const Tag& base = paxos.get_latest_record()->version->tag;
  version.tag = replace_last_revision(base, {get_last_revision_counter(base) + 1, write.id});
  return version;
}

// The horizon is above every collected tombstone, and below every write that can still commit.
Tag get_absent_base(const KeyPaxos& paxos) {
  const std::optional<WriteRecord>& latest = paxos.get_latest_record();
  return std::max(latest ? latest->version->tag : Tag(), Tag{paxos.get_horizon()});
}

// Guards of one base sort by their begin_epoch, so none is replaced by one that is due earlier.
WriteRecord make_guard(const KeyPaxos& paxos, const WriteRecord& writer, WriteId id, Tag base) {
  Tag tag = replace_last_revision(std::move(base), {writer.begin_epoch, id});
  WriteRecord guard{id, writer.begin_epoch, writer.key, {}, Version{std::move(tag), true}};
  assign_guard_date(paxos, guard);
  return guard;
}

WriteRecord make_write_copy(WriteRecord write, WriteId random_id, Epoch begin_epoch, Tag tag,
                            std::uint64_t counter) {
  write.id = derive_copy_id(write, tag, random_id);
  write.begin_epoch = begin_epoch;
  write.is_saved = false;
  write.version->tag = replace_last_revision(std::move(tag), {counter, write.id});
  return write;
}

}  // namespace dodeca
