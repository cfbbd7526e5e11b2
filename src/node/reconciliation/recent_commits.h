#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "common/time.h"
#include "record/write_record.h"

namespace dodeca {

// The writes whose version this node has recently received. It may have freed such a write while a
// slower owner still has it staged, and must not pull that stage back.
class RecentCommits {
 public:
  // An id is kept for one to two of these, unless the generation fills earlier.
  static constexpr Duration kGenerationDuration = 20s;
  static constexpr std::size_t kMaxGenerationSize = 50'000;

  void add_write(WriteId id, TimePoint now);
  bool contains_write(WriteId id, TimePoint now);

 private:
  using Generation = boost::unordered_flat_set<std::pair<std::uint64_t, std::uint64_t>>;

  void expire_writes(TimePoint now);

  Generation current_;
  Generation previous_;
  TimePoint generation_time_;
};

}  // namespace dodeca
