#pragma once

// The hash tree with which two holders of a placement group find their differences. It is ordered
// by the timestamp of the write id, so the writes of one outage lie in a few adjacent leaves. The
// hash of a range is the sum, modulo 2^64, of hash_write_summary over its writes.

#include <array>

#include "record/write_record.h"

namespace dodeca {

// A range of level L in [1, kLeafLevel] holds the writes with equal
// timestamp_us >> kSummaryShifts[L - 1]: 12.7 days, 72 minutes and 17 seconds. Level 0 is the root.
inline constexpr std::array<int, 3> kSummaryShifts = {40, 32, 24};
inline constexpr int kLeafLevel = kSummaryShifts.size();

struct SummaryRange {
  std::uint8_t level = 0;
  std::uint64_t prefix = 0;

  auto operator<=>(const SummaryRange&) const = default;
};

struct RangeSummary {
  SummaryRange range;
  std::uint64_t hash = 0;

  auto operator<=>(const RangeSummary&) const = default;
};

struct WriteSummary {
  WriteId id;
  WriteState state = WriteState::kStaged;
  WallTime superseded_date;  // Like the state, it only rises.

  bool operator==(const WriteSummary&) const = default;
};

inline WriteSummary summarize_write(const WriteRecord& record) {
  return {record.id, record.get_state(),
          record.version ? record.version->attributes.superseded_date : WallTime()};
}

// Returns whether `local` lacks something of `remote`, which is a summary of the same write.
constexpr bool is_write_outdated(const WriteSummary& local, const WriteSummary& remote) {
  return local.state < remote.state || local.superseded_date < remote.superseded_date;
}

// Requires: `level` is in [0, kLeafLevel].
constexpr SummaryRange get_summary_range(const WriteId& id, int level) {
  return {static_cast<std::uint8_t>(level),
          level == 0 ? 0 : id.timestamp_us >> kSummaryShifts.at(level - 1)};
}

constexpr std::uint64_t hash_write_summary(const WriteSummary& write) {
  return mix_bits(mix_bits(mix_bits(write.id.timestamp_us) ^ write.id.random) +
                  to_integer(write.state) + 1 + write.superseded_date.time_since_epoch().count());
}

}  // namespace dodeca
