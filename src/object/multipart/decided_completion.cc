#include "object/multipart/decided_completion.h"

#include "common/upload_tombstone.h"
#include "object/read/quorum_read.h"
#include "object/write/quorum_write.h"

namespace dodeca {
namespace {

// A read leaves the object on 8 owners, and an acknowledgement needs 10.
Task<Status> save_object(ReadContext& context, const GroupRoute& route, ObjectKey key,
                         UploadId upload_id) {
  auto record = co_await read_highest_record(context, route, std::move(key));
  DODECA_CO_RETURN_IF_ERROR(record);
  if (!*record || (*record)->is_saved || (*record)->version->attributes.upload_id != upload_id)
    co_return Status{};
  co_return co_await QuorumWrite::save_read_record(context.connection, route, std::move(**record));
}

enum class CompletionState : std::uint8_t {
  kNone,
  kCovered,    // It is the last proposal, and the object has its version or a higher one.
  kEffective,  // It is also chosen.
};

// `ballot` is the promise of the object `key`.
Task<Result<CompletionState>> read_completion_state(ReadContext& context,
                                                    BallotRegisters& registers, Tag ballot,
                                                    ObjectKey key, UploadId upload_id) {
  using enum CompletionState;
  const auto* cached_id = context.accepted_uploads.use_value(increment_id(ballot.write_id));
  if (ballot == Tag() || (cached_id != nullptr && *cached_id != upload_id)) co_return kNone;

  const auto value = co_await registers.read_acceptance();
  DODECA_CO_RETURN_IF_ERROR(value);
  const auto& [acceptance, acceptance_tag] = *value;
  const std::optional<WriteRecord>& write = acceptance.last_write;
  if (!write) co_return kNone;
  context.accepted_uploads.put_value(acceptance_tag.write_id) =
      write->version->attributes.upload_id;
  if (write->version->attributes.upload_id != upload_id) co_return kNone;

  const auto latest = co_await registers.read_record(std::move(key));
  DODECA_CO_RETURN_IF_ERROR(latest);
  if (!*latest || (*latest)->version->tag < write->version->tag) co_return kNone;
  if ((*latest)->version->attributes.upload_id == upload_id) co_return kEffective;
  // The read has left the acceptance on 8 owners, so each ballot that is promised later adopts it.
  const Result<Tag> last_ballot = co_await registers.read_promise();
  DODECA_CO_RETURN_IF_ERROR(last_ballot);
  co_return *last_ballot <= acceptance_tag ? kEffective : kCovered;
}

Task<Result<bool>> read_completion_outcome(ReadContext& context, BallotRegisters& registers,
                                           ObjectKey upload_key) {
  const Result<Tag> ballot = co_await registers.read_promise();
  DODECA_CO_RETURN_IF_ERROR(ballot);
  if (*ballot == Tag() && upload_key.upload_id.begin_epoch >= registers.get_horizon())
    co_return false;
  const Result<CompletionState> state = co_await read_completion_state(
      context, registers, *ballot, {upload_key.bucket, upload_key.name}, upload_key.upload_id);
  DODECA_CO_RETURN_IF_ERROR(state);
  if (*state == CompletionState::kCovered)
    DODECA_CO_RETURN_IF_ERROR(co_await finish_decided_completion(context, upload_key));
  // A ballot or a checkpoint closes the upload before it removes the acceptance.
  const auto upload = co_await registers.read_record(std::move(upload_key));
  DODECA_CO_RETURN_IF_ERROR(upload);
  if (!*upload || (*upload)->version->is_tombstone) co_return true;
  if (*state != CompletionState::kEffective) co_return false;
  // A running checkpoint may have passed the acceptance before it was covered. Without a write
  // quorum this commit fails, and so does the checkpoint, which needs all owners.
  std::ignore = co_await registers.commit_record(
      make_upload_tombstone(**upload, draw_write_id(context.connection.get_runtime()),
                            context.connection.get_map()->epoch));
  co_return true;
}

}  // namespace

Task<Result<bool>> detect_closed_upload(ReadContext& context, ObjectKey upload_key) {
  const WriteRecord reader{.key = {upload_key.bucket, upload_key.name}};
  BallotRegisters registers(context, reader);
  registers.refresh_horizon();
  while (true) {
    Result<bool> is_closed = co_await read_completion_outcome(context, registers, upload_key);
    if (!registers.refresh_horizon()) co_return is_closed;
  }
}

Task<Status> finish_decided_completion(ReadContext& context, ObjectKey upload_key) {
  const ObjectKey key{upload_key.bucket, upload_key.name};
  ConditionArbiter arbiter(context, {});
  DODECA_CO_RETURN_IF_ERROR(
      co_await arbiter.finish_pending_write(key, [&](const WriteRecord& write) {
        return write.version->attributes.upload_id == upload_key.upload_id;
      }));
  const TimePoint deadline = context.connection.get_runtime().get_time() + kRetryTimeout;
  co_return co_await retry_while_fenced(
      context.connection, key, deadline, [&](const GroupRoute& route) {
        return save_object(context, route, key, upload_key.upload_id);
      });
}

}  // namespace dodeca
