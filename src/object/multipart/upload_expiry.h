#pragma once

#include "object/object_client.h"

namespace dodeca {

// Applies the setting abandoned_upload_timeout at random intervals until it is cancelled. Any
// number of clients may run it at once. Ages come from the map's epoch_ages, so no wall clock
// matters.
Task<> run_upload_expiry(ClusterConnection& connection, ObjectClient& client);

}  // namespace dodeca
