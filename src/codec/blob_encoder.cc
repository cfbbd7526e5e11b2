#include "codec/blob_encoder.h"

namespace dodeca {

// A chunk that arrives in one buffer is not copied.
void BlobEncoder::append_prefix(Buffer& data) {
  const std::size_t filled_size = size_ % kRowSize;
  const Buffer prefix = data.take_prefix(std::min(data.size(), kRowSize - filled_size));
  if (filled_size == 0) {
    chunks_.push_back(prefix);
  } else {
    Buffer& chunk = chunks_.back();
    if (chunk.size() < kRowSize) {
      const Buffer first_part = std::exchange(chunk, Buffer::allocate_exactly(kRowSize));
      std::ranges::copy(first_part.get_view(), chunk.get_mutable_data());
    }
    std::ranges::copy(prefix.get_view(), chunk.get_mutable_data() + filled_size);
  }
  size_ += prefix.size();
  if (size_ % (get_stripe_row_count() * kRowSize) == 0) ready_end_row_ = size_ / kRowSize;
}

void BlobEncoder::end_blob() { ready_end_row_ = get_row_count(size_); }

void BlobEncoder::encode_next_row(const BlobId& blob, BlocksBySlot& blocks) {
  const RowIndex row = next_row_++;
  DODECA_CHECK(row < ready_end_row_);
  const RowIndex whole_row_count = size_ / kRowSize;
  std::array<Block, kSlotCount> row_blocks;
  if (row == whole_row_count) {
    row_blocks = encode_row(blob, row, chunks_.front().get_slice(0, size_ % kRowSize));
    chunks_.clear();
  } else {
    const RowIndex run_row = row % get_stripe_row_count();
    const RowIndex run_row_count =
        std::min(get_stripe_row_count(), whole_row_count - (row - run_row));
    std::array<Buffer, kDataSlotCount> data;
    for (int slot = 0; slot < kDataSlotCount; ++slot) {
      const RowIndex block = slot * run_row_count + run_row;
      Buffer& chunk = chunks_[block / kDataSlotCount];
      const RowIndex position = block % kDataSlotCount;
      data[slot] = chunk.get_slice(position * kMaxBlockSize, kMaxBlockSize);
      // A chunk that begins in the previous run is needed until the last row.
      if (position == kDataSlotCount - 1 && run_row >= position) chunk = {};
    }
    row_blocks = encode_data_blocks(blob, row, std::move(data));
    if (run_row + 1 == run_row_count)
      chunks_.erase(chunks_.begin(), chunks_.begin() + run_row_count);
  }
  for (int slot = 0; slot < kSlotCount; ++slot) blocks[slot].push_back(std::move(row_blocks[slot]));
}

}  // namespace dodeca
