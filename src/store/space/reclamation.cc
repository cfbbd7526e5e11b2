#include "store/space/reclamation.h"

#include "common/log.h"
#include "common/rare_path.h"
#include "store/space/compaction.h"

namespace dodeca::store {
namespace {

constexpr Duration kMinPassInterval = 50ms;
constexpr Duration kRetryInterval = 5s;
// The highest live fraction of a segment that is compacted always, and on a nearly full disk.
constexpr double kSparseFraction = 0.25;
constexpr double kNearlyFullFraction = 0.95;

struct ReclamationPlan {
  std::vector<SegmentId> dead_segments;
  std::optional<SegmentId> sparse_segment;
};

ReclamationPlan plan_reclamation(const StoreContext& context) {
  ReclamationPlan plan;
  std::uint64_t total_used_bytes = 0;
  std::uint64_t total_garbage_bytes = 0;
  double lowest_fraction = kNearlyFullFraction;
  for (const auto& [id, segment] : context.tables.segments.get_values()) {
    if (id >= context.tables.index_header.position.segment) break;
    const std::uint64_t used_bytes =
        segment.live_bytes + context.retained_blobs.get_pinned_bytes(id);
    if (used_bytes == 0) plan.dead_segments.push_back(id);
    total_used_bytes += used_bytes;
    if (segment.live_bytes == 0 || used_bytes >= segment.size) continue;
    total_garbage_bytes += segment.size - used_bytes;
    const double fraction = static_cast<double>(used_bytes) / static_cast<double>(segment.size);
    if (fraction >= lowest_fraction ||
        !context.budget.can_compact(context.tables.get_total_segment_size(), segment.live_bytes,
                                    /*is_pinned=*/used_bytes > segment.live_bytes)) {
      continue;
    }
    lowest_fraction = fraction;
    plan.sparse_segment = id;
  }
  const bool has_excess_garbage =
      total_garbage_bytes > total_used_bytes / 2 + 2 * context.budget.get_segment_size();
  if (lowest_fraction > kSparseFraction && !has_excess_garbage &&
      !context.budget.is_nearly_full(context.tables.get_total_segment_size())) {
    plan.sparse_segment.reset();
  }
  return plan;
}

Task<Status> delete_segments(StoreContext& context, std::vector<SegmentId> segments) {
  // After the flush, no restart references these segments or replays them.
  const Status status = co_await context.tables.flush();
  if (!status) {
    // The flush may need the very space of these segments. A restart would find them missing, and
    // then repeat the mutations that made them dead.
    std::erase_if(segments,
                  [&](SegmentId id) { return id >= context.tables.get_flushed_segment(); });
    if (!has_error_code(status, ErrorCode::kNoSpace) || segments.empty()) co_return status;
    count_rare_path("segments are deleted without an index flush");
  }
  for (const SegmentId segment : segments) {
    DODECA_CO_RETURN_IF_ERROR(co_await context.files.remove_segment(segment));
    context.tables.erase_segment(segment);
    log_info("removed file={}: it has no live bytes", format_segment_name(segment));
  }
  co_return Status();
}

// Returns whether it has made progress.
Task<Result<bool>> run_pass(StoreContext& context, LogWriter& log) {
  DODECA_CO_RETURN_IF_ERROR(co_await context.measure_space());
  const ReclamationPlan plan = plan_reclamation(context);
  if (!plan.dead_segments.empty()) {
    DODECA_CO_RETURN_IF_ERROR(co_await delete_segments(context, plan.dead_segments));
  }
  if (context.tables.is_write_back_blocked()) {
    DODECA_CO_RETURN_IF_ERROR(co_await context.tables.flush());
  }
  if (!plan.sparse_segment) co_return !plan.dead_segments.empty();
  DODECA_CO_RETURN_IF_ERROR(co_await compact_segment(context, log, *plan.sparse_segment));
  co_return context.tables.segments.get_value(*plan.sparse_segment).live_bytes == 0;
}

// A disk that becomes nearly full ends the interval early: a burst can consume the reserve in it.
Task<> wait_for_next_pass(StoreContext& context) {
  const auto is_nearly_full = [&context] {
    return context.budget.is_nearly_full(context.tables.get_total_segment_size());
  };
  const bool was_nearly_full = is_nearly_full();
  const TimePoint end_time = context.runtime.get_time() + kMinPassInterval;
  while (co_await context.reclamation_requested.wait_until(context.runtime, end_time)) {
    if (!was_nearly_full && is_nearly_full()) co_return;
  }
  while (!context.is_reclamation_requested) co_await context.reclamation_requested.wait();
}

}  // namespace

Task<> run_reclamation(StoreContext& context, LogWriter& log) {
  while (!context.failure.has_failed()) {
    context.is_reclamation_requested = false;
    const Result<bool> has_progressed = co_await run_pass(context, log);
    if (!has_progressed) {
      log_warning("space reclamation failed: {}", has_progressed.error().message);
      co_await context.runtime.sleep_for(kRetryInterval);
    } else if (!*has_progressed) {
      co_await wait_for_next_pass(context);
    }
  }
}

}  // namespace dodeca::store
