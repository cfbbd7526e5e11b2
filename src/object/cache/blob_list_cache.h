#pragma once

#include "common/eviction_list.h"
#include "record/write_record.h"

namespace dodeca {

// The long blob lists of recently read versions, so that owners need not send them with each read.
// The list of a write never changes, so an entry cannot become stale.
class BlobListCache {
 public:
  // Shorter lists are cheaper to receive from 8 owners than a cache miss is.
  static constexpr std::uint32_t kMaxUncachedBlobCount = 64;
  static constexpr std::size_t kMaxTotalBlobCount = 256 * 1024;  // 8 MiB.

  // The pointer is null after a miss, and valid until the next insertion.
  const std::vector<BlobReference>* find_blobs(const WriteId& id) { return lists_.use_value(id); }
  // Evicts the least recently used lists.
  void insert_blobs(const WriteId& id, std::vector<BlobReference> blobs) {
    std::vector<BlobReference>& list = lists_.put_value(id, blobs.size());
    list = std::move(blobs);
  }

 private:
  LruMap<WriteId, std::vector<BlobReference>> lists_{kMaxTotalBlobCount};
};

}  // namespace dodeca
