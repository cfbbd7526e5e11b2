#include "object/rounds/record_round.h"

#include "record/tag_revision.h"

namespace dodeca {
namespace {

// An owner may have to decode most of a large piece.
constexpr Duration kRepairRequestTimeout = 120s;

// A refused deletion stays staged on the other owners, in the space that they need to recover. So
// if the quorum depends on owners that have refused the last one, a first round asks only those.
std::optional<RoundOptions> make_full_owner_round_options(ClusterConnection& connection,
                                                          const GroupRoute& route,
                                                          const WriteRecord& record,
                                                          const RoundOptions& options) {
  const std::set<NodeId>& nodes =
      connection.get_write_flow_control().get_nodes_refusing_deletions();
  if (!record.is_staged_deletion || nodes.empty()) return std::nullopt;
  SlotSet full_slots;
  int missing_count = options.quorum_size;
  for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
    if (!options.eligible_slots.contains(slot)) continue;
    if (nodes.contains(route.holders[slot].node)) {
      full_slots.insert(slot);
    } else if (route.holders[slot].is_up || options.initial_slots.contains(slot)) {
      --missing_count;
    }
  }
  if (missing_count <= 0 || missing_count > full_slots.size()) return std::nullopt;
  RoundOptions first_options = options;
  first_options.quorum_size = missing_count;
  first_options.eligible_slots = first_options.initial_slots = full_slots;
  return first_options;
}

bool is_repair_useful(const RecordTransfer& transfer, const PutWriteResponse& response) {
  const std::optional<Tag>& base_tag = transfer.base_tag;
  const bool is_base_superseded = base_tag && response.highest_tag > base_tag &&
                                  !has_same_content(*response.highest_tag, *base_tag);
  return transfer.missing_piece_policy != MissingPiecePolicy::kReject && !is_base_superseded;
}

ReplyOutcome merge_response(RecordTransfer& transfer, SlotIndex slot,
                            const PutWriteResponse& response) {
  if (response.highest_tag > transfer.highest_tag) transfer.highest_tag = *response.highest_tag;
  transfer.has_other_versions |= response.has_other_versions;
  transfer.unsynced_slots.erase(slot);
  if (!response.is_synced) transfer.unsynced_slots.insert(slot);
  if (response.repair_outcome == RepairOutcome::kBlobLost ||
      (response.is_synced && !response.has_pieces && !is_repair_useful(transfer, response))) {
    transfer.repair_outcome = RepairOutcome::kBlobLost;
    return ReplyOutcome::kExhausted;
  }
  if (response.repair_outcome == RepairOutcome::kProgress && !transfer.has_lost_blob()) {
    transfer.repair_outcome = RepairOutcome::kProgress;
  }
  if (response.has_pieces) {
    transfer.incomplete_slots.erase(slot);
  } else {
    transfer.incomplete_slots.insert(slot);
    transfer.last_batch_receivers[slot] = kNoNode;
  }
  return is_write_accepted(response) ? ReplyOutcome::kAccepted : ReplyOutcome::kRetry;
}

}  // namespace

Task<Status> run_record_round(ClusterConnection& connection, const GroupRoute& route,
                              RecordTransfer& transfer, PutWriteRequest request,
                              ResponseObserver observe_response) {
  WriteFlowControl& flow = connection.get_write_flow_control();
  const bool is_stage = !request.record.version;
  const WriteCharge charge = compute_write_charge(
      transfer.lane, is_stage ? transfer.last_batch.front() : std::span<const Block>());
  RoundOptions options = make_write_round_options(connection, route, charge.lane);
  // Only a write's first request waits, so work that has begun finishes first.
  if (const SlotSet slots = options.eligible_slots & options.initial_slots;
      is_stage && !transfer.is_repeated && transfer.lane == WriteLane::kSmall &&
      !flow.has_credit(route, slots, charge.lane)) {
    co_await flow.wait_for_credit(route, slots, charge);
    options = make_write_round_options(connection, route, charge.lane);
  }
  const TimePoint start_time = connection.get_runtime().get_time();
  request.is_repeated = transfer.is_repeated;
  SlotSet asked_slots;
  SlotSet complete_slots;
  SlotSet accepted_slots;
  bool has_requested_repair = false;
  const auto send = [&](HolderIndex slot) {
    const Holder& owner = route.holders[slot];
    // Requests to one owner are ordered, so blocks that are still in flight are not sent again.
    const bool may_lack_blocks = (asked_slots - complete_slots).contains(slot);
    asked_slots.insert(slot);
    request.header = route.make_header(slot);
    request.blocks.clear();
    if (std::exchange(transfer.last_batch_receivers[slot], owner.node) != owner.node ||
        may_lack_blocks) {
      request.blocks = transfer.last_batch[slot];
    }
    request.should_repair = may_lack_blocks && transfer.incomplete_slots.contains(slot) &&
                            transfer.missing_piece_policy != MissingPiecePolicy::kResend;
    has_requested_repair |= request.should_repair;
    return OrderedRequests::Call{
        transfer.requests,
        owner,
        request,
        compute_write_charge(charge.lane, request.blocks),
        flow.scale_timeout(request.should_repair ? kRepairRequestTimeout : kMinWriteRequestTimeout),
        connection.get_map()->get_node(owner.node).start_epoch};
  };
  const auto handle = [&](HolderIndex slot, const PutWriteResponse& response) {
    if (observe_response) observe_response(slot, response);
    const ReplyOutcome outcome = merge_response(transfer, slot, response);
    complete_slots.erase(slot);
    if (response.has_pieces) complete_slots.insert(slot);
    if (outcome == ReplyOutcome::kAccepted) accepted_slots.insert(slot);
    return outcome;
  };
  Status status;
  if (auto first_options =
          make_full_owner_round_options(connection, route, request.record, options)) {
    status = co_await run_owner_round(connection, route, std::move(*first_options), send, handle);
    options = make_write_round_options(connection, route, charge.lane);
    options.accepted_slots = accepted_slots;
    options.initial_slots = options.initial_slots - accepted_slots;
  }
  if (status) {
    status = co_await run_owner_round(connection, route, std::move(options), send, handle);
  }
  transfer.is_fenced = has_error_code(status, ErrorCode::kStaleEpoch);
  // The time of a repair is not that of the owners' queues.
  if (status && !has_requested_repair) flow.record_quorum(route, charge, start_time);
  if (status) flow.record_omissions(route, route.counted_slots - asked_slots);
  // The fenced owners have discarded their blocks.
  if (!status && is_stage) transfer.last_batch_receivers.fill(kNoNode);
  co_return status;
}

Failure make_lost_blob_error() {
  return make_error(ErrorCode::kFailedPrecondition, "a linked blob has fewer than {} pieces",
                    kDataSlotCount);
}

}  // namespace dodeca
