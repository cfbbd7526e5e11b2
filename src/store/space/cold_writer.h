#pragma once

#include "store/log/cold_segment.h"
#include "store/store_context.h"

namespace dodeca::store {

// Collects extents, and moves them into a new cold segment: those of the log by shard, blob and
// row, so that a blob and a shard are read in long runs, and others in the order of their disk.
//
// Only the reclamation task may use it, so that no segment is deleted meanwhile.
class ColdWriter {
 public:
  explicit ColdWriter(StoreContext& context) : context_(context) {}

  // `record` is a relocation with a BlocksMutation.
  void add_extent(const LogRecord& record, const Extent& extent);
  bool contains_extent(const LogRecord& record, const Extent& extent) const {
    return sources_.contains(make_sort_key(record, extent));
  }
  std::uint64_t get_size() const { return size_; }
  bool is_full() const;
  // Writes the collected extents, if any, and points the index at their copies. kNoSpace leaves
  // them where they are. A failed write stops the store.
  Task<Status> write_segment();

 private:
  using SortKey = std::tuple<std::uint64_t, std::uint64_t, WriteId, RowIndex, bool>;
  using Sources = std::map<SortKey, ColdEntry>;

  SortKey make_sort_key(const LogRecord& record, const Extent& extent) const;
  // Returns the size of the file.
  Task<Result<std::uint64_t>> write_file(File& file, SegmentId segment, const Sources& sources,
                                         ColdManifest& manifest);
  // Changes `status` only on a failure.
  Task<> write_run(File& file, std::uint64_t offset, BufferChain bytes, Semaphore::Permit permit,
                   Status& status);
  Task<> apply_entries(std::vector<ColdEntry> entries);

  StoreContext& context_;
  Sources sources_;
  std::uint64_t size_ = 0;
};

}  // namespace dodeca::store
