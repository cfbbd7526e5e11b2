#pragma once

#include <algorithm>

#include "common/ids.h"
#include "runtime/runtime.h"

namespace dodeca {

inline WriteId draw_write_id(Runtime& runtime) {
  const auto timestamp_us = runtime.get_wall_time().time_since_epoch() / 1us;
  return {static_cast<std::uint64_t>(std::max<std::int64_t>(timestamp_us, 0)),
          runtime.generate_random()};
}

}  // namespace dodeca
