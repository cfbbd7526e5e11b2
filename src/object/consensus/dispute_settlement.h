#pragma once

#include "object/read/row_fetch.h"

namespace dodeca {

// For a reader that has left the disputed version `tag` of `key` on 8 owners, or has found the key
// absent if that is Tag{}. Returns true if no rebase of another version can supersede it, and false
// if the key has another version by now. It needs only 8 owners, unless a rebase needs a renewal.
Task<Result<bool>> settle_dispute(ReadContext& context, ObjectKey key, Tag tag);

}  // namespace dodeca
