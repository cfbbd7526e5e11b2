#include "store/space/reclamation.h"

#include "common/log.h"
#include "common/rare_path.h"
#include "store/space/compaction.h"
#include "store/space/demotion.h"

namespace dodeca::store {
namespace {

constexpr Duration kMinPassInterval = 50ms;
constexpr Duration kRetryInterval = 5s;
// The highest live fraction of a segment that is compacted always, and ever.
constexpr double kSparseFraction = 0.25;
constexpr double kMaxCompactedFraction = 0.95;
// A demotion frees more of the fast directory than the compaction of a segment above this fraction.
constexpr double kDemotedFraction = 0.5;
// Garbage may occupy this part of the space that the live bytes leave. That of the fast directory
// is of no use to the operator, and each copy wears the flash.
constexpr std::uint64_t kHeadroomDivisor = 8;
constexpr std::uint64_t kFastHeadroomDivisor = 2;

// The sealed segments of one directory.
struct DirectorySurvey {
  std::uint64_t used_bytes = 0;  // Live or retained.
  std::uint64_t garbage_bytes = 0;
  std::optional<SegmentId> sparse_segment;
  double lowest_fraction = kMaxCompactedFraction;

  // Keeps sparse_segment only if its compaction is due.
  void apply_thresholds(const SpaceBudget& budget, std::uint64_t max_garbage_bytes,
                        bool is_nearly_full) {
    max_garbage_bytes = std::min(max_garbage_bytes, used_bytes / 2 + 2 * budget.get_segment_size());
    if (lowest_fraction > kSparseFraction && garbage_bytes <= max_garbage_bytes && !is_nearly_full)
      sparse_segment.reset();
  }
};

struct ReclamationPlan {
  std::vector<SegmentId> dead_segments;
  std::optional<SegmentId> sparse_segment;
  std::vector<SegmentId> demoted_segments;  // Only without a sparse_segment.
};

class Reclaimer {
 public:
  Reclaimer(StoreContext& context, LogWriter& log)
      : context_(context), tables_(context.tables), log_(log) {
    if (context.slow_tier) demotion_.emplace(context, log);
  }

  Task<> run_passes() {
    while (!context_.failure.has_failed()) {
      context_.is_reclamation_requested = false;
      const Result<bool> has_progressed = co_await run_pass();
      if (!has_progressed) context_.is_reclaiming = false;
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
    return context_.is_log_nearly_full() || context_.is_slow_tier_nearly_full();
  }
  bool is_near_compaction_limit() const {
    return context_.budget.is_near_compaction_limit(context_.get_log_size(),
                                                    context_.get_unflushed_bytes());
  }
  // The bytes that a compaction copies.
  std::uint64_t get_used_bytes(SegmentId id, const SegmentEntry& segment) const {
    return segment.live_bytes + context_.retained_blobs.get_pinned_bytes(id);
  }

  bool needs_rewrite(SegmentId id) const {
    return tables_.segments.get_value(id).is_damaged || context_.segments_to_rewrite.contains(id) ||
           context_.files.is_unlinked(id);
  }

  bool can_compact(SegmentId segment, std::uint64_t used_bytes) const {
    if (!context_.files.get_layout().is_on_slow_tier(segment))
      return context_.budget.can_compact(context_.get_log_size(), used_bytes);
    const SlowTier& tier = *context_.slow_tier;
    return tier.segment_bytes + used_bytes <= tier.budget.get_file_system_limit();
  }

  // Returns whether the segment is dead.
  bool survey_segment(SegmentId id, const SegmentEntry& segment, DirectorySurvey& survey) const {
    const std::uint64_t used_bytes = get_used_bytes(id, segment);
    if (used_bytes == 0) return context_.is_sealed(id) && !undeletable_segments_.contains(id);
    survey.used_bytes += used_bytes;
    // Retained blobs expire by themselves.
    if (blocked_segments_.contains(id) || context_.segments_held_by_quarantine.contains(id) ||
        (segment.is_damaged && context_.damage_scan_group) ||
        (segment.live_bytes == 0 && !is_nearly_full())) {
      return false;
    }
    survey.garbage_bytes += segment.size - std::min(segment.size, used_bytes);
    const double fraction =
        needs_rewrite(id) ? 0 : static_cast<double>(used_bytes) / static_cast<double>(segment.size);
    if (fraction < survey.lowest_fraction && can_compact(id, used_bytes)) {
      survey.lowest_fraction = fraction;
      survey.sparse_segment = id;
    }
    return false;
  }

  ReclamationPlan plan_pass() {
    ReclamationPlan plan;
    DirectorySurvey log;
    DirectorySurvey slow;
    for (const auto& [id, segment] : tables_.segments.get_values()) {
      DirectorySurvey& survey = context_.files.get_layout().is_on_slow_tier(id) ? slow : log;
      if ((context_.is_sealed(id) || context_.files.is_unlinked(id)) &&
          survey_segment(id, segment, survey))
        plan.dead_segments.push_back(id);
    }
    const std::uint64_t divisor = demotion_ ? kFastHeadroomDivisor : kHeadroomDivisor;
    log.apply_thresholds(context_.budget, context_.budget.get_headroom(log.used_bytes) / divisor,
                         is_nearly_full());
    plan.sparse_segment = log.sparse_segment;
    if (!demotion_ || (log.sparse_segment && log.lowest_fraction <= kDemotedFraction)) return plan;
    const SpaceBudget& budget = context_.slow_tier->budget;
    slow.apply_thresholds(budget,
                          budget.get_headroom(log.used_bytes + slow.used_bytes) / kHeadroomDivisor,
                          context_.is_slow_tier_nearly_full());
    if (slow.sparse_segment && context_.is_slow_tier_nearly_full() &&
        !context_.is_log_nearly_full()) {
      plan.sparse_segment = slow.sparse_segment;
      return plan;
    }
    plan.demoted_segments = demotion_->select_segments(log.used_bytes);
    if (!plan.sparse_segment) plan.sparse_segment = slow.sparse_segment;
    if (!plan.demoted_segments.empty()) plan.sparse_segment.reset();
    return plan;
  }

  Task<Status> delete_segments(std::vector<SegmentId> segments) {
    // After the flush, no restart references these segments or replays them.
    const std::uint64_t move_count = context_.slow_tier ? context_.slow_tier->move_count : 0;
    const Status status = co_await tables_.flush();
    if (status) flushed_move_count_ = move_count;
    if (move_count != flushed_move_count_) co_return status;
    if (!status) {
      // The flush may need the very space of these segments. A restart would find them missing, and
      // then repeat the mutations that made them dead.
      std::erase_if(segments, [&](SegmentId id) { return id >= tables_.get_flushed_segment(); });
      if (!has_error_code(status, ErrorCode::kNoSpace) || segments.empty()) co_return status;
      count_rare_path("segments are deleted without an index flush");
    }
    for (const SegmentId segment : segments) {
      DODECA_CHECK(tables_.segments.get_value(segment).live_bytes == 0);
      const Status removal = co_await context_.files.remove_segment(segment);
      if (has_error_code(removal, ErrorCode::kIoError) && needs_rewrite(segment))
        undeletable_segments_.insert(segment);
      DODECA_CO_RETURN_IF_ERROR(removal);
      if (context_.files.get_layout().is_on_slow_tier(segment)) {
        context_.slow_tier->segment_bytes -= tables_.segments.get_value(segment).size;
      }
      tables_.erase_segment(segment);
      if (demotion_) demotion_->forget_segment(segment);
      context_.segments_to_rewrite.erase(segment);
      context_.segments_held_by_quarantine.erase(segment);
      log_info("removed file={}: it has no live bytes", format_segment_name(segment));
    }
    co_return Status();
  }

  // Each copy of a record replaces a row of the index. The index compacts itself only after further
  // flushes, and a store that refuses writes has none.
  // `copied_bytes` must fit beside the compaction.
  void reclaim_index_space(std::uint64_t copied_bytes) {
    const SpaceBudget& budget = context_.budget;
    CompactableIndex* index = tables_.find_compactable_index();
    if (index != nullptr && context_.is_log_nearly_full() &&
        budget.can_compact(context_.get_log_size(),
                           budget.get_index_compaction_size() + copied_bytes)) {
      index->request_compaction({std::max(budget.get_segment_size(), budget.get_index_size()) / 8,
                                 budget.get_free_bytes()});
    }
  }

  // An index that has outgrown the room for its compaction would never shrink. So near that limit,
  // it is flushed and compacted early, while neither deletions nor copies of records add to it.
  // Returns whether it has done either.
  Task<Result<bool>> preserve_index_room() {
    const SpaceBudget& budget = context_.budget;
    if (!is_near_compaction_limit()) co_return false;
    CompactableIndex* index = tables_.find_compactable_index();
    const IndexCompactionRequest request{budget.get_segment_size() / 8, budget.get_free_bytes()};
    // Deletions do not wait for an index that is compacted in parts, or that has room to double.
    if (index != nullptr && budget.get_index_size() == budget.get_index_compaction_size() &&
        request.free_bytes < 3 * budget.get_index_size() && index->is_compaction_due(request)) {
      context_.is_reclaiming = true;
      index->request_compaction(request);
      co_await index->wait_for_compaction();
      co_return true;
    }
    if (!context_.is_early_flush_due(0)) co_return false;
    context_.early_flush_metadata_bytes = tables_.get_applied_metadata_bytes();
    context_.is_reclaiming = true;
    // After kNoSpace, the compaction of a segment may still fit.
    const Status status = co_await tables_.flush();
    if (!has_error_code(status, ErrorCode::kNoSpace)) DODECA_CO_RETURN_IF_ERROR(status);
    co_return true;
  }

  // Returns whether another pass may free more.
  Task<Result<bool>> run_pass() {
    DODECA_CO_RETURN_IF_ERROR(co_await context_.measure_space());
    ReclamationPlan plan = plan_pass();
    context_.is_reclaiming =
        !plan.dead_segments.empty() || plan.sparse_segment || !plan.demoted_segments.empty();
    if (!plan.dead_segments.empty()) {
      DODECA_CO_RETURN_IF_ERROR(co_await delete_segments(plan.dead_segments));
      context_.reclamation_advanced.notify_all();
    }
    if (tables_.is_write_back_blocked()) DODECA_CO_RETURN_IF_ERROR(co_await tables_.flush());
    if (plan.dead_segments.empty()) {
      const Result<bool> has_progressed = co_await preserve_index_room();
      if (!has_progressed || *has_progressed) co_return has_progressed;
    } else if (is_near_compaction_limit()) {
      co_return true;  // The flush has changed the size of the index.
    }
    if (!plan.demoted_segments.empty()) {
      std::erase_if(plan.demoted_segments,
                    [&](SegmentId id) { return !tables_.segments.get_values().contains(id); });
      DODECA_CO_RETURN_IF_ERROR(co_await demotion_->run_demotion(std::move(plan.demoted_segments)));
      co_return true;
    }
    if (!plan.sparse_segment) {
      blocked_segments_.clear();
      if (plan.dead_segments.empty()) reclaim_index_space(0);
      co_return !plan.dead_segments.empty();
    }
    const SegmentId segment = *plan.sparse_segment;
    reclaim_index_space(tables_.segments.get_value(segment).size);
    DODECA_CO_RETURN_IF_ERROR(co_await compact_segment(context_, log_, segment));
    if (get_used_bytes(segment, tables_.segments.get_value(segment)) > 0)
      blocked_segments_.insert(segment);
    co_return true;
  }

  // A nearly full disk ends the interval at each new segment: a burst can consume the reserve in
  // it.
  Task<> wait_for_next_pass() {
    const TimePoint end_time = context_.runtime.get_time() + kMinPassInterval;
    do {
      if (context_.is_reclaiming && is_nearly_full()) co_return;
    } while (co_await context_.reclamation_requested.wait_until(context_.runtime, end_time));
    while (!context_.is_reclamation_requested) co_await context_.reclamation_requested.wait();
  }

  StoreContext& context_;
  IndexTables& tables_;
  LogWriter& log_;
  std::optional<Demotion> demotion_;
  std::uint64_t flushed_move_count_ = 0;  // SlowTier::move_count at the last flush by this class.
  // A running read or a shard's removal has kept their compaction from freeing them.
  std::set<SegmentId> blocked_segments_;
  // A damaged inode can refuse its removal, which must not hold up that of the other segments.
  std::set<SegmentId> undeletable_segments_;
};

}  // namespace

Task<> run_reclamation(StoreContext& context, LogWriter& log) {
  Reclaimer reclaimer(context, log);
  co_await reclaimer.run_passes();
}

}  // namespace dodeca::store
