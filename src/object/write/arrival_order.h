#pragma once

#include "cluster/group_route.h"
#include "object/requester.h"
#include "protocol/node_protocol.h"

namespace dodeca {

// Keeps one write from undoing a write of its key that arrived later, and an ordered one from being
// undone by an earlier one. See docs/protocol/write.md.
class ArrivalOrder {
 public:
  enum class Position : std::uint8_t {
    kLatest,  // No later write is known.
    // The write may count as overwritten by a later unconditional one, and must not be committed.
    kOverwritten,
  };
  // What an ordered write would do if Paxos chose it now.
  struct OrderedEffect {
    bool follows_base = true;  // Otherwise its tag can be above those of later, staged writes.
    bool keeps_tags = false;   // It undoes no tag revision.
  };

  // `requester` may be null. The arguments must outlive this.
  ArrivalOrder(ClusterConnection& connection, const WriteRecord& record, const Requester* requester)
      : connection_(connection), record_(record), requester_(requester) {}

  void add_stage_response(SlotIndex slot, const PutWriteResponse& response) {
    if (response.has_earlier_write) slots_with_earlier_write_.insert(slot);
  }

  // For an unconditional write. The first returns whether it is so old that the second must precede
  // its commit. That returns kSuperseded if there is a later write, and this one cannot precede it.
  // Requires: the write is staged.
  bool needs_query() const;
  Task<Result<Position>> find_position();

  // For an ordered write, after it has read its base. Returns the number of earlier writes for
  // which it must wait, or kSuperseded if it would undo a later one. A waiting write must repeat
  // the call within kRunningWriteTimeout. Requires: the write is staged.
  Task<Result<int>> count_predecessors(OrderedEffect effect);

  // Lets the later writes of the key go on. It does not wait.
  void report_failure();

 private:
  struct HistorySummary;

  bool has_history() const;
  Task<Result<HistorySummary>> query_history(HistoryQuery query, bool waits_for_later_writes);
  Task<Result<HistorySummary>> run_query(const GroupRoute& route, HistoryQuery query);
  bool would_undo_later_write(const HistorySummary& summary) const;

  ClusterConnection& connection_;
  const WriteRecord& record_;
  const Requester* requester_;
  TimePoint confirmation_time_ = TimePoint::min();  // When the last successful query began.
  SlotSet slots_with_earlier_write_;                // As of the stage.
};

}  // namespace dodeca
