#include "object/multipart/decided_completion.h"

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

// Returns the tag of the acceptance if its last write completes the upload, and the object `key`
// has that version or a higher one. `ballot` is the promise.
Task<Result<std::optional<Tag>>> find_covered_completion(ReadContext& context,
                                                         BallotRegisters& registers, Tag ballot,
                                                         ObjectKey key, UploadId upload_id) {
  const auto* cached_id = context.accepted_uploads.use_value(increment_id(ballot.write_id));
  if (ballot == Tag() || (cached_id != nullptr && *cached_id != upload_id)) co_return std::nullopt;

  const auto value = co_await registers.read_acceptance();
  DODECA_CO_RETURN_IF_ERROR(value);
  const auto& [acceptance, acceptance_tag] = *value;
  const std::optional<WriteRecord>& write = acceptance.last_write;
  if (!write) co_return std::nullopt;
  context.accepted_uploads.put_value(acceptance_tag.write_id) =
      write->version->attributes.upload_id;
  if (write->version->attributes.upload_id != upload_id) co_return std::nullopt;

  const auto latest = co_await registers.read_record(std::move(key));
  DODECA_CO_RETURN_IF_ERROR(latest);
  if (!*latest || (*latest)->version->tag < write->version->tag) co_return std::nullopt;
  co_return acceptance_tag;
}

Task<Result<bool>> read_completion_outcome(ReadContext& context, BallotRegisters& registers,
                                           ObjectKey upload_key) {
  Result<Tag> ballot = co_await registers.read_promise();
  DODECA_CO_RETURN_IF_ERROR(ballot);
  if (*ballot == Tag() && upload_key.upload_id.begin_epoch >= registers.get_horizon())
    co_return false;
  const auto acceptance_tag = co_await find_covered_completion(
      context, registers, *ballot, {upload_key.bucket, upload_key.name}, upload_key.upload_id);
  DODECA_CO_RETURN_IF_ERROR(acceptance_tag);
  if (*acceptance_tag) {
    // The read has left the acceptance on 8 owners, so each ballot that is promised later adopts
    // it.
    ballot = co_await registers.read_promise();
    DODECA_CO_RETURN_IF_ERROR(ballot);
    if (*ballot <= **acceptance_tag) co_return true;
    DODECA_CO_RETURN_IF_ERROR(co_await finish_decided_completion(context, upload_key));
  }
  // A ballot or a checkpoint closes the upload before it removes the acceptance.
  const auto upload = co_await registers.read_record(std::move(upload_key));
  DODECA_CO_RETURN_IF_ERROR(upload);
  co_return !*upload || (*upload)->version->is_tombstone;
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
