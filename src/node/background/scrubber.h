#pragma once

#include "map/settings.h"
#include "runtime/synchronization.h"
#include "store/store.h"

namespace dodeca {

// Reads every segment from the disk once per scrub_period, in steps that are spread over the
// period. The store discards a corrupt block, and reconciliation repairs it.
class Scrubber {
 public:
  // The references must outlive it. Nothing is read before the first set_settings.
  // Each pass ends with `scrub_node_files`, for the files outside the store.
  Scrubber(Runtime& runtime, Directory& directory, Store& store,
           std::function<Task<Status>()> scrub_node_files);

  void set_settings(const Settings& settings);

 private:
  // Kept on disk, so that a restart neither repeats a pass nor postpones a step.
  struct Progress {
    ScrubCursor cursor;
    WallTime step_time;
    std::uint64_t step_cost = 0;  // In bytes.
  };

  Task<> run_scrub();
  Task<> wait_for_next_step();
  Task<> save_progress();
  // Advances the cursor and adds to step_cost, until that reaches `max_cost` or the pass ends.
  Task<Status> run_step(std::uint64_t max_cost);
  std::uint64_t get_total_cost() const;

  Runtime& runtime_;
  Directory& directory_;
  Store& store_;
  const std::function<Task<Status>()> scrub_node_files_;
  Duration period_{};
  std::uint64_t bytes_per_second_ = 0;
  Progress progress_;
  TimePoint step_time_;  // Progress::step_time on the monotonic clock.
  TimePoint next_save_time_;
  Notifier settings_changed_;
  TaskScope tasks_;
};

}  // namespace dodeca
