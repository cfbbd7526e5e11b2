#pragma once

// Rounds that spread the record of another writer.

#include "object/rounds/record_round.h"

namespace dodeca {

// Sends the record of `request`, which a read has found under `route`, until the quorum of
// `options` holds it. Unless `has_confirmed_pieces`, an owner counts only with its pieces, and
// repairs them. It bypasses the flow control of writes, for which a read must not wait.
Task<Status> write_back_record(ClusterConnection& connection, const GroupRoute& route,
                               PutWriteRequest request, RoundOptions options,
                               bool has_confirmed_pieces, ResponseObserver observe_response = {});

// Writes `record` back to a write quorum, and sends the notice.
Task<Status> save_read_record(ClusterConnection& connection, const GroupRoute& route,
                              WriteRecord record);

// Runs stage_record and commit_and_notify for the chosen `record`.
Task<Status> complete_record(ClusterConnection& connection, const GroupRoute& route,
                             WriteRecord record, std::optional<WriteRecord> upload_tombstone);

}  // namespace dodeca
