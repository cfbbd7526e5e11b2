#pragma once

#include "map/settings.h"
#include "runtime/synchronization.h"
#include "store/store.h"

namespace dodeca {

// Reads every stored block once per scrub_period, in steps that are spread over the period. The
// store discards a corrupt block, and reconciliation repairs it.
class Scrubber {
 public:
  // The references must outlive it. Nothing is read before the first set_settings.
  Scrubber(Runtime& runtime, Directory& directory, Store& store);

  void set_settings(const Settings& settings);

 private:
  // The next block to verify.
  struct Cursor {
    GroupId group{};
    WriteId write;
    std::uint32_t blob_index = 0;
    RowIndex row = 0;
  };
  // Kept on disk, so that a restart neither repeats a pass nor postpones a step.
  struct Progress {
    Cursor cursor;
    WallTime step_time;
    std::uint64_t step_cost = 0;  // In bytes; see get_total_cost.
  };

  Task<> run_scrub();
  Task<> wait_for_next_step();
  Task<> save_progress();
  // Each advances the cursor and adds to step_cost, until that reaches `max_cost`.
  Task<Status> run_step(std::uint64_t max_cost);
  Task<Status> scrub_shard(ShardId shard, std::uint64_t max_cost);
  Task<Status> scrub_write(ShardId shard, std::uint64_t max_cost);
  // Returns the piece bytes, plus a fixed amount per write for its seek.
  std::uint64_t get_total_cost() const;

  Runtime& runtime_;
  Directory& directory_;
  Store& store_;
  Duration period_{};
  std::uint64_t bytes_per_second_ = 0;
  Progress progress_;
  TimePoint step_time_;  // Progress::step_time on the monotonic clock.
  TimePoint next_save_time_;
  Notifier settings_changed_;
  TaskScope tasks_;
};

}  // namespace dodeca
