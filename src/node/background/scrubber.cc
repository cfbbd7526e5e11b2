#include "node/background/scrubber.h"

#include "common/log.h"
#include "node/disk_ownership.h"
#include "node/state_file.h"
#include "runtime/work_scheduler.h"

namespace dodeca {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr StateFile kProgressFile{"scrub-progress", {"DODESCRB", 2}};
constexpr std::uint64_t kMinStepCost = 256 << 10;
constexpr std::uint64_t kMaxStepCost = 8 << 20;
// The pause after a step, in durations of that step. Competing clients lengthen the step, and so
// the pause.
constexpr int kPauseFactor = 3;
// How often per period a waiting scrubber notices that the amount of data has changed.
constexpr int kChecksPerPeriod = 64;
constexpr Duration kSaveInterval = 10s;
constexpr Duration kRetryDelay = 10s;

Duration convert_seconds(double seconds) { return std::chrono::ceil<Duration>(Seconds(seconds)); }

}  // namespace

Scrubber::Scrubber(Runtime& runtime, Directory& directory, Store& store,
                   std::function<Task<Status>()> scrub_node_files)
    : runtime_(runtime),
      directory_(directory),
      store_(store),
      scrub_node_files_(std::move(scrub_node_files)),
      next_save_time_(runtime.get_time()) {
  tasks_.spawn(run_scrub());
}

void Scrubber::set_settings(const Settings& settings) {
  if (period_ == settings.scrub_period && bytes_per_second_ == settings.scrub_bytes_per_second) {
    return;
  }
  period_ = settings.scrub_period;
  bytes_per_second_ = settings.scrub_bytes_per_second;
  settings_changed_.notify_all();
}

Task<> Scrubber::run_scrub() {
  while (period_ == 0s) co_await settings_changed_.wait();
  const auto saved_progress = co_await load_state_file<Progress>(directory_, kProgressFile);
  if (!saved_progress) log_warning("the scrub starts again: {}", saved_progress.error().message);
  if (has_error_code(saved_progress, ErrorCode::kIoError)) store_.record_read_error();
  if (saved_progress && *saved_progress) progress_ = **saved_progress;
  // A wrong wall clock shifts only the first step, and by less than a period.
  step_time_ = runtime_.get_time() -
               std::clamp<Duration>(runtime_.get_wall_time() - progress_.step_time, 0s, period_);
  while (true) {
    co_await wait_for_next_step();
    step_time_ = runtime_.get_time();
    progress_.step_time = runtime_.get_wall_time();
    progress_.step_cost = 0;
    const std::uint64_t cost_per_second =
        std::min<std::uint64_t>(get_total_cost() / (period_ / 1s), bytes_per_second_);
    const Status status =
        co_await run_step(std::clamp(cost_per_second, kMinStepCost, kMaxStepCost));
    const Duration step_duration = runtime_.get_time() - step_time_;
    if (status) {
      co_await save_progress();
    } else {
      log_debug("scrub step failed: {}", status.error().message);
    }
    co_await runtime_.sleep_for(status ? kPauseFactor * step_duration : kRetryDelay);
  }
}

Task<> Scrubber::wait_for_next_step() {
  while (true) {
    TimePoint wake_time = runtime_.get_time() + std::max<Duration>(period_ / kChecksPerPeriod, 1s);
    if (const std::uint64_t total_cost = get_total_cost(); total_cost > 0) {
      const auto step_cost = static_cast<double>(progress_.step_cost);
      const TimePoint due_time =
          step_time_ +
          convert_seconds(std::max(Seconds(period_).count() * std::min(step_cost / total_cost, 1.0),
                                   step_cost / bytes_per_second_));
      if (due_time <= runtime_.get_time()) co_return;
      wake_time = std::min(wake_time, due_time);
    }
    co_await settings_changed_.wait_until(runtime_, wake_time);
  }
}

Task<> Scrubber::save_progress() {
  // A save must not create a file in a directory that has been emptied.
  if (runtime_.get_time() < next_save_time_ || !store_.check_disk()) co_return;
  next_save_time_ = runtime_.get_time() + kSaveInterval;
  if (const Status status = co_await save_state_file(directory_, kProgressFile, progress_);
      !status) {
    log_warning("cannot save file={}: {}", kProgressFile.name, status.error().message);
  }
}

Task<Status> Scrubber::run_step(std::uint64_t max_cost) {
  // Verifying four pages costs about as much as repairing one small piece.
  co_await runtime_.get_scheduler().wait_for_turn(WorkClass::kMaintenance,
                                                  max_cost / kPageSize / 4);
  while (progress_.step_cost < max_cost) {
    const auto size =
        co_await store_.scrub_next_range(progress_.cursor, max_cost - progress_.step_cost);
    DODECA_CO_RETURN_IF_ERROR(size);
    // A step without a cost would be repeated at once.
    progress_.step_cost += *size > 0 ? *size : kPageSize;
    if (*size > 0) continue;
    if (const Status status = co_await scrub_node_files_(); !status)
      log_warning("cannot scrub the node's files: {}", status.error().message);
    break;
  }
  co_return {};
}

std::uint64_t Scrubber::get_total_cost() const {
  return has_stored_writes(store_) ? store_.get_usage().used_bytes : 0;
}

}  // namespace dodeca
