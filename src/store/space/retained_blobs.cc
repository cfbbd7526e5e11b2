#include "store/space/retained_blobs.h"

namespace dodeca::store {
namespace {

// Expiry is late by up to this duration, so that one timer event releases many blobs.
constexpr Duration kExpiryDelay = 500ms;
constexpr std::uint64_t kMaxTinyPieceSize = 512;

bool is_tiny_blob(const ExtentList& extents) {
  return extents.size() == 1 && extents.front().rows.first_row == 0 &&
         extents.front().rows.get_data_size() <= kMaxTinyPieceSize;
}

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
  RetainedBlob& retained = blobs_.put_value({group, blob});
  if (retained.pin) {
    for (const Extent& extent : retained.pin->get_extents()) insert_extent(extents, extent);
  }
  may_have_tiny_blobs_ |= is_tiny_blob(extents);
  retained.deadline = runtime_.get_time() + retention_;
  retained.pin.emplace(pinned_bytes_, std::move(extents));
  schedule_expiry();
}

const ExtentList* RetainedBlobs::renew_blob(GroupId group, const BlobId& blob) {
  RetainedBlob* retained = blobs_.use_value({group, blob});
  if (retained == nullptr) return nullptr;
  retained->deadline = runtime_.get_time() + retention_;
  retained->was_renewed = true;
  return &retained->pin->get_extents();
}

const ExtentList* RetainedBlobs::find_blob(GroupId group, const BlobId& blob) const {
  const RetainedBlob* retained = blobs_.find_value({group, blob});
  return retained == nullptr ? nullptr : &retained->pin->get_extents();
}

void RetainedBlobs::relocate_blob(GroupId group, const BlobId& blob,
                                  const std::vector<Extent>& copies) {
  RetainedBlob* retained = blobs_.find_value({group, blob});
  if (retained == nullptr) return;
  ExtentList extents = retained->pin->get_extents();
  for (const Extent& copy : copies) insert_extent(extents, copy);
  retained->pin.emplace(pinned_bytes_, std::move(extents));
}

void RetainedBlobs::release_group(GroupId group) {
  blobs_.erase_keys_if([group](const Key& key) { return key.first == group; });
}

bool RetainedBlobs::release_tiny_blobs() {
  if (!std::exchange(may_have_tiny_blobs_, false)) return false;
  bool has_released = false;
  blobs_.erase_keys_if([&](const Key& key) {
    const RetainedBlob& retained = *blobs_.find_value(key);
    const bool is_released = !retained.was_renewed && is_tiny_blob(retained.pin->get_extents());
    has_released |= is_released;
    return is_released;
  });
  return has_released;
}

std::vector<RetainedBlobs::Key> RetainedBlobs::list_keys(bool includes_unrenewed) {
  std::vector<Key> keys;
  for (const auto& entry : blobs_) {
    if (entry.value.was_renewed || includes_unrenewed) keys.push_back(entry.key);
  }
  return keys;
}

std::vector<BlobId> RetainedBlobs::list_needed_blobs(GroupId group, bool includes_unrenewed) {
  // A download renews four times per retention period.
  const Duration stall = measure_stall_();
  const TimePoint min_deadline = runtime_.get_time() + retention_ / 2 - stall;
  includes_unrenewed |= stall > Duration();
  std::vector<BlobId> ids;
  std::vector<BlobId> unrenewed_ids;
  for (const auto& entry : blobs_) {
    if (entry.key.first != group) continue;
    if (entry.value.was_renewed) {
      ids.push_back(entry.key.second);
    } else if (includes_unrenewed && entry.value.deadline >= min_deadline) {
      unrenewed_ids.push_back(entry.key.second);
    }
  }
  ids.insert(ids.end(), unrenewed_ids.begin(), unrenewed_ids.end());
  return ids;
}

std::uint64_t RetainedBlobs::get_pinned_bytes(SegmentId segment) const {
  const auto position = pinned_bytes_->find(segment);
  return position == pinned_bytes_->end() ? 0 : position->second;
}

void RetainedBlobs::release_expired_blobs() {
  const TimePoint now = runtime_.get_time();
  const Duration stall = measure_stall_();
  while (!blobs_.is_empty() && blobs_.get_oldest().value.deadline + stall <= now) {
    blobs_.erase_value(blobs_.get_oldest().key);
  }
  schedule_expiry();
  on_expiry_();
}

void RetainedBlobs::schedule_expiry() {
  if (blobs_.is_empty() || timer_.is_pending()) return;
  const TimePoint expiry_time = std::max(blobs_.get_oldest().value.deadline, runtime_.get_time());
  runtime_.start_timer(timer_, expiry_time + kExpiryDelay, [this] { release_expired_blobs(); });
}

}  // namespace dodeca::store
