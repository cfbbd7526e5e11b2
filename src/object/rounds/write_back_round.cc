#include "object/rounds/write_back_round.h"

#include "object/rounds/commit_round.h"
#include "object/rounds/notice_round.h"
#include "object/rounds/stage_round.h"

namespace dodeca {

Task<Status> save_read_record(ClusterConnection& connection, const GroupRoute& route,
                              WriteRecord record) {
  RecordTransfer transfer(connection, /*may_be_stored=*/true);
  DODECA_CO_RETURN_IF_ERROR(co_await run_record_round(connection, route, transfer,
                                                      {.record = record, .is_write_back = true}));
  if (transfer.has_other_versions) send_saved_notice(connection, route, std::move(record));
  co_return Status{};
}

Task<Status> complete_record(ClusterConnection& connection, const GroupRoute& route,
                             WriteRecord record, std::optional<WriteRecord> upload_tombstone) {
  DODECA_CO_RETURN_IF_ERROR(co_await stage_record(connection, route, record));
  RecordTransfer transfer(connection, /*may_be_stored=*/true);
  co_return co_await commit_and_notify(connection, route, transfer, std::move(record),
                                       std::move(upload_tombstone));
}

}  // namespace dodeca
