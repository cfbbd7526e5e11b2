#pragma once

// While an owner is down, the writer parks that owner's blocks on the next slot, as an unlinked
// blob. The owner then copies them instead of reading 8 slots. The write horizon frees them.

#include "codec/erasure_code.h"

namespace dodeca {

constexpr SlotIndex get_parking_slot(SlotIndex slot) { return (slot + 1) % kSlotCount; }
constexpr BlobId get_parked_blob_id(const BlobId& blob, SlotIndex slot) {
  return {blob.timestamp_us, mix_bits(blob.random + slot + 1)};
}

// Turns a block of `slot` into one of the parked blob on the parking slot. The checksum that this
// displaces takes the entry of `slot`, which unpark_block computes again.
Block park_block(const BlobId& blob, SlotIndex slot, Block block);
// Requires: `block` passed verify_block for the parked blob and the parking slot.
Block unpark_block(const BlobId& blob, SlotIndex slot, Block block);

}  // namespace dodeca
