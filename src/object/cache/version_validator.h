#pragma once

#include "cluster/group_route.h"
#include "cluster/hedge_policy.h"
#include "object/cache/object_cache.h"

namespace dodeca {

// Replacing an owner fences at least 7 of the 12, so 6 replies cannot all come from owners that
// have missed it. They also intersect any read quorum.
inline constexpr int kValidationQuorum = kSlotCount - (kReadQuorum - 1) + 1;
// Intersects the write quorum that has staged any higher version, but only under the latest map.
inline constexpr int kShortValidationQuorum = kSlotCount - kWriteQuorum + 1;

// Checks that a cached version is still the latest, with requests that carry only tags.
// docs/protocol.md has the argument.
class VersionValidator {
 public:
  // Tries the short quorum while at least `min_probe_concurrency` validations run. If that is
  // empty, it does so only where the probe is known to pay.
  VersionValidator(ClusterConnection& connection, std::optional<int> min_probe_concurrency)
      : connection_(connection), min_probe_concurrency_(min_probe_concurrency) {}

  // Returns a tag that an owner has for the key of `cached`, such that no operation that ended
  // before the call has saved or returned a higher one. It may return none instead, unless that tag
  // is the cached one. Returns kStaleEpoch like an OwnerRound.
  Task<Result<std::optional<Tag>>> find_latest_tag(const GroupRoute& route,
                                                   const CachedVersion& cached, TimePoint deadline);

 private:
  struct Replies {
    SlotSet slots;
    std::optional<Tag> highest_tag;  // No owner has one after a tombstone was collected.
    bool has_staged_writes = false;
  };

  bool should_probe() const;
  void schedule_probe(std::uint64_t sequence_number);
  Task<Status> collect_replies(const GroupRoute& route, const ObjectKey& key, int quorum_size,
                               TimePoint deadline, Replies& replies);
  SlotSet choose_slots(const GroupRoute& route, SlotSet candidates, int slot_count);
  Task<bool> confirm_route(const GroupRoute& route, std::uint64_t probe_sequence_number);

  ClusterConnection& connection_;
  std::optional<int> min_probe_concurrency_;
  HedgePolicy hedge_policy_{3ms, 15ms};
  // A validation holds a copy, which a cancellation releases even after the validator's end.
  std::shared_ptr<int> concurrency_token_ = std::make_shared<int>();
  TimePoint probe_resume_time_;
  TimePoint next_probe_time_;
  std::uint64_t required_sequence_number_ = 0;
  Timer probe_timer_;
  int next_slot_ = 0;
};

}  // namespace dodeca
