#include "store/space/reclamation.h"

#include "common/log.h"
#include "common/rare_path.h"
#include "store/space/compaction.h"

namespace dodeca::store {
namespace {

constexpr Duration kMinPassInterval = 50ms;
constexpr Duration kRetryInterval = 5s;
// The highest live fraction of a segment that is compacted always, and ever.
constexpr double kSparseFraction = 0.25;
constexpr double kMaxCompactedFraction = 0.95;
// Garbage may occupy this part of the space that the live bytes leave.
constexpr std::uint64_t kHeadroomDivisor = 8;

struct ReclamationPlan {
  std::vector<SegmentId> dead_segments;
  std::optional<SegmentId> sparse_segment;
};

class Reclaimer {
 public:
  Reclaimer(StoreContext& context, LogWriter& log)
      : context_(context), tables_(context.tables), log_(log) {}

  Task<> run_passes() {
    while (!context_.failure.has_failed()) {
      context_.is_reclamation_requested = false;
      const Result<bool> has_progressed = co_await run_pass();
      context_.is_reclaiming = has_progressed.value_or(false);
      context_.reclamation_advanced.notify_all();
      if (!has_progressed) {
        log_warning("space reclamation failed: {}", has_progressed.error().message);
        co_await context_.runtime.sleep_for(kRetryInterval);
      } else if (!*has_progressed) {
        co_await wait_for_next_pass();
      }
    }
  }

 private:
  bool is_nearly_full() const {
    return context_.budget.is_nearly_full(tables_.get_total_segment_size());
  }
  // The bytes that a compaction copies.
  std::uint64_t get_used_bytes(SegmentId id, const SegmentEntry& segment) const {
    return segment.live_bytes + context_.retained_blobs.get_pinned_bytes(id);
  }

  ReclamationPlan plan_pass() const {
    ReclamationPlan plan;
    std::uint64_t total_used_bytes = 0;
    std::uint64_t total_garbage_bytes = 0;
    double lowest_fraction = kMaxCompactedFraction;
    for (const auto& [id, segment] : tables_.segments.get_values()) {
      if (id >= tables_.index_header.position.segment) break;
      const std::uint64_t used_bytes = get_used_bytes(id, segment);
      total_used_bytes += used_bytes;
      if (used_bytes == 0) plan.dead_segments.push_back(id);
      if (used_bytes == 0 || blocked_segments_.contains(id) ||
          (segment.is_damaged && context_.damage_scan_group))
        continue;
      // Retained blobs expire by themselves.
      if (segment.live_bytes == 0 && !is_nearly_full()) continue;
      total_garbage_bytes += segment.size - std::min(segment.size, used_bytes);
      const double fraction =
          segment.is_damaged || context_.segments_to_rewrite.contains(id)
              ? 0
              : static_cast<double>(used_bytes) / static_cast<double>(segment.size);
      if (fraction >= lowest_fraction ||
          !context_.budget.can_compact(tables_.get_total_segment_size(), used_bytes))
        continue;
      lowest_fraction = fraction;
      plan.sparse_segment = id;
    }
    const std::uint64_t max_garbage_bytes =
        std::min(total_used_bytes / 2 + 2 * context_.budget.get_segment_size(),
                 context_.budget.get_headroom(total_used_bytes) / kHeadroomDivisor);
    if (lowest_fraction > kSparseFraction && total_garbage_bytes <= max_garbage_bytes &&
        !is_nearly_full()) {
      plan.sparse_segment.reset();
    }
    return plan;
  }

  Task<Status> delete_segments(std::vector<SegmentId> segments) {
    // After the flush, no restart references these segments or replays them.
    const Status status = co_await tables_.flush();
    if (!status) {
      // The flush may need the very space of these segments. A restart would find them missing, and
      // then repeat the mutations that made them dead.
      std::erase_if(segments, [&](SegmentId id) { return id >= tables_.get_flushed_segment(); });
      if (!has_error_code(status, ErrorCode::kNoSpace) || segments.empty()) co_return status;
      count_rare_path("segments are deleted without an index flush");
    }
    for (const SegmentId segment : segments) {
      DODECA_CHECK(tables_.segments.get_value(segment).live_bytes == 0);
      DODECA_CO_RETURN_IF_ERROR(co_await context_.files.remove_segment(segment));
      tables_.erase_segment(segment);
      context_.segments_to_rewrite.erase(segment);
      log_info("removed file={}: it has no live bytes", format_segment_name(segment));
    }
    co_return Status();
  }

  // Returns whether another pass may free more.
  Task<Result<bool>> run_pass() {
    DODECA_CO_RETURN_IF_ERROR(co_await context_.measure_space());
    const ReclamationPlan plan = plan_pass();
    context_.is_reclaiming = !plan.dead_segments.empty() || plan.sparse_segment;
    if (!plan.dead_segments.empty()) {
      DODECA_CO_RETURN_IF_ERROR(co_await delete_segments(plan.dead_segments));
      context_.reclamation_advanced.notify_all();
    }
    if (tables_.is_write_back_blocked()) DODECA_CO_RETURN_IF_ERROR(co_await tables_.flush());
    if (!plan.sparse_segment) {
      blocked_segments_.clear();
      co_return !plan.dead_segments.empty();
    }
    const SegmentId segment = *plan.sparse_segment;
    DODECA_CO_RETURN_IF_ERROR(co_await compact_segment(context_, log_, segment));
    if (get_used_bytes(segment, tables_.segments.get_value(segment)) > 0)
      blocked_segments_.insert(segment);
    co_return true;
  }

  // A disk that becomes nearly full ends the interval early: a burst can consume the reserve in it.
  Task<> wait_for_next_pass() {
    const bool was_nearly_full = is_nearly_full();
    const TimePoint end_time = context_.runtime.get_time() + kMinPassInterval;
    while (co_await context_.reclamation_requested.wait_until(context_.runtime, end_time)) {
      if (!was_nearly_full && is_nearly_full()) co_return;
    }
    while (!context_.is_reclamation_requested) co_await context_.reclamation_requested.wait();
  }

  StoreContext& context_;
  IndexTables& tables_;
  LogWriter& log_;
  // A running read or a shard's removal has kept their compaction from freeing them.
  std::set<SegmentId> blocked_segments_;
};

}  // namespace

Task<> run_reclamation(StoreContext& context, LogWriter& log) {
  Reclaimer reclaimer(context, log);
  co_await reclaimer.run_passes();
}

}  // namespace dodeca::store
