#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "codec/stored_block.h"

namespace dodeca::store {

// Positive, and ascending in log order.
enum class SegmentId : std::uint64_t {};

constexpr SegmentId get_next_segment(SegmentId segment) {
  return SegmentId{to_integer(segment) + 1};
}

// Consecutive rows of one blob whose blocks have equal size.
struct RowRun {
  RowIndex first_row = 0;
  RowIndex row_count = 0;
  std::uint32_t block_size = 0;

  std::uint64_t get_end_row() const { return std::uint64_t{first_row} + row_count; }
  std::uint64_t get_stride() const { return kBlockPrefixSize + block_size; }
  std::uint64_t get_stored_size() const { return row_count * get_stride(); }
  std::uint64_t get_data_size() const { return std::uint64_t{row_count} * block_size; }
  bool operator==(const RowRun&) const = default;
};

// A run of rows that is stored contiguously.
struct Extent {
  RowRun rows;
  SegmentId segment{};
  std::uint64_t offset = 0;
  // Set from a failed read until a read succeeds or a replacement is stored. The rows then count as
  // absent, but their bytes stay live.
  bool is_quarantined = false;

  // Requires: [first_row, end_row) is a non-empty part of `rows`.
  Extent get_slice(std::uint64_t first_row, std::uint64_t end_row) const;
  // Includes an upper bound of the record header that a relocation adds, so that a segment of
  // relocated extents never looks sparse.
  std::uint64_t get_live_bytes() const { return rows.get_stored_size() + 96; }
  bool operator==(const Extent&) const = default;

  // The conversions of common/serialization.h. Every format stores is_quarantined in first_row.
  bool needs_packing() const { return is_quarantined; }
  Extent pack_fields() const;
  void unpack_fields();
};

// The readable extents, and then the quarantined ones. Each part is disjoint and ascends by row.
using ExtentList = boost::container::small_vector<Extent, 1>;

// Returns the readable, or else the quarantined, parts of `extents` in [first_row, end_row).
ExtentList clip_extents(const ExtentList& extents, std::uint64_t first_row, std::uint64_t end_row,
                        bool is_quarantined = false);
// Returns the readable parts, followed by the quarantined parts of the rows that those omit.
ExtentList clip_stored_extents(const ExtentList& extents, std::uint64_t first_row,
                               std::uint64_t end_row);
// Returns the quarantined parts of the rows that have another copy. A repair by release 0.2.0
// leaves them.
ExtentList find_replaced_extents(const ExtentList& extents);

struct ExtentChange {
  ExtentList removed;
  ExtentList added;  // Includes the remainders of the removed extents that overlapped partly.
};

// Removes `rows` from the readable, or else the quarantined, part of `extents`.
ExtentChange erase_rows(ExtentList& extents, const RowRun& rows, bool is_quarantined = false);
// Inserts `extent` and replaces the rows that it overlaps in its part of `extents`.
ExtentChange insert_extent(ExtentList& extents, const Extent& extent);
// Returns the lowest row that is not readable.
std::uint64_t find_first_missing_row(const ExtentList& extents);

}  // namespace dodeca::store
