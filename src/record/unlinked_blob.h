#pragma once

#include "codec/erasure_code.h"
#include "record/write_record.h"

namespace dodeca {

// The begin_epoch of a blob that only downloads need. It is below every horizon of a collection,
// which returns the blob to its retention.
inline constexpr Epoch kSupersededBlobEpoch = 0;

// The whole rows of an unfinished upload, which no record links yet.
struct UnlinkedBlob {
  Epoch begin_epoch = 0;
  BlobId id;
  RowIndex end_row = 0;  // Earlier rows may be missing.
  // Of the upload's key. Empty if the upload began before feature version 4.
  std::optional<PlacementHash> placement_hash;
};

// The rows of a freed blob that a holder keeps for downloads.
struct SupersededBlob {
  BlobReference blob;  // Its size ends with the last of these rows, and includes their padding.
  RowIndex first_row = 0;
};

}  // namespace dodeca
