#include "store/space/demotion.h"

#include <deque>
#include <limits>

#include "common/log.h"
#include "common/rare_path.h"
#include "store/space/compaction.h"

namespace dodeca::store {
namespace {

constexpr std::size_t kMaxSegmentsPerRun = 8;
constexpr Duration kRetryInterval = 5s;
constexpr int kExhausted = std::numeric_limits<int>::max();
// A visit frees at least this part of a segment, so compaction copies at most 3 bytes per freed
// one.
constexpr std::uint64_t kFreedDivisor = 4;
// A blob that was read recently counts as this many times more likely to be read than another.
constexpr std::uint64_t kRecentReadFactor = 16;
constexpr std::size_t kExtentsPerStep = 512;

// A ColdEntry in a fifth of its memory.
struct Candidate {
  ShardId shard;
  std::uint64_t generation = 0;
  BlocksMutation mutation;
  Extent extent;
};

// Returns the binary logarithm of the bytes of flash that a blob takes per seek that it saves.
int compute_cost_class(const ExtentList& extents, bool was_read_recently) {
  std::uint64_t size = 0;
  for (const Extent& extent : extents) size += extent.rows.get_data_size();
  return static_cast<int>(std::bit_width(was_read_recently ? size : size * kRecentReadFactor));
}

}  // namespace

std::vector<SegmentId> Demotion::select_segments(std::uint64_t live_bytes) {
  // Half of the reserve is for the compaction of cold segments.
  if (tier_.segment_bytes >= tier_.budget.get_limit(SpaceClass::kMetadata) ||
      context_.runtime.get_time() < retry_time_)
    return {};
  std::vector<SegmentId> segments = select_segments_with_large_blobs();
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
  const auto& entries = context_.tables.segments.get_values();
  std::vector<SegmentId> segments;
  int min_visit_count = kExhausted - 1;
  for (auto entry = entries.lower_bound(context_.files.get_layout().first_fast_segment);
       entry != entries.end() && entry->first < context_.tables.index_header.position.segment;
       ++entry) {
    const auto visits = visit_counts_.find(entry->first);
    const int visit_count = visits != visit_counts_.end() ? visits->second : 0;
    if (visit_count < min_visit_count) segments.clear();
    min_visit_count = std::min(min_visit_count, visit_count);
    if (visit_count == min_visit_count && segments.size() < kMaxSegmentsPerRun)
      segments.push_back(entry->first);
  }
  return segments;
}

Task<Status> Demotion::demote_segment(SegmentId segment, ColdWriter& writer) {
  const std::uint64_t min_freed_bytes =
      context_.tables.segments.get_value(segment).live_bytes / kFreedDivisor;
  std::uint64_t freed_bytes = 0;
  bool has_small_blobs = false;
  std::map<int, std::deque<Candidate>, std::greater<>> candidates;  // By cost class.
  const auto visit_blob = [&](const LogRecord& record, const ExtentList& extents) {
    const bool is_large = SlowTier::is_large_blob(extents);
    has_small_blobs |= !is_large;
    const auto& mutation = std::get<BlocksMutation>(record.mutation);
    for (const Extent& extent : extents) {
      if (extent.segment != segment) continue;
      if (is_large) {
        freed_bytes += extent.get_live_bytes();
      } else if (demotes_small_blobs_) {
        candidates[compute_cost_class(extents, tier_.recent_reads.contains_blob(mutation.blob))]
            .push_back({record.shard, record.generation, mutation, extent});
      }
    }
    return is_large;
  };
  DODECA_CO_RETURN_IF_ERROR(co_await demote_blocks(context_, log_, segment, writer, visit_blob));
  std::size_t extent_count = 0;
  for (; !candidates.empty() && freed_bytes <= min_freed_bytes;
       candidates.erase(candidates.begin())) {
    for (const Candidate& candidate : candidates.begin()->second) {
      count_rare_path("a small blob leaves the fast directory");
      writer.add_extent({candidate.shard, candidate.generation, true, candidate.mutation},
                        candidate.extent);
      freed_bytes += candidate.extent.get_live_bytes();
      if (writer.is_full()) DODECA_CO_RETURN_IF_ERROR(co_await writer.write_segment());
      if (++extent_count % kExtentsPerStep == 0) co_await context_.runtime.yield_to_event_loop();
    }
  }
  if (demotes_small_blobs_ || !has_small_blobs) {
    int& visit_count = visit_counts_[segment];
    visit_count = candidates.empty() ? kExhausted : visit_count + 1;
  }
  co_return Status();
}

Task<Status> Demotion::run_demotion(std::vector<SegmentId> segments) {
  ColdWriter writer(context_);
  const std::uint64_t move_count = tier_.move_count;
  std::vector<SegmentId> visited_segments;
  Status status;
  for (const SegmentId segment : segments) {
    status = co_await demote_segment(segment, writer);
    visited_segments.push_back(segment);
    tier_.full_block_bytes.erase(segment);
    if (!status || tier_.move_count != move_count ||
        writer.get_size() >= tier_.cold_segment_size * 3 / 4)
      break;
  }
  if (status) status = co_await writer.write_segment();
  if (status) co_return status;
  for (const SegmentId segment : visited_segments) visit_counts_.erase(segment);
  if (!has_error_code(status, ErrorCode::kNoSpace)) co_return status;
  log_warning("blocks stay in the fast directory: {}", status.error().message);
  retry_time_ = context_.runtime.get_time() + kRetryInterval;
  co_return Status();
}

void Demotion::forget_segment(SegmentId segment) {
  tier_.full_block_bytes.erase(segment);
  visit_counts_.erase(segment);
}

}  // namespace dodeca::store
