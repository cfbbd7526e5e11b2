#include "store/space/demotion.h"

#include "common/log.h"
#include "common/rare_path.h"
#include "store/space/compaction.h"

namespace dodeca::store {
namespace {

constexpr std::size_t kMaxSegmentsPerRun = 8;
constexpr Duration kRevisitInterval = 1min;
constexpr Duration kRetryInterval = 5s;

}  // namespace

std::vector<SegmentId> Demotion::select_segments(std::uint64_t live_bytes) {
  // Half of the reserve is for the compaction of cold segments.
  if (tier_.segment_bytes >= tier_.budget.get_limit(SpaceClass::kMetadata) ||
      context_.runtime.get_time() < retry_time_)
    return {};
  std::vector<SegmentId> segments = select_segments_with_large_blobs();
  if (tier_.reserved_fast_bytes) live_bytes += *tier_.reserved_fast_bytes;
  const SpaceBudget& budget = context_.budget;
  demotes_small_blobs_ = segments.empty() && (budget.is_nearly_full(live_bytes) ||
                                              budget.get_headroom(live_bytes) <
                                                  budget.get_limit(SpaceClass::kClientBlocks) / 4);
  return demotes_small_blobs_ ? select_oldest_segments() : segments;
}

std::vector<SegmentId> Demotion::select_segments_with_large_blobs() {
  std::vector<SegmentId> segments;
  std::uint64_t total_bytes = 0;
  for (auto entry = tier_.full_block_bytes.begin();
       entry != tier_.full_block_bytes.end() && context_.is_sealed(entry->first);) {
    const auto [segment, bytes] = *entry;
    // A few large blobs are not worth the scan of their segment.
    if (bytes < context_.tables.segments.get_value(segment).size / 8) {
      entry = tier_.full_block_bytes.erase(entry);
      continue;
    }
    segments.push_back(segment);
    total_bytes += bytes;
    ++entry;
  }
  if (total_bytes < tier_.cold_segment_size / 2) segments.clear();
  return segments;
}

std::vector<SegmentId> Demotion::select_oldest_segments() const {
  // In a nearly full directory, recently read blobs leave too.
  const TimePoint now =
      context_.runtime.get_time() + (context_.is_log_nearly_full() ? kRevisitInterval : 0s);
  const auto& entries = context_.tables.segments.get_values();
  std::vector<SegmentId> segments;
  for (auto entry = entries.lower_bound(context_.files.get_layout().first_fast_segment);
       entry != entries.end() && entry->first < context_.tables.index_header.position.segment &&
       segments.size() < kMaxSegmentsPerRun;
       ++entry) {
    const auto visit = next_visit_times_.find(entry->first);
    if (visit == next_visit_times_.end() || visit->second <= now) segments.push_back(entry->first);
  }
  return segments;
}

Task<Status> Demotion::run_demotion(std::vector<SegmentId> segments) {
  ColdWriter writer(context_);
  const bool keeps_recent_blobs = !context_.is_log_nearly_full();
  const std::uint64_t move_count = tier_.move_count;
  std::vector<SegmentId> visited_segments;
  Status status;
  for (const SegmentId segment : segments) {
    bool has_kept_blobs = false;
    const auto should_demote = [&](const BlobId& blob, const ExtentList& extents) {
      if (SlowTier::is_large_blob(extents)) return true;
      const bool is_kept =
          !demotes_small_blobs_ || (keeps_recent_blobs && tier_.recent_reads.contains_blob(blob));
      if (!is_kept) count_rare_path("a small blob leaves the fast directory");
      has_kept_blobs |= is_kept;
      return !is_kept;
    };
    status = co_await demote_blocks(context_, log_, segment, writer, should_demote);
    visited_segments.push_back(segment);
    tier_.full_block_bytes.erase(segment);
    if (!has_kept_blobs || demotes_small_blobs_) {
      next_visit_times_[segment] =
          has_kept_blobs ? context_.runtime.get_time() + kRevisitInterval : kNoDeadline;
    }
    if (!status || tier_.move_count != move_count ||
        writer.get_size() >= tier_.cold_segment_size * 3 / 4)
      break;
  }
  if (status) status = co_await writer.write_segment();
  if (status) co_return status;
  for (const SegmentId segment : visited_segments) next_visit_times_.erase(segment);
  if (!has_error_code(status, ErrorCode::kNoSpace)) co_return status;
  log_warning("blocks stay in the fast directory: {}", status.error().message);
  retry_time_ = context_.runtime.get_time() + kRetryInterval;
  co_return Status();
}

void Demotion::forget_segment(SegmentId segment) {
  tier_.full_block_bytes.erase(segment);
  next_visit_times_.erase(segment);
}

}  // namespace dodeca::store
