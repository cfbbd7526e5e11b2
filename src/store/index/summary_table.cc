#include "store/index/summary_table.h"

namespace dodeca::store {
namespace {

constexpr std::size_t kMaxDeltaCount = 8192;

}  // namespace

void SummaryTable::load_table() {
  ranges_.load_table({KeyPrefix::kSummary});
  if (!ranges_.is_complete()) return;
  ranges_.scan_range(make_table_range(KeyPrefix::kSummary),
                     [&](std::string_view key, const SummaryEntry& /*summary*/) {
                       const auto [level, prefix] = parse_trailing_id(key);
                       mark_range_used({static_cast<std::uint8_t>(level), prefix});
                       return true;
                     });
}

void SummaryTable::load_ranges(GroupId group, const WriteId& id) {
  if (ranges_.is_complete()) return;
  for (int level = 1; level <= kLeafLevel; ++level) {
    ranges_.get_value(make_summary_key(group, get_summary_range(id, level)));
  }
}

void SummaryTable::add_delta(GroupId group, const WriteId& id, const SummaryEntry& delta) {
  const std::pair leaf(group, id.timestamp_us >> kSummaryShifts.back() << kSummaryShifts.back());
  if (deltas_.empty() || deltas_.back().leaf != leaf) {
    if (deltas_.size() == kMaxDeltaCount) apply_deltas();
    deltas_.push_back({leaf});
  }
  deltas_.back().delta += delta;
}

std::vector<RangeSummary> SummaryTable::list_children(GroupId group, SummaryRange parent) {
  const std::uint8_t level = parent.level + 1;
  const int parent_shift = parent.level == 0 ? 64 : kSummaryShifts.at(parent.level - 1);
  const int child_bits = parent_shift - kSummaryShifts.at(parent.level);
  std::vector<RangeSummary> children;
  if (parent.prefix >> (64 - parent_shift) != 0) return children;
  apply_deltas();
  // A cursor costs more than all lookups of a sync's descent.
  if (ranges_.is_complete())
    return list_cached_ranges(group, {level, parent.prefix << child_bits},
                              (parent.prefix + 1) << child_bits);
  ranges_.scan_range({make_summary_key(group, {level, parent.prefix << child_bits}),
                      make_summary_key(group, {level, (parent.prefix + 1) << child_bits})},
                     [&](std::string_view key, const SummaryEntry& summary) {
                       children.push_back({{level, parse_trailing_number(key)}, summary.hash});
                       return true;
                     });
  return children;
}

std::vector<RangeSummary> SummaryTable::list_cached_ranges(GroupId group, SummaryRange first,
                                                           std::uint64_t end_prefix) const {
  std::vector<RangeSummary> summaries;
  const auto end = used_ranges_.upper_bound({first.level, (end_prefix - 1) >> kMaskBitCount});
  for (auto entry = used_ranges_.lower_bound({first.level, first.prefix >> kMaskBitCount});
       entry != end; ++entry) {
    for (std::size_t bit = 0; bit < entry->second.size(); ++bit) {
      const SummaryRange range{first.level, entry->first.prefix << kMaskBitCount | bit};
      if (!entry->second[bit] || range.prefix < first.prefix || range.prefix >= end_prefix)
        continue;
      const SummaryEntry* summary = ranges_.find_cached_value(make_summary_key(group, range));
      if (summary != nullptr && !summary->is_empty()) summaries.push_back({range, summary->hash});
    }
  }
  return summaries;
}

void SummaryTable::mark_range_used(SummaryRange range) {
  used_ranges_[{range.level, range.prefix >> kMaskBitCount}].set(range.prefix %
                                                                 (1 << kMaskBitCount));
}

void SummaryTable::collect_updates(IndexBatch& batch) {
  apply_deltas();
  ranges_.collect_updates(batch);
}

void SummaryTable::trim_cache() {
  if (!ranges_.needs_trim()) return;
  apply_deltas();  // Their ranges must not be evicted first.
  ranges_.trim_cache();
}

void SummaryTable::apply_deltas() {
  std::ranges::sort(deltas_, {}, &LeafDelta::leaf);
  for (auto next = deltas_.begin(); next != deltas_.end();) {
    LeafDelta sum{next->leaf};
    for (; next != deltas_.end() && next->leaf == sum.leaf; ++next) sum.delta += next->delta;
    const auto [group, timestamp_us] = sum.leaf;
    for (int level = 1; level <= kLeafLevel; ++level) {
      const SummaryRange range = get_summary_range({timestamp_us}, level);
      ranges_.modify_value(make_summary_key(group, range)) += sum.delta;
      if (ranges_.is_complete()) mark_range_used(range);
    }
  }
  deltas_.clear();
}

}  // namespace dodeca::store
