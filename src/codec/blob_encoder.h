#pragma once

#include <boost/container/small_vector.hpp>

#include "codec/layout.h"

namespace dodeca {

// Turns the bytes of one blob into its rows. A row is ready once its stripe is complete. The
// encoder releases the bytes of a stripe gradually, while its rows are taken.
class BlobEncoder {
 public:
  explicit BlobEncoder(BlobLayout layout = {}) : layout_(layout) {}

  // Takes a non-empty prefix of `data`, of at most kRowSize bytes. Requires: the blob has not
  // ended.
  void append_prefix(Buffer& data);
  // Makes all remaining rows ready. It may be repeated.
  void end_blob();
  // Appends the blocks of the next row. Requires: get_ready_row_count() > 0.
  void encode_next_row(const BlobId& blob, BlocksBySlot& blocks);

  BlobLayout get_blob_layout() const { return layout_; }
  std::uint64_t get_size() const { return size_; }
  RowIndex get_encoded_row_count() const { return next_row_; }
  RowIndex get_ready_row_count() const { return ready_end_row_ - next_row_; }
  // The ready rows, and the others that have begun.
  RowIndex get_buffered_row_count() const { return get_row_count(size_) - next_row_; }

 private:
  RowIndex get_stripe_row_count() const { return get_layout(layout_).get_stripe_row_count(); }

  BlobLayout layout_;
  std::uint64_t size_ = 0;
  // kRowSize consecutive bytes each, from the start of the stripe of next_row_ on. The last one may
  // be longer than its content.
  boost::container::small_vector<Buffer, 2> chunks_;
  RowIndex next_row_ = 0;
  RowIndex ready_end_row_ = 0;
};

}  // namespace dodeca
