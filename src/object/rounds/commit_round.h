#pragma once

#include "object/rounds/record_round.h"

namespace dodeca {

// Saves `record`, which has its version. Requires: its pieces, if any, were staged under `route`.
inline Task<Status> run_commit_round(ClusterConnection& connection, const GroupRoute& route,
                                     RecordTransfer& transfer, WriteRecord record,
                                     ResponseObserver observe_response = {}) {
  PutWriteRequest request{.record = std::move(record)};
  // A ballot follows a stage that the owners have admitted, or it closes an upload or another
  // ballot. So a full owner admits it like a deletion.
  request.is_key_stored = request.record.key.is_register();
  if (transfer.arrival_time) {
    request.request_age = connection.get_runtime().get_time() - *transfer.arrival_time;
  }
  return run_record_round(connection, route, transfer, std::move(request),
                          std::move(observe_response));
}

// Runs the commit and the notice for `record`, and then for `upload_tombstone`, which closes the
// upload that `record` completes.
Task<Status> commit_and_notify(ClusterConnection& connection, const GroupRoute& route,
                               RecordTransfer& transfer, WriteRecord record,
                               std::optional<WriteRecord> upload_tombstone = {});

// Runs the commit and the notice for `record`. Returns the highest tag of its key that an owner
// reported.
Task<Result<Tag>> commit_record(ClusterConnection& connection, const GroupRoute& route,
                                WriteRecord record, bool is_repeated);

}  // namespace dodeca
