#include "node/copies/copy_encoder.h"

#include "object/cache/read_copy.h"
#include "runtime/work_scheduler.h"

namespace dodeca {
namespace {

// The wake-up for a turn would cost more than encoding this many blobs.
constexpr std::size_t kMaxUnscheduledBlobCount = 8;

std::vector<Block> encode_copy_block(const CopyTable& table, const CopiedBlob& blob,
                                     SlotIndex slot) {
  const CopyTable::Entry* entry = table.peek_copy(blob.key_hash);
  if (entry == nullptr || get_total_size(entry->copy.content) > kMaxVolatileCopySize) return {};
  const std::optional<VerifiedCopy> copy = decode_copy(entry->copy);
  if (!copy || !copy->content || copy->content->empty()) return {};
  const BlobReference& linked_blob = copy->record.blobs.front();
  if (linked_blob.id != blob.id || linked_blob.size != copy->content->size()) return {};
  // A partial row is the same in every layout.
  static_assert(kMaxVolatileCopySize < kRowSize);
  return {std::move(encode_row(blob.id, 0, *copy->content)[slot])};
}

}  // namespace

Task<Result<GetPiecesResponse>> encode_copies(Runtime& runtime, const CopyTable& table,
                                              EncodeCopiesRequest request) {
  if (request.slot >= kSlotCount || request.blobs.size() > kMaxRowsPerFetch) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "slot={} must be below {}, and blob_count={} at most {}", request.slot,
                         kSlotCount, request.blobs.size(), kMaxRowsPerFetch);
  }
  if (request.blobs.size() > kMaxUnscheduledBlobCount)
    co_await runtime.get_scheduler().wait_for_turn(request.work_class, request.blobs.size() / 4);
  GetPiecesResponse response;
  response.blocks.reserve(request.blobs.size());
  for (const CopiedBlob& blob : request.blobs)
    response.blocks.push_back(encode_copy_block(table, blob, request.slot));
  co_return response;
}

}  // namespace dodeca
