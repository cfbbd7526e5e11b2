#pragma once

#include "codec/erasure_code.h"
#include "record/write_record.h"

namespace dodeca {

// Why a holder stores blocks.
enum class BlobPurpose : std::uint8_t {
  kWrite,     // A write links them, or will when its upload ends.
  kDownload,  // They are superseded. The next collection keeps them only while they are read.
};

// Where a blob of kDownload sorts among the unlinked ones: below the horizon of every collection.
inline constexpr Epoch kDownloadBlobEpoch = 0;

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
