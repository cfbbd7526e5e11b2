#pragma once

#include <list>
#include <map>

#include "common/write_record.h"

namespace dodeca {

// The long blob lists of recently read versions, so that owners need not send them with each read.
// The list of a write never changes, so an entry cannot become stale.
class BlobListCache {
 public:
  // Shorter lists are cheaper to receive from 8 owners than a cache miss is.
  static constexpr std::uint32_t kMaxUncachedBlobCount = 64;
  static constexpr std::size_t kMaxTotalBlobCount = 256 * 1024;  // 8 MiB.

  // The pointer is null after a miss, and valid until the next insertion.
  const std::vector<BlobReference>* find_blobs(const WriteId& id);
  // Evicts the least recently used lists.
  void insert_blobs(const WriteId& id, std::vector<BlobReference> blobs);

 private:
  struct Entry {
    WriteId id;
    std::vector<BlobReference> blobs;
  };

  std::list<Entry> entries_;  // The most recently used one is last.
  std::map<WriteId, std::list<Entry>::iterator> positions_;
  std::size_t total_blob_count_ = 0;
};

}  // namespace dodeca
