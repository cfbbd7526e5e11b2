#include "node/reconciliation/copy_refresher.h"

#include "common/log.h"
#include "common/rare_path.h"
#include "map/admission.h"
#include "runtime/work_scheduler.h"

namespace dodeca {
namespace {

constexpr Duration kPollInterval = 250ms;
constexpr Duration kRetryDelay = 1s;
// Each round of a refresh reads the records of the whole backlog, so the rounds grow up to this.
constexpr Duration kMaxRoundDuration = 1min;
constexpr std::size_t kListPageSize = 64;

}  // namespace

Task<> CopyRefresher::run_refreshes(ShardState& shard, const std::function<void()>& observer) {
  while (true) {
    co_await runtime_.sleep_for(kCopyLifetime);
    shard.expire_copy();
    Status status;
    do {
      co_await runtime_.sleep_for(kPollInterval);
      status = co_await copy_backlog(shard);
    } while (has_error_code(status, ErrorCode::kStaleEpoch));
    // The remainder after the switch has what a failed refresh has left.
    if (!status)
      log_debug("refresh of group={}: {}", to_integer(shard.id.group), status.error().message);
    while (
        !co_await repairer_.get_verifier().verify_pending_rows(shard.id, WorkClass::kMaintenance))
      co_await runtime_.sleep_for(kRetryDelay);
    shard.finish_copy();
    observer();
  }
}

Task<Status> CopyRefresher::copy_backlog(ShardState& shard) {
  if (!can_switch_to_destination(*connection_.get_map(), shard.id))
    co_return make_error(ErrorCode::kStaleEpoch, "the map holds the switch");
  const std::shared_ptr<Progress> progress = join_progress();
  for (Duration duration = kCopyLifetime;; duration = std::min(2 * duration, kMaxRoundDuration)) {
    const Result<Backlog> old_backlog = co_await measure_backlog(shard.id);
    DODECA_CO_RETURN_IF_ERROR(old_backlog);
    DODECA_CO_RETURN_IF_ERROR(
        co_await puller_.pull_from_all(shard.id, SlotSet::make_single(shard.id.slot)));
    const Result<Backlog> backlog = co_await measure_backlog(shard.id);
    DODECA_CO_RETURN_IF_ERROR(backlog);
    if (backlog->is_empty) co_return {};
    if (duration == kCopyLifetime) {
      progress->initial_backlog_bytes += backlog->byte_count;
    } else {
      progress->arrived_bytes +=
          backlog->byte_count - std::min(backlog->byte_count, old_backlog->byte_count);
    }
    // The remainders of the first switches put the throttle in debt, so the others must not wait.
    progress->has_diverged |= !is_converging(*progress);
    if (progress->has_diverged) {
      count_rare_path("writes outpace the refresh of a copy");
      co_return {};
    }
    count_rare_path("a held copy is refreshed");
    const TimePoint start_time = runtime_.get_time();
    const Status status =
        co_await repairer_.repair_shard(shard, {start_time}, start_time + duration);
    // After a longer round, the copy has missed further writes.
    if (runtime_.get_time() - start_time < (status ? kCopyLifetime : duration)) co_return status;
  }
}

Task<Result<CopyRefresher::Backlog>> CopyRefresher::measure_backlog(ShardId shard) {
  Backlog backlog;
  for (WriteId cursor;;) {
    const auto ids = co_await store_.run_lookups(
        [&] { return store_.list_incomplete_writes(shard, cursor, kListPageSize); });
    DODECA_CO_RETURN_IF_ERROR(ids);
    for (const WriteId& id : *ids) {
      backlog.is_empty = false;
      const auto write = co_await store_.fetch_write(shard, id);
      DODECA_CO_RETURN_IF_ERROR(write);
      if (!*write) continue;
      for (const BlobReference& blob : (*write)->record.blobs)
        backlog.byte_count += get_piece_size(blob.size);
    }
    if (ids->size() < kListPageSize) co_return backlog;
    cursor = ids->back();
    if (++cursor.random == 0) ++cursor.timestamp_us;
    co_await runtime_.get_scheduler().wait_for_turn(WorkClass::kMove, kListPageSize / 8);
  }
}

std::shared_ptr<CopyRefresher::Progress> CopyRefresher::join_progress() {
  std::shared_ptr<Progress> progress = progress_.lock();
  if (!progress)
    progress_ = progress = std::make_shared<Progress>(repairer_.get_traffic().moved_bytes);
  return progress;
}

// While this holds, the refreshes end within about twice the time of their initial backlog. Beyond
// it, they would only delay the moves and enlarge their remainders. The second term tolerates a
// single large write.
bool CopyRefresher::is_converging(const Progress& progress) const {
  const std::uint64_t moved_bytes =
      repairer_.get_traffic().moved_bytes - progress.initial_moved_bytes;
  return progress.arrived_bytes <= moved_bytes / 2 + progress.initial_backlog_bytes / 8;
}

}  // namespace dodeca
