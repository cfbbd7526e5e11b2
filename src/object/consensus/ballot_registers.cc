#include "object/consensus/ballot_registers.h"

#include "cluster/owner_round.h"
#include "object/rounds/commit_round.h"
#include "record/register_key.h"

namespace dodeca {

Epoch BallotRegisters::get_checkpoint_horizon() const {
  const MapPointer map = connection_.get_map();
  return map->get_group(get_group_of_key(*map, writer_.key)).checkpoint.horizon;
}

TimePoint BallotRegisters::compute_round_deadline() const {
  return connection_.get_runtime().get_time() +
         connection_.get_write_flow_control().scale_timeout(kMinWriteRequestTimeout);
}

bool BallotRegisters::refresh_horizon() {
  const Epoch previous_horizon = std::exchange(horizon_, get_checkpoint_horizon());
  if (horizon_ != previous_horizon) settled_tag_.reset();
  return horizon_ != previous_horizon;
}

bool BallotRegisters::is_record_collected(const std::optional<WriteRecord>& record) const {
  return !record || is_due_tombstone(*record, horizon_);
}

Task<Result<std::optional<WriteRecord>>> BallotRegisters::read_record(ObjectKey key) {
  const bool is_own_key = key == writer_.key;
  auto record = co_await run_round([&](const GroupRoute& route, bool /*is_repeated*/) {
    return read_highest_record(context_, route, key,
                               {.settled_tag = is_own_key ? settled_tag_ : std::nullopt});
  });
  if (record && is_own_key) settled_tag_ = *record ? (*record)->version->tag : Tag();
  co_return record;
}

Task<Result<std::optional<WriteRecord>>> BallotRegisters::read_unsettled_record(
    SlotSet initial_slots) {
  co_return co_await run_round([&](const GroupRoute& route, bool /*is_repeated*/) {
    return read_highest_record(context_, route, writer_.key,
                               {.initial_slots = initial_slots, .ignores_disputes = true});
  });
}

Task<Result<Tag>> BallotRegisters::commit_record(WriteRecord record) {
  co_return co_await run_round([&](const GroupRoute& route, bool is_repeated) {
    return dodeca::commit_record(connection_, route, record, is_repeated);
  });
}

Task<Result<Tag>> BallotRegisters::write_register(WriteRecord record) {
  if (quorum_ == Quorum::kWrite) return commit_record(std::move(record));
  return commit_on_read_quorum(std::move(record));
}

Task<Result<Tag>> BallotRegisters::commit_on_read_quorum(WriteRecord record) {
  co_return co_await run_round([&](const GroupRoute& route, bool is_repeated) {
    return put_on_read_quorum(route, {.record = record, .is_repeated = is_repeated});
  });
}

Task<Result<Tag>> BallotRegisters::put_on_read_quorum(const GroupRoute& route,
                                                      PutWriteRequest request) {
  Tag highest_tag;
  const auto send = [&](HolderIndex slot) {
    request.header = route.make_header(slot);
    return connection_.get_rpc_client().prepare_call(route.holders[slot].address, request,
                                                     kReadRequestTimeout);
  };
  const auto handle = [&](HolderIndex /*slot*/, const PutWriteResponse& response) {
    if (response.highest_tag > highest_tag) highest_tag = *response.highest_tag;
    return response.is_synced ? ReplyOutcome::kAccepted : ReplyOutcome::kRetry;
  };
  DODECA_CO_RETURN_IF_ERROR(co_await run_owner_round(
      connection_, route,
      {.initial_slots = get_responsive_slots(connection_, route, kUnreachableDuration),
       .retry_deadline = connection_.get_runtime().get_time() + kRetryTimeout},
      send, handle));
  co_return highest_tag;
}

Task<Result<Tag>> BallotRegisters::read_promise() {
  const auto record = co_await read_record(make_register_key(writer_.key, Register::kPromise));
  DODECA_CO_RETURN_IF_ERROR(record);
  co_return is_record_collected(*record) ? Tag() : (*record)->version->tag;
}

Task<Result<std::pair<Acceptance, Tag>>> BallotRegisters::read_acceptance() {
  auto record = co_await read_record(make_register_key(writer_.key, Register::kAcceptance));
  DODECA_CO_RETURN_IF_ERROR(record);
  if (is_record_collected(*record)) co_return std::pair<Acceptance, Tag>();
  Version& version = *(*record)->version;
  auto acceptance = decode_acceptance(std::move(version.attributes));
  DODECA_CO_RETURN_IF_ERROR(acceptance);
  co_return std::pair(std::move(*acceptance), std::move(version.tag));
}

Task<Result<bool>> BallotRegisters::write_promise(Tag previous, std::uint64_t priority) {
  // The id is even, which leaves the next one for the acceptance.
  const WriteId id{writer_.id.timestamp_us, connection_.get_runtime().generate_random() << 1};
  previous = std::max(previous, own_ballot_);
  own_ballot_ = {std::max(connection_.get_map()->epoch, previous.epoch),
                 previous.counter + 1 + priority, id};
  WriteRecord promise{id,
                      writer_.begin_epoch,
                      make_register_key(writer_.key, Register::kPromise),
                      {},
                      Version{own_ballot_, true}};
  const Result<Tag> highest_ballot = co_await write_register(std::move(promise));
  DODECA_CO_RETURN_IF_ERROR(highest_ballot);
  co_return *highest_ballot <= own_ballot_;
}

Task<Result<bool>> BallotRegisters::write_acceptance(const Acceptance& acceptance) {
  const WriteId id = increment_id(own_ballot_.write_id);
  WriteRecord record{id,
                     writer_.begin_epoch,
                     make_register_key(writer_.key, Register::kAcceptance),
                     {},
                     Version{{own_ballot_.epoch, own_ballot_.counter, id}, true}};
  record.version->attributes = encode_acceptance(acceptance);
  DODECA_CO_RETURN_IF_ERROR(co_await write_register(std::move(record)));
  // A ballot that this read misses is promised later, and so reads the acceptance.
  const Result<Tag> highest_ballot = co_await read_promise();
  DODECA_CO_RETURN_IF_ERROR(highest_ballot);
  co_return *highest_ballot == own_ballot_;
}

}  // namespace dodeca
