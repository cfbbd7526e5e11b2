#pragma once

#include "object/rounds/record_round.h"

namespace dodeca {

// Makes the staged record of `request` and its pieces durable on a write quorum. It stays invisible
// to reads. See run_record_round for the parameters.
Task<Status> run_stage_round(ClusterConnection& connection, const GroupRoute& route,
                             RecordTransfer& transfer, PutWriteRequest request,
                             ResponseObserver observe_response = {});

// Stages the committed `record` of another writer. Returns kFailedPrecondition if owners lack
// pieces of its own blob, or if a linked blob has fewer than 8 pieces.
Task<Status> stage_record(ClusterConnection& connection, const GroupRoute& route,
                          WriteRecord record, ResponseObserver observe_response = {});

}  // namespace dodeca
