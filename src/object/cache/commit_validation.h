#pragma once

#include "object/cache/version_validator.h"
#include "protocol/copy_protocol.h"

namespace dodeca {

// Uses the responses of one commit round as a validation of the committed version.
class CommitValidation {
 public:
  // Requires: the round has not begun.
  CommitValidation(const ClusterConnection& connection, Tag tag)
      : tag_(std::move(tag)),
        mark_{connection.get_map()->header.witness_epoch, connection.list_feed_cursors()} {}

  void add_response(SlotIndex slot, const PutWriteResponse& response) {
    if (response.is_synced && response.is_free_of_stages && response.highest_tag == tag_) {
      slots_.insert(slot);
    }
  }
  // The result may have no cursors. Requires: the round has succeeded under `route`.
  ReadMark take_mark(const GroupRoute& route) {
    // A new witness_epoch is a changed_epoch of every group.
    const bool is_valid =
        slots_.size() >= kValidationQuorum && mark_.witness_epoch <= route.changed_epoch;
    return is_valid ? std::move(mark_) : ReadMark{};
  }

 private:
  Tag tag_;
  ReadMark mark_;
  SlotSet slots_;
};

}  // namespace dodeca
