#pragma once

#include "cluster/group_route.h"
#include "object/write/stalled_writes.h"

namespace dodeca {

// What the responses to the last stage or query of a write say about the queue of its key.
class QueueSummary {
 public:
  explicit QueueSummary(ClusterConnection& connection) : connection_(connection) {}

  // The write's request arrived at `arrival_time`.
  void begin_round(const ObjectKey& key, TimePoint arrival_time, const GroupRoute& route);
  // Both require a synced owner. The request may have arrived up to `arrival_error` later.
  void add_stage_response(SlotIndex slot, const PutWriteResponse& response);
  void add_query_response(SlotIndex slot, const GetTagResponse& response, const QueueEntry& entry,
                          Duration arrival_error);

  TimePoint get_start_time() const { return round_.start_time; }
  // Returns the epoch and the counter of the lowest ticket above all that the query has found.
  // Requires: it had HistoryQuery::is_before_stage.
  const TagProposal& get_min_proposal() const { return round_.min_proposal; }
  // Returns the number of running writes for which the write must wait. The unconditional ones
  // count as one, because they run concurrently.
  int count_predecessors() const;
  // For these four, see QueueState.
  std::uint32_t count_earlier_writes() const { return round_.max_earlier_write_count; }
  bool has_replacing_predecessor() const;
  bool has_stalled_predecessor() const;
  bool has_pending_write() const;
  // For an ordered write with `ticket`. Returns nothing if no earlier write can have a commit.
  std::optional<EarlierWrites> find_earlier_writes(const Ticket& ticket) const;
  // Returns whether every write that arrived kMaxPromptWriteAge later has seen the ticket.
  bool excludes_later_write(bool ignores_tag_revisions) const;
  // Returns whether faster responses could not have changed that result.
  bool is_conclusive(bool ignores_tag_revisions) const;
  // Returns whether an unconditional write may directly precede a version from after its arrival.
  bool is_overwritten() const;

 private:
  // Indexed by ignores_tag_revisions.
  using SlotSets = std::array<SlotSet, 2>;
  struct Round {
    TimePoint start_time;
    SlotSet answered_slots;
    SlotSets inconclusive_slots;
    SlotSet preceded_slots;
    SlotSet replaced_slots;
    SlotSet stalled_slots;
    SlotSet pending_slots;
    SlotSet overwritten_slots;
    SlotSet superseded_slots;
    std::uint32_t max_predecessor_count = 0;
    std::uint32_t max_earlier_write_count = 0;
    std::vector<Ticket> max_earlier_tickets;
    std::set<Ticket> stalled_tickets;
    TagProposal min_proposal;
  };

  void add_state(SlotIndex slot, const QueueState& state, const std::optional<Tag>& highest_tag);
  // Returns whether an owner that has forgotten the key may have had a write after the arrival.
  bool may_have_forgotten_write(const std::optional<Tag>& highest_tag) const;
  // Returns whether the dates of the key rule out a version from `margin` before the arrival on.
  bool is_version_older(const std::optional<Tag>& highest_tag, Duration margin) const;

  ClusterConnection& connection_;
  TimePoint arrival_time_;
  std::optional<BucketId> object_bucket_;  // Set for an object or its null version.
  GroupId group_{};
  Epoch changed_epoch_ = 0;
  Round round_;
  // An owner's proof holds for as long as it reports the same QueueState::ticket_number.
  SlotSets proving_slots_;
  std::array<std::uint64_t, kSlotCount> ticket_numbers_{};
};

}  // namespace dodeca
