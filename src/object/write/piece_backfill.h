#pragma once

// Nodes repair and move only the blobs that a record links. A transfer restores the pieces of the
// others itself: those of an unfinished upload, and of a superseded version that is being read.

#include "object/read/row_fetch.h"

namespace dodeca {

enum class OwnerChange : std::uint8_t {
  kNewDisk,     // The slot has another owner, or its owner has another disk.
  kNewProcess,  // Also a restart of the owner.
};

// Follows the owners of a key through the maps.
class OwnerChangeWatcher {
 public:
  // The references must outlive the watcher.
  OwnerChangeWatcher(ClusterConnection& connection, const ObjectKey& key, OwnerChange kind);

  // Returns the slots that have changed since the last call.
  Task<SlotSet> wait_for_change();
  // Makes wait_for_change return `slots` again after a delay.
  void retry_slots(SlotSet slots) { retried_slots_ = slots; }

 private:
  SlotSet update_identities();

  ClusterConnection& connection_;
  const ObjectKey& key_;
  OwnerChange kind_;
  std::array<std::uint64_t, kSlotCount> identities_{};  // Disk ids or boot ids.
  SlotSet retried_slots_;
};

// Decodes the stripes of `extent` from the holders of `key`, and stores their blocks on the owners
// of `slots`. The owners collect them once the write horizon passes `begin_epoch`, unless a record
// links the blob. If `is_superseded` is set, they keep them only for kBlobRetention after a read.
Task<Status> backfill_pieces(ClusterConnection& connection, const ObjectKey& key, BlobExtent extent,
                             SlotSet slots, Epoch begin_epoch, bool is_superseded = false);

}  // namespace dodeca
