#include "object/rounds/commit_round.h"

#include "object/rounds/notice_round.h"
#include "object/versioning/version_label.h"

namespace dodeca {

// The tombstone frees the parts, so it follows the saved object. After a crash between the rounds,
// the key's next ballot or checkpoint closes the upload.
Task<Status> commit_and_notify(ClusterConnection& connection, const GroupRoute& route,
                               RecordTransfer& transfer, WriteRecord record,
                               std::optional<WriteRecord> upload_tombstone) {
  DODECA_CO_RETURN_IF_ERROR(co_await run_commit_round(connection, route, transfer, record));
  // The notice spares a repeated completion its write-back.
  if ((transfer.has_other_versions || upload_tombstone) &&
      !needs_head_refresh(*connection.get_map(), record, transfer.highest_tag)) {
    send_saved_notice(connection, route, std::move(record));
  }
  if (upload_tombstone) {
    DODECA_CO_RETURN_IF_ERROR(co_await commit_record(
        connection, route, std::move(*upload_tombstone), transfer.is_repeated));
  }
  co_return Status{};
}

Task<Result<Tag>> commit_record(ClusterConnection& connection, const GroupRoute& route,
                                WriteRecord record, bool is_repeated) {
  RecordTransfer transfer(connection, is_repeated);
  DODECA_CO_RETURN_IF_ERROR(
      co_await commit_and_notify(connection, route, transfer, std::move(record)));
  co_return std::move(transfer.highest_tag);
}

}  // namespace dodeca
