#pragma once

#include "object/consensus/pending_write_finisher.h"
#include "object/object_client.h"

namespace dodeca {

// See ObjectClient::revise_version.
Task<Result<ObjectAttributes>> write_revision(ReadContext& context, PendingWriteFinisher& finisher,
                                              WriteRecord base, RevisionKind kind,
                                              AttributeUpdate update, Requester* requester);

}  // namespace dodeca
