#pragma once

#include "store/log/log_format.h"

namespace dodeca::store {

// The id of a cold segment has this bit, and is random below it. No two files ever get the same id,
// so any state of the index recognizes its cold segments in any state of the data directory.
inline constexpr std::uint64_t kColdSegmentBit = 1ULL << 47;

constexpr bool is_cold_segment(SegmentId segment) { return to_integer(segment) >= kColdSegmentBit; }

// Where the files of a store are.
struct StoreLayout {
  // It has the index, the journal and the end of the log.
  Directory& get_log_directory() const {
    return fast_directory != nullptr ? *fast_directory : *data_directory;
  }
  // Whether `segment` is outside of the log directory.
  bool is_on_slow_tier(SegmentId segment) const {
    return fast_directory != nullptr && (is_cold_segment(segment) || segment < first_fast_segment);
  }
  Directory& get_directory(SegmentId segment) const {
    return is_on_slow_tier(segment) ? *data_directory : get_log_directory();
  }

  Directory* data_directory = nullptr;
  DiskIdentity data_identity;
  FeatureVersion format_version = 0;
  DiskId log_disk_id = data_identity.disk_id;       // In the segments, the journal and the index.
  DiskId reported_disk_id = data_identity.disk_id;  // See Store::get_identity.
  Directory* fast_directory = nullptr;
  SegmentId first_fast_segment{1};  // The data directory has the log up to the fast one's addition.
  bool is_data_directory_replaced = false;  // At this start.
};

}  // namespace dodeca::store
