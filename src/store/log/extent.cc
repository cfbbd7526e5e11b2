#include "store/log/extent.h"

namespace dodeca::store {
namespace {

constexpr RowIndex kPackedQuarantineBit = 1 << 30;

// Returns the first extent of the given part that contains `row` or a higher row, or else the end
// of that part.
ExtentList::const_iterator find_extent_from(const ExtentList& extents, std::uint64_t row,
                                            bool is_quarantined) {
  return std::ranges::partition_point(extents, [&](const Extent& extent) {
    return extent.is_quarantined == is_quarantined ? extent.rows.get_end_row() <= row
                                                   : is_quarantined;
  });
}

}  // namespace

Extent Extent::get_slice(std::uint64_t first_row, std::uint64_t end_row) const {
  return {{RowIndex(first_row), RowIndex(end_row - first_row), rows.block_size},
          segment,
          offset + (first_row - rows.first_row) * rows.get_stride(),
          is_quarantined};
}

Extent Extent::pack_fields() const {
  return {
      {rows.first_row | kPackedQuarantineBit, rows.row_count, rows.block_size}, segment, offset};
}

void Extent::unpack_fields() {
  is_quarantined = (rows.first_row & kPackedQuarantineBit) != 0;
  rows.first_row &= ~kPackedQuarantineBit;
}

ExtentList clip_extents(const ExtentList& extents, std::uint64_t first_row, std::uint64_t end_row,
                        bool is_quarantined) {
  ExtentList result;
  if (first_row >= end_row) return result;
  for (auto extent = find_extent_from(extents, first_row, is_quarantined);
       extent != extents.end() && extent->is_quarantined == is_quarantined &&
       extent->rows.first_row < end_row;
       ++extent) {
    result.push_back(extent->get_slice(std::max<std::uint64_t>(first_row, extent->rows.first_row),
                                       std::min(end_row, extent->rows.get_end_row())));
  }
  return result;
}

ExtentList clip_stored_extents(const ExtentList& extents, std::uint64_t first_row,
                               std::uint64_t end_row) {
  ExtentList result = clip_extents(extents, first_row, end_row);
  ExtentList quarantined = clip_extents(extents, first_row, end_row, /*is_quarantined=*/true);
  if (quarantined.empty()) return result;
  for (const Extent& extent : result) erase_rows(quarantined, extent.rows, /*is_quarantined=*/true);
  std::ranges::copy(quarantined, std::back_inserter(result));
  return result;
}

ExtentList find_replaced_extents(const ExtentList& extents) {
  ExtentList result;
  if (extents.empty() || !extents.back().is_quarantined) return result;
  for (const Extent& extent : clip_extents(extents, 0, UINT64_MAX)) {
    std::ranges::copy(clip_extents(extents, extent.rows.first_row, extent.rows.get_end_row(),
                                   /*is_quarantined=*/true),
                      std::back_inserter(result));
  }
  return result;
}

ExtentChange erase_rows(ExtentList& extents, const RowRun& rows, bool is_quarantined) {
  const auto begin = find_extent_from(extents, rows.first_row, is_quarantined);
  const auto end = std::find_if(begin, extents.cend(), [&](const Extent& extent) {
    return extent.is_quarantined != is_quarantined || extent.rows.first_row >= rows.get_end_row();
  });
  ExtentChange change{.removed = {begin, end}};
  change.added = clip_extents(change.removed, 0, rows.first_row, is_quarantined);
  std::ranges::copy(clip_extents(change.removed, rows.get_end_row(), UINT64_MAX, is_quarantined),
                    std::back_inserter(change.added));
  extents.insert(extents.erase(begin, end), change.added.begin(), change.added.end());
  return change;
}

ExtentChange insert_extent(ExtentList& extents, const Extent& extent) {
  if (extents.empty() || (!extents.back().is_quarantined &&
                          extents.back().rows.get_end_row() <= extent.rows.first_row)) {
    extents.push_back(extent);
    return {.added = {extent}};
  }
  ExtentChange change = erase_rows(extents, extent.rows, extent.is_quarantined);
  extents.insert(find_extent_from(extents, extent.rows.first_row, extent.is_quarantined), extent);
  change.added.push_back(extent);
  return change;
}

std::uint64_t find_first_missing_row(const ExtentList& extents) {
  std::uint64_t row = 0;
  for (const Extent& extent : extents) {
    if (extent.is_quarantined || extent.rows.first_row != row) break;
    row = extent.rows.get_end_row();
  }
  return row;
}

}  // namespace dodeca::store
