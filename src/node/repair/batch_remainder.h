#pragma once

#include "node/repair/block_recovery.h"

namespace dodeca {

// The ranges of a batch that a first attempt has left incomplete.
class BatchRemainder {
 public:
  BatchRemainder(const BlockBatch& batch, const BatchBlocks& blocks) : remainder_(batch) {
    remainder_.ranges.clear();
    for (std::size_t index = 0; index < blocks.size(); ++index) {
      if (blocks[index] && blocks[index]->size() == batch.ranges[index].row_count) continue;
      indexes_.push_back(index);
      remainder_.ranges.push_back(batch.ranges[index]);
    }
  }

  bool is_empty() const { return indexes_.empty(); }
  const BlockBatch& get_batch() const { return remainder_; }
  // Replaces the incomplete ranges of `blocks` by the result for get_batch.
  void fill_blocks(BatchBlocks remaining_blocks, BatchBlocks& blocks) const {
    for (std::size_t position = 0; position < indexes_.size(); ++position)
      blocks[indexes_[position]] = std::move(remaining_blocks[position]);
  }

 private:
  BlockBatch remainder_;
  RangeIndexes indexes_;
};

}  // namespace dodeca
