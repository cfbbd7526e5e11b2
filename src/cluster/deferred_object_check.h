#pragma once

#include "cluster/inspection.h"

namespace dodeca {

// Completes the objects that a FixityCollector has deferred, once all shards are audited. An audit
// is no snapshot, so it verifies what the shards have not listed, and reads a head again before it
// calls that lost.
class DeferredObjectCheck {
 public:
  // Removes the tails and pins from report.lost_keys. The references must outlive the check.
  DeferredObjectCheck(ClusterConnection& connection, FixityCollector& collector,
                      AuditReport& report);

  // Checks objects until none is left, and adds the lost ones to the report. Calls may overlap.
  Task<> check_objects();

 private:
  // Returns nothing for an object that has been deleted.
  Task<Result<std::optional<ObjectFixity>>> check_object(ObjectFixity object);
  // Adds the results of its tails to `head`, and returns whether one of them is lost or absent.
  Task<Result<bool>> check_tails(ObjectFixity& head);
  // Sets `tail` for one that the shards have not listed, and returns whether it is lost or absent.
  Task<Result<bool>> verify_tail(ObjectKey key, TailFixity& tail);
  // Fails if too few owners answer to tell whether `key` exists.
  Task<Result<ObjectLocation>> locate_key(ObjectKey key);
  // Returns nothing if `key` is absent or deleted.
  Task<Result<std::optional<ObjectFixity>>> fetch_object(ObjectKey key);
  ObjectKey get_version_key(const ObjectFixity& object) const;

  ClusterConnection& connection_;
  FixityCollector& collector_;
  AuditReport& report_;
  std::set<ObjectKey> lost_tail_keys_;
  std::multimap<ObjectKey, DamagedPiece*> damaged_pieces_by_tail_;
};

}  // namespace dodeca
