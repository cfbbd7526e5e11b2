#pragma once

#include "object/object_client.h"
#include "object/write/proposal_finisher.h"

namespace dodeca {

// See ObjectClient::revise_version.
Task<Result<ObjectAttributes>> write_revision(ReadContext& context, ProposalFinisher& finisher,
                                              WriteRecord base, RevisionKind kind,
                                              AttributeUpdate update,
                                              CancellationCheck is_cancelled);

}  // namespace dodeca
