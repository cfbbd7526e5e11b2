#pragma once

#include "codec/erasure_code.h"
#include "common/write_record.h"

namespace dodeca {

// The whole rows of an unfinished upload, which no record links yet.
struct UnlinkedBlob {
  Epoch begin_epoch = 0;
  BlobId id;
  RowIndex end_row = 0;  // Earlier rows may be missing.
};

}  // namespace dodeca
