#pragma once

// The requests with which a node has its missing blocks computed by another node.

#include "protocol/reconciliation_protocol.h"

namespace dodeca {

// Consecutive rows of a piece.
struct BlockRange {
  std::uint64_t get_byte_count() const {
    return std::min<std::uint64_t>(row_count * kMaxBlockSize,
                                   get_piece_size(blob.size) - first_row * kMaxBlockSize);
  }

  BlobReference blob;
  RowIndex first_row = 0;
  RowIndex row_count = 0;  // In [1, kMaxBlocksPerMessage].
  bool is_staged = false;  // The write that links the blob has no known version.
};

// The ranges of one shard that share their requests: at most kMaxRowsPerFetch rows.
struct BlockBatch {
  std::uint64_t count_bytes() const {
    std::uint64_t byte_count = 0;
    for (const BlockRange& range : ranges) byte_count += range.get_byte_count();
    return byte_count;
  }

  ShardId shard;
  std::vector<BlockRange> ranges;
  WorkClass work_class = WorkClass::kUrgent;
  bool is_rebuild = false;  // The sources charge the reads to the rebuild budget.
  // No row of a staged write that 3 slots lack is decoded, as after a refused PUT.
  bool requires_write_quorum = false;
  bool skips_renewal = false;  // See BlobRows.
};

// From kFeatureVersion4. The receiver, which holds header.shard, decodes the blocks of batch.shard
// in the same group. The absence of a block from the response is no evidence.
struct DecodePiecesRequest {
  static constexpr MethodId kMethod = MethodId::kDecodePieces;
  using Response = GetPiecesResponse;

  ShardHeader header;
  BlockBatch batch;
};

// A blob of less than one row, which may be the content of the read copy of `key_hash`.
struct CopiedBlob {
  std::uint64_t key_hash = 0;  // See compute_long_key_hash.
  BlobId id;
};

// From kFeatureVersion5. For each of up to kMaxRowsPerFetch blobs, the response has the block of
// `slot` if the receiver has the content in memory, as the home of a read copy. The absence of a
// block is no evidence, so no epoch fences the request.
struct EncodeCopiesRequest {
  static constexpr MethodId kMethod = MethodId::kEncodeCopies;
  using Response = GetPiecesResponse;

  SlotIndex slot = 0;
  std::vector<CopiedBlob> blobs;
  WorkClass work_class = WorkClass::kUrgent;
};

}  // namespace dodeca
