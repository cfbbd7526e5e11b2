#pragma once

#include "cluster/cluster_connection.h"
#include "object/requester.h"
#include "record/write_record.h"

namespace dodeca {

// Keeps one delayed write from undoing a write of its key that arrived later. See
// docs/protocol/write.md.
class ArrivalOrder {
 public:
  enum class Position : std::uint8_t {
    kLatest,  // No later write is known.
    // The write may count as overwritten by a later unconditional one, and must not be committed.
    kOverwritten,
  };

  // `requester` may be null. The arguments must outlive this.
  ArrivalOrder(ClusterConnection& connection, const WriteRecord& record, const Requester* requester)
      : connection_(connection), record_(record), requester_(requester) {}

  // Returns whether the write is so old that find_position must precede its commit or proposal.
  bool needs_query() const;
  // Asks the owners. Returns kSuperseded if there is a later write, and this one cannot precede it.
  // Requires: needs_query, and the write is staged.
  Task<Result<Position>> find_position();

 private:
  ClusterConnection& connection_;
  const WriteRecord& record_;
  const Requester* requester_;
  TimePoint confirmation_time_ = TimePoint::min();  // When the last query with kLatest began.
};

Failure make_superseded_error();

}  // namespace dodeca
