#pragma once

// The round that stores one record on a write quorum. Stage, commit and write-back consist of it.

#include "codec/layout.h"
#include "object/rounds/ordered_requests.h"
#include "object/rounds/write_round.h"

namespace dodeca {

// Consecutive encoded rows of a blob, by slot.

// What a round does about a synced owner that lacks pieces of the record.
enum class MissingPiecePolicy : std::uint8_t {
  kResend,  // The last batch is the whole blob.
  kRepair,  // The owner also decodes them from the other owners.
  kReject,  // The blob counts as lost.
};

// What the rounds of one record share. The rounds keep no other state.
struct RecordTransfer {
  explicit RecordTransfer(ClusterConnection& connection, bool may_be_stored = false)
      : is_repeated(may_be_stored), requests(connection.get_write_flow_control()) {
    last_batch_receivers.fill(kNoNode);
  }

  bool has_lost_blob() const { return repair_outcome == RepairOutcome::kBlobLost; }
  // Returns whether a repair has advanced since the last call, and no blob is lost.
  bool take_repair_progress() {
    if (repair_outcome != RepairOutcome::kProgress) return false;
    repair_outcome = RepairOutcome::kNoProgress;
    return true;
  }

  // Set by the writer.
  BlocksBySlot last_batch;  // Of the record's own blob. The earlier batches were streamed.
  WriteLane lane = WriteLane::kSmall;
  MissingPiecePolicy missing_piece_policy = MissingPiecePolicy::kRepair;
  std::optional<Tag> base_tag;  // Of a revision, whose blobs are not repaired once superseded.
  std::optional<TimePoint> arrival_time;  // Of the client's request.
  bool is_repeated = false;               // See PutWriteRequest.

  // Merged from the responses.
  Tag highest_tag;
  bool has_other_versions = false;
  bool is_key_stored = false;  // See PutWriteRequest.
  RepairOutcome repair_outcome = RepairOutcome::kNoProgress;
  bool is_fenced = false;    // The last round.
  SlotSet incomplete_slots;  // Have reported missing pieces.
  SlotSet unsynced_slots;    // By their last responses.

  OrderedRequests requests;
  std::array<NodeId, kSlotCount> last_batch_receivers{};  // kNoNode if it must be sent.
};

// Gets each response of a round, before the round counts it. It may be empty.
using ResponseObserver = std::function<void(SlotIndex, const PutWriteResponse&)>;

// Returns whether `response` counts toward a write quorum, if its owner is counted.
inline bool is_write_accepted(const PutWriteResponse& response) {
  return response.is_synced && response.has_pieces;
}

// Sends `request` until 10 counted owners hold its record and pieces. It sets the header, the
// blocks, should_repair and is_repeated. The references must outlive the task.
Task<Status> run_record_round(ClusterConnection& connection, const GroupRoute& route,
                              RecordTransfer& transfer, PutWriteRequest request,
                              ResponseObserver observe_response = {});

Failure make_lost_blob_error();

}  // namespace dodeca
