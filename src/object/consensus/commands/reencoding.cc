#include "object/consensus/commands/reencoding.h"

#include "record/tag_revision.h"

namespace dodeca {

Task<Status> ReencodingCommand::check_precondition(Proposer& proposer) {
  const WriteRecord* object = proposer.paxos.find_object();
  if (object == nullptr || !has_same_content(object->version->tag, base_tag_) ||
      object->blobs != base_blobs_ ||
      proposer.connection.get_map()->find_versioning(object->key.bucket) != nullptr) {
    co_return make_error(ErrorCode::kNotFound, "the base of the re-encoding is superseded");
  }
  co_return Status{};
}

// It keeps the counter of the last revision, so a concurrent tag change does not count as replaced.
Task<Status> ReencodingCommand::extend_value(Proposer& proposer) {
  const Version& base = *proposer.paxos.find_object()->version;
  Version version = base;
  assign_derived_tag(version, WriteKind::kReencoding, base.tag,
                     {get_last_revision_counter(base.tag), proposer.record.id});
  if (version.tag <= base.tag)
    co_return make_error(ErrorCode::kAlreadyExists, "the last revision has a later write id");
  proposer.append_own_entry(std::move(version), /*has_stored_base=*/true);
  co_return Status{};
}

}  // namespace dodeca
