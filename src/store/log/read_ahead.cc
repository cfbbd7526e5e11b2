#include "store/log/read_ahead.h"

#include "common/rare_path.h"
#include "store/log/extent_runs.h"

namespace dodeca::store {

std::uint64_t compute_read_ahead_size(const Extent& extent, const ExtentList& extents,
                                      std::uint64_t end_row, RowIndex max_foreign_row_count) {
  Extent last = extent;
  for (const Extent& next : clip_extents(extents, extent.rows.get_end_row(), end_row)) {
    if (next.segment != last.segment || next.offset != last.get_end_offset())
      return last.get_end_offset() - extent.get_end_offset();
    last = next;
  }
  const std::uint64_t foreign_row_count =
      std::min<std::uint64_t>(end_row - last.rows.get_end_row(), max_foreign_row_count);
  return last.get_end_offset() - extent.get_end_offset() +
         foreign_row_count * (kBlockPrefixSize + kMaxBlockSize);
}

Task<bool> ReadAhead::load_extent(std::shared_ptr<File> file, Extent extent,
                                  std::uint64_t read_ahead_size, DiskClass disk_class) {
  const std::uint64_t end_offset = extent.get_end_offset();
  std::vector<std::shared_ptr<Run>> runs;
  for (std::uint64_t offset = extent.offset; offset < end_offset;
       offset = runs.back()->end_offset) {
    if (std::shared_ptr<Run> run = find_run(extent.segment, offset)) {
      runs.push_back(std::move(run));
      continue;
    }
    if (file->is_range_cached(offset, end_offset - offset)) break;
    if (runs.empty() && read_ahead_size == 0) co_return false;
    runs.push_back(std::make_shared<Run>(extent.segment, offset, end_offset + read_ahead_size));
    tasks_.spawn(load_run(file, runs.back(), disk_class));
  }
  for (const std::shared_ptr<Run>& run : runs) {
    while (run->loaded_offset < std::min(end_offset, run->end_offset))
      co_await run->advanced.wait();
  }
  co_return true;
}

std::shared_ptr<ReadAhead::Run> ReadAhead::find_run(SegmentId segment, std::uint64_t offset) const {
  const auto run = std::ranges::find_if(runs_, [&](const std::shared_ptr<Run>& item) {
    return item->segment == segment && item->first_offset <= offset && offset < item->end_offset;
  });
  return run != runs_.end() ? *run : nullptr;
}

Task<> ReadAhead::load_run(std::shared_ptr<File> file, std::shared_ptr<Run> run,
                           DiskClass disk_class) {
  count_rare_path("the data directory is read ahead");
  const auto position = runs_.insert(runs_.end(), run);
  DiskQueue::Turn turn(queue_, disk_class);
  // With requests of equal size, no short last one falls into a second turn.
  const std::uint64_t run_size = run->end_offset - run->first_offset;
  const std::uint64_t request_size = run_size / (run_size / kMaxRunSize + 1) + 1;
  while (run->loaded_offset < run->end_offset) {
    const std::uint64_t size = std::min(request_size, run->end_offset - run->loaded_offset);
    bool is_loaded = file->is_range_cached(run->loaded_offset, size);
    if (!is_loaded) {
      co_await turn.wait_for_disk(size);
      is_loaded = (co_await file->read(run->loaded_offset, size)).value_or(Buffer()).size() == size;
    }
    // After a failure, each reader finds out by itself whether its range is affected.
    run->loaded_offset = is_loaded ? run->loaded_offset + size : run->end_offset;
    run->advanced.notify_all();
  }
  runs_.erase(position);
}

}  // namespace dodeca::store
