#pragma once

#include "client/object_client.h"

namespace dodeca {

// Aborts each upload that was created, and got its latest part, before `cutoff_time`. It continues
// after an error, and returns the last one.
Task<Status> abort_abandoned_uploads(ClusterConnection& connection, ObjectClient& client,
                                     WallTime cutoff_time);

// Applies the setting abandoned_upload_timeout at random intervals until it is cancelled. Any
// number of clients may run it at once.
Task<> run_upload_expiry(ClusterConnection& connection, ObjectClient& client);

}  // namespace dodeca
