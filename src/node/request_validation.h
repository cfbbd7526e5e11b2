#pragma once

// Checks of the data that a node receives, before it reaches the store.

#include "client/node_protocol.h"
#include "map/cluster_map.h"

namespace dodeca {

Status validate_record(const ClusterMap& map, GroupId group, const WriteRecord& record);

// Checks the number of blocks, the order of their rows and their checksums.
Status validate_blocks(const BlobId& blob, SlotIndex slot, const std::vector<Block>& blocks);

// Returns whether `block` is a row of `blob` and has the size of that row's blocks.
bool has_expected_size(const BlobReference& blob, const Block& block);

}  // namespace dodeca
