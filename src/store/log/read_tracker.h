#pragma once

#include "common/result.h"
#include "common/time.h"
#include "runtime/task.h"

namespace dodeca::store {

// The reads in progress. It bounds their buffers, and reveals a disk that has stopped answering.
class ReadTracker {
 public:
  static constexpr std::uint64_t kMaxPendingBytes = 128 << 20;

  // Counts as pending for its lifetime.
  class PendingRead : public UnlinkingListHook {
   public:
    PendingRead(ReadTracker& tracker, TimePoint start_time, std::uint64_t size)
        : tracker_(tracker), start_time_(start_time), size_(size) {
      tracker_.pending_bytes_ += size_;
      tracker_.reads_.push_back(*this);
    }
    PendingRead(const PendingRead&) = delete;
    ~PendingRead() { tracker_.pending_bytes_ -= size_; }

   private:
    friend class ReadTracker;
    ReadTracker& tracker_;
    TimePoint start_time_;
    std::uint64_t size_;
  };

  Status check_admission() const {
    if (pending_bytes_ < kMaxPendingBytes) return {};
    return make_error(ErrorCode::kOverloaded, "read queue is full: pending_bytes={} limit={}",
                      pending_bytes_, kMaxPendingBytes);
  }
  void record_completion(TimePoint start_time, TimePoint now) {
    if (now - start_time >= kMinQueuedLatency) last_completion_time_ = now;
  }
  // How long reads have been pending without a completion by the device.
  Duration get_stall_duration(TimePoint now) const {
    if (reads_.empty()) return {};
    return now - std::max(reads_.front().start_time_, last_completion_time_);
  }

 private:
  // A faster read has not waited in a long queue. The page cache may have served it.
  static constexpr Duration kMinQueuedLatency = 100ms;

  TimePoint last_completion_time_;
  UnlinkingList<PendingRead> reads_;  // Oldest first.
  std::uint64_t pending_bytes_ = 0;
};

}  // namespace dodeca::store
