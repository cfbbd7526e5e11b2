#pragma once

#include "object/object_client.h"
#include "object/read/row_fetch.h"

namespace dodeca {

// See ObjectClient::change_version. In a versioned bucket it is a conditional write, so it is
// ordered with the changes of the version's lock and with the conditional writes of the object.
Task<Result<std::optional<WriteRecord>>> apply_version_change(ReadContext& context,
                                                              ObjectKey version_key,
                                                              VersionChange change);

}  // namespace dodeca
