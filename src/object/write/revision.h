#pragma once

#include "object/object_client.h"
#include "object/read/row_fetch.h"

namespace dodeca {

// See ObjectClient::revise_version.
Task<Result<ObjectAttributes>> write_revision(ReadContext& context, WriteRecord base,
                                              RevisionKind kind, AttributeUpdate update);

}  // namespace dodeca
