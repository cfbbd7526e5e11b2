#include "object/multipart/decided_completion.h"

#include "object/consensus/commands/settlement.h"
#include "object/read/quorum_read.h"
#include "object/rounds/write_back_round.h"

namespace dodeca {
namespace {

// A read leaves the object on 8 owners, and an acknowledgement needs 10.
Task<Status> save_object(ReadContext& context, const GroupRoute& route, ObjectKey key,
                         UploadId upload_id) {
  auto record = co_await read_highest_record(context, route, std::move(key));
  DODECA_CO_RETURN_IF_ERROR(record);
  if (!*record || (*record)->is_saved || (*record)->version->attributes.upload_id != upload_id)
    co_return Status{};
  co_return co_await save_read_record(context.connection, route, std::move(**record));
}

}  // namespace

Task<Status> finish_decided_completion(ReadContext& context, ObjectKey upload_key) {
  const ObjectKey key{upload_key.bucket, upload_key.name};
  DODECA_CO_RETURN_IF_ERROR(co_await settle_key(context, key, [&](const WriteRecord& write) {
    return write.version->attributes.upload_id == upload_key.upload_id;
  }));
  const TimePoint deadline = context.connection.get_runtime().get_time() + kRetryTimeout;
  co_return co_await retry_while_fenced(
      context.connection, key, deadline, [&](const GroupRoute& route) {
        return save_object(context, route, key, upload_key.upload_id);
      });
}

}  // namespace dodeca
