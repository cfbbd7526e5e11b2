#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "common/eviction_list.h"
#include "runtime/runtime.h"
#include "store/log/log_format.h"

namespace dodeca::store {

// The bytes per segment that a read may still access, whether or not the index references them.
using PinnedBytes = boost::unordered_flat_map<SegmentId, std::uint64_t>;

// Prevents the deletion of the segments of some extents while it exists.
class PinnedExtents {
 public:
  PinnedExtents(std::shared_ptr<PinnedBytes> pinned_bytes, ExtentList extents);
  PinnedExtents(PinnedExtents&& other) noexcept
      : pinned_bytes_(std::move(other.pinned_bytes_)),
        extents_(std::exchange(other.extents_, {})) {}
  PinnedExtents& operator=(const PinnedExtents&) = delete;
  ~PinnedExtents();

  const ExtentList& get_extents() const { return extents_; }

 private:
  // Shared, because a read can be cancelled after the store is destroyed.
  std::shared_ptr<PinnedBytes> pinned_bytes_;
  ExtentList extents_;
};

// Keeps freed blobs readable for the retention period. They are not in the index, so a crash
// ends the retention.
class RetainedBlobs {
 public:
  using Key = std::pair<GroupId, BlobId>;

  // `on_expiry` runs after a timer has released blobs. The result of `measure_stall` extends every
  // retention.
  RetainedBlobs(Runtime& runtime, Duration retention, std::function<void()> on_expiry,
                std::function<Duration()> measure_stall)
      : runtime_(runtime),
        retention_(retention),
        on_expiry_(std::move(on_expiry)),
        measure_stall_(std::move(measure_stall)) {}

  void retain_blob(GroupId group, const BlobId& blob, ExtentList extents);
  // Restarts the retention of the blob. Returns null if it is not retained.
  const ExtentList* renew_blob(GroupId group, const BlobId& blob);
  // Returns null if the blob is not retained.
  const ExtentList* find_blob(GroupId group, const BlobId& blob) const;
  // Reads the rows of `copies` from there, if the blob is retained. Its deadline stays.
  void relocate_blob(GroupId group, const BlobId& blob, const std::vector<Extent>& copies);
  void release_group(GroupId group);
  // Ends the retention of the unrenewed blobs that are about as small as the records of a deletion.
  // Returns whether there was one.
  bool release_tiny_blobs();
  std::vector<Key> list_keys(bool includes_unrenewed);
  // Returns the renewed blobs of `group`. With `includes_unrenewed`, or during a stall, they are
  // followed by those whose first renewal may still come.
  std::vector<BlobId> list_needed_blobs(GroupId group, bool includes_unrenewed);

  PinnedExtents pin_extents(ExtentList extents) { return {pinned_bytes_, std::move(extents)}; }
  std::uint64_t get_pinned_bytes(SegmentId segment) const;

 private:
  // About 60 MB. Beyond it, the retention of the least recently used blob ends early.
  static constexpr std::size_t kMaxBlobCount = 1 << 18;

  struct RetainedBlob {
    TimePoint deadline;
    std::optional<PinnedExtents> pin;  // Always set.
    bool was_renewed = false;
  };

  void release_expired_blobs();
  void schedule_expiry();

  Runtime& runtime_;
  const Duration retention_;
  std::function<void()> on_expiry_;
  std::function<Duration()> measure_stall_;
  std::shared_ptr<PinnedBytes> pinned_bytes_ = std::make_shared<PinnedBytes>();
  LruMap<Key, RetainedBlob> blobs_{kMaxBlobCount};  // The oldest has the earliest deadline.
  bool may_have_tiny_blobs_ = false;
  Timer timer_;
};

}  // namespace dodeca::store
