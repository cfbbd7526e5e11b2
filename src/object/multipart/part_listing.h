#pragma once

#include "object/read/row_fetch.h"
#include "protocol/multipart_protocol.h"

namespace dodeca {

// Implements ObjectClient::list_parts. Unless the owners disagree, it takes one round trip.
Task<Result<std::vector<PartVersion>>> read_part_versions(ReadContext& context,
                                                          ObjectKey upload_key, PartRange range);

}  // namespace dodeca
