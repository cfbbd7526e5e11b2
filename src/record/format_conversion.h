#pragma once

// Converts between records and the formats 1 to 3, which lack the fields from WriteRecord::origin,
// Version::kind, ObjectAttributes::superseded_date, BlobReference::manifest and
// ObjectKey::version_id on. Every decoder calls WriteRecord::unpack_fields. No conversion changes
// an id, a tag or a state.

#include "record/write_record.h"

namespace dodeca {

// Returns the kind that follows from the tag and the id of `record`, which must have a version. The
// revisions of format 2 count as kConditional or kCopy, because their ids name no origin.
WriteKind infer_write_kind(const WriteRecord& record);

// Returns `id` with the low 32 bits by which format 3 names `origin`.
WriteId embed_origin(WriteId id, const WriteId& origin);

// Leaves of `record` what a process of feature version 3 stores. Requires: check_record_support
// accepts it.
void reduce_to_format_3(WriteRecord& record);

}  // namespace dodeca
