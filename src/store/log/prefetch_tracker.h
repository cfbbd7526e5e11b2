#pragma once

#include "codec/stored_block.h"
#include "runtime/synchronization.h"

namespace dodeca::store {

// The rows that are being read into the page cache.
struct PrefetchTracker {
  // Counts as running for its lifetime.
  struct Prefetch : UnlinkingListHook {
    Prefetch(PrefetchTracker& owner, BlobRows prefetched_rows)
        : tracker(owner), rows(prefetched_rows) {
      tracker.running.push_back(*this);
    }
    ~Prefetch() { tracker.finished.notify_all(); }

    PrefetchTracker& tracker;
    BlobRows rows;
  };

  bool contains_row(const BlobId& blob, RowIndex row) const {
    return std::ranges::any_of(running, [&](const Prefetch& prefetch) {
      return prefetch.rows.blob == blob && row - prefetch.rows.first_row < prefetch.rows.row_count;
    });
  }

  UnlinkingList<Prefetch> running;
  Notifier finished;
};

}  // namespace dodeca::store
