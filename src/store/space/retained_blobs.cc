#include "store/space/retained_blobs.h"

namespace dodeca::store {
namespace {

// About 60 MB. Beyond it, the retention of the least recently used blob ends early.
constexpr std::size_t kMaxRetainedBlobCount = 1 << 18;
// Expiry is late by up to this duration, so that one timer event releases many blobs.
constexpr Duration kExpiryDelay = 500ms;

}  // namespace

PinnedExtents::PinnedExtents(std::shared_ptr<PinnedBytes> pinned_bytes, ExtentList extents)
    : pinned_bytes_(std::move(pinned_bytes)), extents_(std::move(extents)) {
  for (const Extent& extent : extents_) (*pinned_bytes_)[extent.segment] += extent.get_live_bytes();
}

PinnedExtents::~PinnedExtents() {
  for (const Extent& extent : extents_) {
    const auto position = pinned_bytes_->find(extent.segment);
    DODECA_CHECK(position != pinned_bytes_->end() && position->second >= extent.get_live_bytes());
    position->second -= extent.get_live_bytes();
    if (position->second == 0) pinned_bytes_->erase(position);
  }
}

void RetainedBlobs::retain_blob(GroupId group, const BlobId& blob, ExtentList extents) {
  const Key key{group, blob};
  if (const ExtentList* earlier_extents = renew_blob(group, blob)) {
    for (const Extent& extent : *earlier_extents) insert_extent(extents, extent);
    release_blob(key);
  }
  positions_[key] = queue_.emplace(queue_.end(), key, runtime_.get_time() + retention_,
                                   pinned_bytes_, std::move(extents));
  if (queue_.size() > kMaxRetainedBlobCount) release_blob(queue_.front().key);
  schedule_expiry();
}

const ExtentList* RetainedBlobs::renew_blob(GroupId group, const BlobId& blob) {
  const auto position = positions_.find({group, blob});
  if (position == positions_.end()) return nullptr;
  queue_.splice(queue_.end(), queue_, position->second);
  queue_.back().deadline = runtime_.get_time() + retention_;
  return &queue_.back().pin.get_extents();
}

const ExtentList* RetainedBlobs::find_blob(GroupId group, const BlobId& blob) const {
  const auto position = positions_.find({group, blob});
  return position == positions_.end() ? nullptr : &position->second->pin.get_extents();
}

void RetainedBlobs::relocate_blob(GroupId group, const BlobId& blob,
                                  const std::vector<Extent>& copies) {
  const auto position = positions_.find({group, blob});
  if (position == positions_.end()) return;
  const auto old_blob = position->second;
  ExtentList extents = old_blob->pin.get_extents();
  for (const Extent& copy : copies) insert_extent(extents, copy);
  position->second = queue_.emplace(old_blob, old_blob->key, old_blob->deadline, pinned_bytes_,
                                    std::move(extents));
  queue_.erase(old_blob);
}

void RetainedBlobs::release_group(GroupId group) {
  for (auto blob = queue_.begin(); blob != queue_.end();) {
    const Key key = (blob++)->key;
    if (key.first == group) release_blob(key);
  }
}

std::uint64_t RetainedBlobs::get_pinned_bytes(SegmentId segment) const {
  const auto position = pinned_bytes_->find(segment);
  return position == pinned_bytes_->end() ? 0 : position->second;
}

void RetainedBlobs::release_blob(Key key) {
  queue_.erase(positions_.at(key));
  positions_.erase(key);
}

void RetainedBlobs::release_expired_blobs() {
  while (!queue_.empty() && queue_.front().deadline <= runtime_.get_time()) {
    release_blob(queue_.front().key);
  }
  schedule_expiry();
  on_expiry_();
}

void RetainedBlobs::schedule_expiry() {
  if (queue_.empty() || timer_.is_pending()) return;
  runtime_.start_timer(timer_, queue_.front().deadline + kExpiryDelay,
                       [this] { release_expired_blobs(); });
}

}  // namespace dodeca::store
