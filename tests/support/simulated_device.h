#pragma once

#include <algorithm>
#include <cstdint>

#include "common/time.h"

namespace dodeca {

struct DeviceModel {
  Duration seek_duration{};  // Of each request that does not continue the previous one.
  std::uint64_t bytes_per_second = 1;
};

inline constexpr DeviceModel kHardDiskModel{8ms, 200'000'000};
inline constexpr DeviceModel kFlashModel{20us, 2'000'000'000};

struct DeviceRequest {
  const void* file = nullptr;  // Identifies the file. A request without one always seeks.
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
};

// A device that serves one request at a time, in the order of arrival.
class SimulatedDevice {
 public:
  // Returns the time at which the request completes. A cancellation does not remove it.
  TimePoint enqueue_request(const DeviceModel& model, TimePoint now, const DeviceRequest& request);

  // Returns how long a request that arrives at `now` waits for its start.
  Duration get_wait_duration(TimePoint now) const { return std::max(idle_time_, now) - now; }
  std::uint64_t get_seek_count() const { return seek_count_; }
  Duration get_busy_duration() const { return busy_duration_; }

 private:
  DeviceRequest last_request_;
  TimePoint idle_time_;
  std::uint64_t seek_count_ = 0;
  Duration busy_duration_{};
};

}  // namespace dodeca
