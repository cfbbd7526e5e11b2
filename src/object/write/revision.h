#pragma once

#include "object/read/row_fetch.h"

namespace dodeca {

// See ObjectClient::revise_version.
Task<Status> write_revision(ReadContext& context, WriteRecord base, RevisionKind kind,
                            ObjectAttributes attributes);

}  // namespace dodeca
