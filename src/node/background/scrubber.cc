#include "node/background/scrubber.h"

#include "common/log.h"
#include "node/state_file.h"

namespace dodeca {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr StateFile kProgressFile{"scrub-progress", {"DODESCRB", 1}};
constexpr std::uint64_t kCostPerWrite = 4096;
constexpr std::uint64_t kMinStepCost = 64 << 10;
constexpr std::uint64_t kMaxStepCost = 8 << 20;
constexpr RowIndex kRowsPerRead = 4;
constexpr std::size_t kListPageSize = 64;
// The pause after a step, in durations of that step. Competing clients lengthen the step, and so
// the pause.
constexpr int kPauseFactor = 3;
// How often per period a waiting scrubber notices that the amount of data has changed.
constexpr int kChecksPerPeriod = 64;
constexpr Duration kSaveInterval = 10s;
constexpr Duration kRetryDelay = 10s;

Duration convert_seconds(double seconds) { return std::chrono::ceil<Duration>(Seconds(seconds)); }

}  // namespace

Scrubber::Scrubber(Runtime& runtime, Directory& directory, Store& store)
    : runtime_(runtime), directory_(directory), store_(store), next_save_time_(runtime.get_time()) {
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
  Cursor& cursor = progress_.cursor;
  for (const ShardId shard : store_.list_shards()) {
    if (shard.group < cursor.group) continue;
    if (shard.group > cursor.group) cursor = {shard.group};
    const Status status = co_await scrub_shard(shard, max_cost);
    // kFailedPrecondition: the shard is being removed.
    if (!status && !has_error_code(status, ErrorCode::kFailedPrecondition)) co_return status;
    if (progress_.step_cost >= max_cost) co_return {};
  }
  cursor = {};
  progress_.step_cost += kCostPerWrite;  // A step without a cost would be repeated at once.
  co_return {};
}

Task<Status> Scrubber::scrub_shard(ShardId shard, std::uint64_t max_cost) {
  Cursor& cursor = progress_.cursor;
  while (true) {
    const auto writes = co_await store_.run_lookups(
        [&] { return store_.list_writes(shard, cursor.write, kListPageSize); });
    DODECA_CO_RETURN_IF_ERROR(writes);
    for (const WriteSummary& write : *writes) {
      if (write.id != cursor.write) cursor = {shard.group, write.id};
      DODECA_CO_RETURN_IF_ERROR(co_await scrub_write(shard, max_cost));
      if (progress_.step_cost >= max_cost) co_return {};
    }
    if (writes->size() < kListPageSize) co_return {};
    co_await runtime_.yield_to_event_loop();
  }
}

Task<Status> Scrubber::scrub_write(ShardId shard, std::uint64_t max_cost) {
  Cursor& cursor = progress_.cursor;
  const auto write = co_await store_.fetch_write(shard, cursor.write);
  DODECA_CO_RETURN_IF_ERROR(write);
  if (!*write) co_return {};
  const std::vector<BlobReference>& blobs = (*write)->record.blobs;
  for (; cursor.blob_index < blobs.size(); ++cursor.blob_index, cursor.row = 0) {
    const BlobReference& blob = blobs[cursor.blob_index];
    for (; cursor.row < get_row_count(blob.size); cursor.row += kRowsPerRead) {
      if (progress_.step_cost >= max_cost) co_return {};
      const auto blocks = co_await store_.read_blocks(shard, blob.id, cursor.row, kRowsPerRead);
      DODECA_CO_RETURN_IF_ERROR(blocks);
      for (const Block& block : *blocks) progress_.step_cost += block.data.size();
    }
  }
  // The index after the last blob marks the write as finished.
  if (cursor.blob_index == blobs.size()) {
    ++cursor.blob_index;
    progress_.step_cost += kCostPerWrite;
  }
  co_return {};
}

std::uint64_t Scrubber::get_total_cost() const {
  std::uint64_t cost = 0;
  for (const ShardId shard : store_.list_shards()) {
    const ShardStatus& status = *store_.find_shard(shard.group);
    cost += status.piece_bytes + status.write_count * kCostPerWrite;
  }
  return cost;
}

}  // namespace dodeca
