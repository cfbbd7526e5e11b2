#pragma once

#include "runtime/fair_queue.h"
#include "runtime/synchronization.h"

namespace dodeca::store {

// The work that shares the time which clients' reads of small pieces leave on a disk.
enum class DiskClass : std::uint8_t {
  kRange,        // A client's short read of a large piece, or a repair that a client waits for.
  kStream,       // A client's long read.
  kReclamation,  // Demotion and compaction, which make room for writes.
  kRepair,
  kMove,  // Also the verification of a copy, and the audit.
  kScrub,
};

// Orders the requests to one disk. A client's read of a small piece starts at once. Other work runs
// in turns, whose classes share the disk's measured time by weight, and starts a request only while
// no such read is pending. So that read waits for at most one request per running turn.
class DiskQueue {
 public:
  // A hard disk spends 9% of such a turn on its seek.
  static constexpr std::uint64_t kMaxTurnSize = 16 << 20;
  // Bounds the wait of one request for clients, which can keep a disk busy indefinitely.
  static constexpr Duration kMaxYieldDuration = 100ms;

  // Counts as pending for its lifetime.
  class ClientRead {
   public:
    explicit ClientRead(DiskQueue& queue) : queue_(queue) { ++queue_.client_read_count_; }
    ClientRead(const ClientRead&) = delete;
    ~ClientRead();

   private:
    DiskQueue& queue_;
  };

  // Keeps the disk from its first wait_for_disk on, so that consecutive requests need no seek. Its
  // owner must not wait for another turn meanwhile.
  class Turn : public UnlinkingListHook {
   public:
    Turn(DiskQueue& queue, DiskClass disk_class) : queue_(queue), disk_class_(disk_class) {}
    Turn(const Turn&) = delete;
    ~Turn() { release_disk(); }

    // Call before each request of `size` bytes. After kMaxTurnSize, other turns run first.
    Task<> wait_for_disk(std::uint64_t size);
    void release_disk();

   private:
    friend class DiskQueue;
    DiskQueue& queue_;
    const DiskClass disk_class_;
    std::optional<TimePoint> start_time_;  // Set while it has the disk.
    std::uint64_t size_ = 0;
    Notifier granted_;
  };

  DiskQueue(Runtime& runtime, int concurrent_turn_count)
      : runtime_(runtime), free_turn_count_(concurrent_turn_count) {}

 private:
  void grant_turns();

  Runtime& runtime_;
  int free_turn_count_;
  FairQueue<Turn, 6> waiting_turns_{{1, 1, 1, 1, 2, 8}};  // By DiskClass.
  std::size_t client_read_count_ = 0;
  Notifier client_reads_finished_;
};

}  // namespace dodeca::store
