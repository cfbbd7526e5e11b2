#include "object/write/version_dating.h"

namespace dodeca {
namespace {

// The age from which owners no longer report a pending write.
constexpr std::uint64_t kMaxPendingAgeMs = 2000;

}  // namespace

// Of two writes whose last proposals were each staged on a quorum, one has seen the other's. So the
// one with the higher epoch does not have the earlier date.
bool VersionDating::update_proposal(const GroupRoute& route, const ObjectKey& key,
                                    const Tag& highest_tag, const Version& version) {
  const TagProposal previous = proposal_;
  staged_time_ms_ = previous.time_ms;
  proposal_ = {std::max({route.map_epoch, highest_tag.epoch, concurrent_proposal_.epoch}),
               compute_version_time(highest_tag, version).counter};
  if (key.kind != KeyKind::kObject || follows_base_) return false;
  proposal_.min_unconditional_time_ms = proposal_.time_ms;
  return proposal_.epoch != previous.epoch || proposal_.time_ms / 1000 != previous.time_ms / 1000;
}

void VersionDating::add_proposal(PutWriteRequest& stage) const {
  if (stage.record.key.kind == KeyKind::kObject) stage.proposal = proposal_;
}

void VersionDating::add_response(const PutWriteResponse& response) {
  const TagProposal reported = response.concurrent_proposal.value_or(TagProposal{});
  concurrent_proposal_.merge_proposal(reported);
  max_pending_time_ms_ =
      std::max(max_pending_time_ms_, reported.min_unconditional_time_ms.value_or(UINT64_MAX));
}

void VersionDating::assign_tag(const WriteId& id, const Tag& highest_tag, Version& version) const {
  if (!follows_base_) {
    version.attributes.modification_time =
        compute_version_time(highest_tag, version).modification_time;
  }
  version.tag = {proposal_.epoch, proposal_.time_ms, id};
}

// An unconditional write that is staged now will supersede this one. Either it has seen
// staged_time_ms_, or this one has seen its proposal.
WallTime VersionDating::compute_max_time() const {
  // An owner that has read a stage late still reports it after the others have dropped it. If that
  // write is committed, it gets a date correction.
  const std::uint64_t expiry_ms = staged_time_ms_ - std::min(staged_time_ms_, kMaxPendingAgeMs);
  const std::uint64_t pending_time_ms =
      std::max(concurrent_proposal_.min_unconditional_time_ms.value_or(UINT64_MAX),
               std::min(expiry_ms, max_pending_time_ms_));
  return std::min(get_end_of_second(staged_time_ms_), get_end_of_second(pending_time_ms) - 1s);
}

VersionTime VersionDating::compute_version_time(const Tag& highest_tag,
                                                const Version& version) const {
  Tag previous = highest_tag;
  previous.counter = std::max(previous.counter, concurrent_proposal_.time_ms);
  return get_successor_time(previous, version.attributes.modification_time);
}

}  // namespace dodeca
