#pragma once

#include "cluster/group_route.h"
#include "cluster/hedge_policy.h"

namespace dodeca {

// Replacing an owner fences at least 7 of the 12, so 6 replies cannot all come from owners that
// have missed it. They also intersect any read quorum, and the stages before any announcement.
inline constexpr int kValidationQuorum = kSlotCount - (kReadQuorum - 1) + 1;
static_assert(kValidationQuorum + kAnnouncementQuorum > kSlotCount);

struct LatestTag {
  // No operation that ended before the validation has saved or returned a higher one. No owner has
  // a tag after a tombstone was collected.
  std::optional<Tag> tag;
  bool has_staged_writes = false;
};

// Checks at the owners that a cached version is still the latest, with requests that carry only
// tags. docs/protocol/ has the argument.
class VersionValidator {
 public:
  explicit VersionValidator(ClusterConnection& connection) : connection_(connection) {}

  // Returns kStaleEpoch like an OwnerRound.
  Task<Result<LatestTag>> find_latest_tag(const GroupRoute& route, const ObjectKey& key,
                                          TimePoint deadline);

 private:
  SlotSet choose_slots(const GroupRoute& route);

  ClusterConnection& connection_;
  HedgePolicy hedge_policy_{3ms, 15ms};
  int next_slot_ = 0;
};

}  // namespace dodeca
