#include "object/consensus/commands/revision.h"

#include "object/consensus/version_derivation.h"
#include "record/tag_revision.h"

namespace dodeca {
namespace {

std::string_view find_tag_set(const ObjectAttributes& attributes) {
  const auto field = attributes.metadata.find(kTagSetField);
  return field == attributes.metadata.end() ? std::string_view() : field->second;
}

}  // namespace

Task<Status> RevisionCommand::check_precondition(Proposer& proposer) {
  const WriteRecord* object = proposer.paxos.find_object();
  if (object == nullptr || !has_same_content(object->version->tag, base_) ||
      object->blobs != proposer.record.blobs)
    co_return make_error(ErrorCode::kNotFound, "the base of the revision is superseded");
  // VersionClient revises the versions of a history.
  if (proposer.connection.get_map()->find_versioning(object->key.bucket) != nullptr)
    co_return make_error(ErrorCode::kSuperseded,
                         "the bucket has got versioning during the request");
  ObjectAttributes& attributes = proposer.record.version->attributes;
  attributes = object->version->attributes;
  if (!update_(attributes)) co_return make_condition_error();
  // The update has only the local clock.
  if (attributes.modification_time != object->version->attributes.modification_time)
    attributes.modification_time = proposer.connection.get_clock().get_time();
  keeps_tags_ = kind_ == RevisionKind::kMetadata &&
                find_tag_set(attributes) == find_tag_set(object->version->attributes);
  co_return Status{};
}

Task<Status> RevisionCommand::extend_value(Proposer& proposer) {
  proposer.append_own_entry(kind_ == RevisionKind::kTags
                                ? derive_tag_revision(proposer.paxos, proposer.record)
                                : derive_metadata_revision(proposer.paxos, proposer.record),
                            /*has_stored_base=*/true);
  co_return Status{};
}

}  // namespace dodeca
