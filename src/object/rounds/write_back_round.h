#pragma once

// Rounds that save the record of another writer on a write quorum.

#include "cluster/group_route.h"

namespace dodeca {

// Saves `record`, which a read has returned under `route`.
Task<Status> save_read_record(ClusterConnection& connection, const GroupRoute& route,
                              WriteRecord record);

// Runs stage_record and commit_and_notify for the chosen `record`.
Task<Status> complete_record(ClusterConnection& connection, const GroupRoute& route,
                             WriteRecord record, std::optional<WriteRecord> upload_tombstone);

}  // namespace dodeca
