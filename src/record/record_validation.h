#pragma once

#include "common/result.h"
#include "record/write_record.h"

namespace dodeca {

// Returns kInvalidArgument if `record` has a field whose rules this release does not implement, so
// that storing or serving it as a plain record would be wrong.
Status check_record_support(const WriteRecord& record);

// Also returns kInvalidArgument if the fields of `record` contradict each other.
Status validate_record(const WriteRecord& record);

}  // namespace dodeca
