#pragma once

#include <array>
#include <memory>

#include "common/result.h"
#include "common/work_class.h"
#include "runtime/synchronization.h"

namespace dodeca::store {

// Divides the time of one disk between the reads of clients and all background work.
//
// Background work waits for a turn here, where it can expire, instead of in the queue of the disk.
// The classes share the turns by weight, and are charged their measured duration. While the disk is
// contended, one turn runs at a time, and each of its steps waits for a gap in the client reads.
// That wait is bounded, so clients that saturate the disk slow background work but never stop it.
// journal/disk-time-budget.md has the measurements.
class DiskTimeBudget {
 public:
  // The disk is contended this long after a client's read has had to wait for it.
  static constexpr Duration kContentionTimeout = 10s;

  // Ends at its destruction. The budget must outlive it.
  class Turn {
   public:
    Turn(DiskTimeBudget& budget, WorkClass work_class);
    Turn(const Turn&) = delete;
    ~Turn();

    // Call between two steps of the turn.
    Task<> yield_to_clients();

   private:
    DiskTimeBudget& budget_;
    const WorkClass work_class_;
    const TimePoint start_time_;
    TimePoint step_start_time_ = start_time_;
  };

  // Counts as pending for its lifetime.
  class ClientRead {
   public:
    explicit ClientRead(DiskTimeBudget& budget);
    ClientRead(const ClientRead&) = delete;
    ~ClientRead();

   private:
    DiskTimeBudget& budget_;
    const TimePoint start_time_;
  };

  explicit DiskTimeBudget(Runtime& runtime) : runtime_(runtime) {}

  // Returns null at once for kUrgent. Returns kOverloaded if the work has to wait, and could then
  // not finish by `deadline`. The turns of a class start in the order of their calls.
  Task<Result<std::unique_ptr<Turn>>> acquire_turn(WorkClass work_class,
                                                   TimePoint deadline = kNoDeadline);
  // Whether a client reads, or has read within kContentionTimeout, even from the page cache.
  bool has_clients() const {
    return client_read_count_ > 0 ||
           runtime_.get_time() < last_client_read_time_ + kContentionTimeout;
  }
  bool is_contended() const { return runtime_.get_time() < contention_end_time_; }

 private:
  struct TurnRequest : UnlinkingListHook {
    WorkClass work_class = WorkClass::kMaintenance;
    std::unique_ptr<Turn> turn;
    Notifier granted;
  };
  struct ClassQueue {
    int inverse_weight = 1;
    Duration virtual_time{};  // Advances by the duration of a turn times inverse_weight.
    UnlinkingList<TurnRequest> requests;
  };

  ClassQueue& get_queue(WorkClass work_class);
  // Returns null if no request is waiting.
  ClassQueue* find_next_queue();
  void finish_step(TimePoint start_time);
  // Returns the time from which background work may use the disk, unless a client read intervenes.
  TimePoint get_pause_end_time() const;
  void grant_turns();

  Runtime& runtime_;
  std::array<ClassQueue, 3> queues_{{{1}, {4}, {8}}};  // From kRepair on.
  Duration virtual_time_{};                            // At the start of the last turn.
  int running_turn_count_ = 0;
  int client_read_count_ = 0;
  Duration last_turn_duration_{};
  TimePoint contention_end_time_ = TimePoint::min();
  TimePoint last_client_read_time_ = TimePoint::min();
  Duration anticipation_{};  // For how long after its read a client is expected to read on.
  TimePoint max_pause_end_time_;
  Notifier client_reads_finished_;
  Timer pause_timer_;
};

}  // namespace dodeca::store
