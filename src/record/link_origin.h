#pragma once

// A stage has no tag and no attributes, so a write that links other blobs names their origin:
// Tag::write_id of a revision's base, or UploadId::write_id of a completion.

#include "record/write_record.h"

namespace dodeca {

// Format 3 has no field for the origin, so this also replaces 32 random bits of record.id.
void assign_origin(WriteRecord& record, const WriteId& origin);

// Requires: `record` links a blob of the object or upload that `origin` identifies.
bool has_origin(const WriteRecord& record, const WriteId& origin);

}  // namespace dodeca
