#pragma once

// Checks of the data that a node receives, before it reaches the store.

#include "map/cluster_map.h"
#include "protocol/node_protocol.h"

namespace dodeca {

// Refuses a block, stage or commit of a write that began before the write horizon.
Status check_write_horizon(const ClusterMap& map, GroupId group, Epoch begin_epoch);
// Applies the write horizon and the deletion of buckets to `request`.
Status check_write_allowed(const ClusterMap& map, const PutWriteRequest& request);

Status validate_record(const ClusterMap& map, GroupId group, const WriteRecord& record);

// Checks the number of blocks, the order of their rows and their checksums.
Status validate_blocks(const BlobId& blob, SlotIndex slot, const std::vector<Block>& blocks);

// Returns whether `block` is a row of `blob` and has the size of that row's blocks.
bool has_expected_size(const BlobReference& blob, const Block& block);

}  // namespace dodeca
