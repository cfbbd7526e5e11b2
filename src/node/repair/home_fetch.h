#pragma once

// Fetches the pieces of recent small writes from the homes of their read copies. One lookup in a
// home's memory replaces the reads of 8 sources. journal/catch-up-from-copies.md has the gain.

#include "node/repair/block_recovery.h"

namespace dodeca {

// Returns the hash of the key of `record` if its writer may have sent its content to a home.
std::optional<std::uint64_t> find_copy_key_hash(const WriteRecord& record);

// `key_hashes` has the result of find_copy_key_hash for each range of `batch`. Returns the verified
// blocks of the ranges that a home has sent in time, and none for the others. That is no evidence.
Task<BatchBlocks> fetch_blocks_from_homes(ClusterConnection& connection, const BlockBatch& batch,
                                          std::span<const std::optional<std::uint64_t>> key_hashes,
                                          const RepairWindow::Reservation& reservation);

}  // namespace dodeca
