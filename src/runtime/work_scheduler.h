#pragma once

#include <array>

#include "common/work_class.h"
#include "runtime/synchronization.h"

namespace dodeca {

// Gives the background work of one event loop the capacity that clients leave.
//
// Background work runs in steps, and waits for a turn before each. One iteration of the event loop
// starts steps of about kSliceCost, so a request waits for at most one slice. While clients are
// active, a pause follows each slice, in proportion to the time for which the thread has recently
// waited for a CPU. The classes share the slices by weight, so none starves.
// journal/scheduler.md has the measurements.
class WorkScheduler {
 public:
  // A unit of cost is about the work for one small record or piece.
  static constexpr std::uint64_t kSliceCost = 64;
  static constexpr Duration kMaxPause = 50ms;
  // While no client waits for this event loop, a pause only spares the others on its CPU.
  static constexpr Duration kMaxPauseOutOfService = 12ms;

  static constexpr std::uint64_t compute_cost(std::uint64_t record_count,
                                              std::uint64_t byte_count) {
    return record_count + byte_count / (32 << 10);
  }

  explicit WorkScheduler(Runtime& runtime) : runtime_(runtime) {}

  // Resumes in a later iteration of the event loop, or at once for kUrgent. The steps of a class
  // start in the order of their calls.
  Task<> wait_for_turn(WorkClass work_class, std::uint64_t cost);
  void record_client_request() {
    last_client_time_ = runtime_.get_time();
    ++client_request_count_;
  }
  // Many clients wait for the reply to this request, so no poll is delayed while such ones arrive.
  void record_shared_request() { last_shared_request_time_ = runtime_.get_time(); }
  std::optional<TimePoint> get_last_shared_request_time() const {
    return last_shared_request_time_;
  }
  std::uint64_t get_client_request_count() const { return client_request_count_; }
  void set_out_of_service(bool is_out_of_service);
  // Returns the present pause after a slice.
  Duration get_pause() const;

 private:
  struct Turn : UnlinkingListHook {
    std::uint64_t cost = 0;
    Notifier granted;
  };
  struct ClassQueue {
    std::uint64_t inverse_weight = 1;
    std::uint64_t virtual_time = 0;  // Advances by the cost of a turn times inverse_weight.
    UnlinkingList<Turn> turns;
  };

  // Returns null if no turn is waiting.
  ClassQueue* find_next_queue();
  void schedule_slice();
  void start_slice();

  Runtime& runtime_;
  std::array<ClassQueue, 3> queues_{{{1}, {4}, {8}}};  // From kRepair on.
  std::uint64_t virtual_time_ = 0;                     // At the start of the last turn.
  std::optional<TimePoint> last_client_time_;
  std::optional<TimePoint> last_shared_request_time_;
  std::uint64_t client_request_count_ = 0;
  bool is_out_of_service_ = false;
  TimePoint next_slice_time_;
  Timer timer_;
};

}  // namespace dodeca
