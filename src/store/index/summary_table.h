#pragma once

#include <bitset>
#include <map>

#include "store/index/cached_table.h"

namespace dodeca::store {

// The ranges of the shards' summary trees (record/summary_tree.h), without their roots. Changes are
// queued, so that those of one leaf update its three levels once.
class SummaryTable {
 public:
  SummaryTable(IndexReader& reader, std::size_t max_clean_bytes)
      : ranges_(reader, max_clean_bytes, /*hash_seed=*/0) {}

  void load_table();
  bool is_complete() const { return ranges_.is_complete(); }
  // Looks up the ranges that contain `id`, so that add_delta needs no disk until trim_cache.
  void load_ranges(GroupId group, const WriteId& id);
  // Adds `delta`, modulo 2^64, to the ranges that contain `id`.
  void add_delta(GroupId group, const WriteId& id, const SummaryEntry& delta);
  std::vector<RangeSummary> list_children(GroupId group, SummaryRange parent);

  void collect_updates(IndexBatch& batch);
  void mark_clean() { ranges_.mark_clean(); }
  void trim_cache();

 private:
  struct LeafDelta {
    std::pair<GroupId, std::uint64_t> leaf;  // With the first timestamp of the leaf.
    SummaryEntry delta;
  };

  static constexpr int kMaskBitCount = 8;

  void apply_deltas();
  void mark_range_used(SummaryRange range);
  // Lists the ranges from `first` to before `end_prefix` without a cursor. Requires: is_complete.
  std::vector<RangeSummary> list_cached_ranges(GroupId group, SummaryRange first,
                                               std::uint64_t end_prefix) const;

  std::vector<LeafDelta> deltas_;
  CachedTable<SummaryEntry> ranges_;
  // While is_complete, the ranges that any shard has had, by the leading bits of their prefixes.
  // The shards have the same ranges, because those are intervals of time.
  std::map<SummaryRange, std::bitset<1 << kMaskBitCount>> used_ranges_;
};

}  // namespace dodeca::store
