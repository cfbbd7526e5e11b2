#include "object/cache/blob_list_cache.h"

namespace dodeca {

const std::vector<BlobReference>* BlobListCache::find_blobs(const WriteId& id) {
  const auto position = positions_.find(id);
  if (position == positions_.end()) return nullptr;
  entries_.splice(entries_.end(), entries_, position->second);
  return &position->second->blobs;
}

void BlobListCache::insert_blobs(const WriteId& id, std::vector<BlobReference> blobs) {
  if (positions_.contains(id)) return;
  total_blob_count_ += blobs.size();
  positions_[id] = entries_.insert(entries_.end(), {id, std::move(blobs)});
  while (total_blob_count_ > kMaxTotalBlobCount) {
    total_blob_count_ -= entries_.front().blobs.size();
    positions_.erase(entries_.front().id);
    entries_.pop_front();
  }
}

}  // namespace dodeca
