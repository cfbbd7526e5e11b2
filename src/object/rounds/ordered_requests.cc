#include "object/rounds/ordered_requests.h"

#include "common/rare_path.h"

namespace dodeca {

void OrderedRequests::start_call(const Call& call, Callback callback) {
  SlotState& state = (*states_)[call.request.header.shard.slot];
  if (state.pending_count == 0 || state.node != call.owner.node ||
      state.changed_epoch == call.request.header.changed_epoch ||
      call.start_epoch > state.changed_epoch) {
    send_request(*flow_, states_, call.owner, call.request, call.charge, call.timeout,
                 std::move(callback));
    return;
  }
  count_rare_path("repeated request waits for the fenced one");
  has_waited_ = true;
  // The round of a call that this replaces has ended.
  state.waiting_call = [flow = flow_, states = std::weak_ptr(states_), owner = call.owner,
                        request = call.request, charge = call.charge, timeout = call.timeout,
                        callback = std::move(callback)](const Status& status) {
    if (status) {
      send_request(*flow, states.lock(), owner, request, charge, timeout, callback);
    } else {
      callback(Failure(status.error()));
    }
  };
}

void OrderedRequests::send_request(WriteFlowControl& flow,
                                   const std::shared_ptr<SlotStates>& states, const Holder& owner,
                                   const PutWriteRequest& request, WriteCharge charge,
                                   Duration timeout, Callback callback) {
  const ShardHeader header = request.header;
  SlotState& state = (*states)[header.shard.slot];
  if (state.changed_epoch != header.changed_epoch) state = {owner.node, header.changed_epoch};
  ++state.pending_count;
  flow.prepare_call(owner, request, charge, timeout)
      .set_callback([&flow, states, header, node = owner.node,
                     is_deletion = request.record.is_staged_deletion,
                     callback = std::move(callback)](Result<PutWriteResponse> reply) {
        if (is_deletion && reply) flow.get_nodes_refusing_deletions().erase(node);
        if (is_deletion && has_error_code(reply, ErrorCode::kNoSpace))
          flow.get_nodes_refusing_deletions().insert(node);
        SlotState& latest = (*states)[header.shard.slot];
        if (latest.changed_epoch == header.changed_epoch && --latest.pending_count == 0 &&
            latest.waiting_call) {
          const bool has_failed = !reply && reply.error().code != ErrorCode::kStaleEpoch;
          std::exchange(latest.waiting_call, {})(has_failed ? Failure(reply.error()) : Status{});
        }
        callback(std::move(reply));
      });
}

}  // namespace dodeca
