#include "support/simulated_device.h"

#include <algorithm>

namespace dodeca {

TimePoint SimulatedDevice::enqueue_request(const DeviceModel& model, TimePoint now,
                                           const DeviceRequest& request) {
  const bool is_sequential = request.file != nullptr && request.file == last_request_.file &&
                             request.offset == last_request_.offset + last_request_.size;
  const Duration duration = (is_sequential ? 0s : model.seek_duration) +
                            Duration(1s) * request.size / model.bytes_per_second;
  last_request_ = request;
  seek_count_ += !is_sequential;
  busy_duration_ += duration;
  idle_time_ = std::max(idle_time_, now) + duration;
  return idle_time_;
}

}  // namespace dodeca
