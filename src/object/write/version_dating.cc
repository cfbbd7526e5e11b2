#include "object/write/version_dating.h"

#include "record/version_date.h"

namespace dodeca {

void VersionDating::add_response(const PutWriteResponse& response) {
  if (response.concurrent_proposal)
    concurrent_proposal_.merge_proposal(*response.concurrent_proposal);
}

void VersionDating::assign_tag(const GroupRoute& route, const WriteRecord& record,
                               const Tag& highest_tag, Version& version) const {
  const TagProposal proposal = compute_proposal(route, highest_tag, version);
  version.tag = {proposal.epoch, proposal.time_ms, record.id};
  if (follows_base_) return;
  assign_date_after_tag(highest_tag, version);
  // Only objects have conditions on their dates.
  if (record.key.kind != KeyKind::kObject) version.attributes.superseded_date = {};
}

TagProposal VersionDating::compute_proposal(const GroupRoute& route, const Tag& highest_tag,
                                            const Version& version) const {
  return {std::max({route.map_epoch, highest_tag.epoch, concurrent_proposal_.epoch}),
          std::max(compute_successor_counter(highest_tag, version.attributes.modification_time),
                   concurrent_proposal_.time_ms + 1)};
}

}  // namespace dodeca
