#pragma once

#include "s3/operations/operations.h"
#include "s3/request/object_metadata.h"

namespace dodeca::s3 {

// ffmpeg sends each revision of a playlist on a new connection, and waits for no response. Such an
// upload stores when its first byte arrived, and replaces none that has certainly arrived later.
class PlaylistOrder {
 public:
  static bool is_required(const OperationContext& context);
  // Returns nothing if the arrival is unknown.
  static Task<std::optional<PlaylistOrder>> create(OperationContext& context);

  void store_time(Metadata& metadata) const;
  // It refers to this object.
  WriteCondition make_condition() const;

 private:
  PlaylistOrder(Runtime& runtime, TimePoint arrival_time, OwnerTime time)
      : runtime_(&runtime), arrival_time_(arrival_time), time_(time) {}

  Runtime* runtime_;
  TimePoint arrival_time_;
  OwnerTime time_;
};

}  // namespace dodeca::s3
