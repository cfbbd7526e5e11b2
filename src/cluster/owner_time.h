#pragma once

#include "common/ids.h"
#include "common/time.h"

namespace dodeca {

// The bounds of an event by the wall clock of `node`. Any process can compare two with one `node`.
struct OwnerTime {
  NodeId node{};
  WallTime min_time;
  WallTime max_time;
};

}  // namespace dodeca
