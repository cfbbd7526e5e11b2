#include "node/services/reencoding_space.h"

namespace dodeca {

std::uint64_t get_reencoding_limit(const StoreUsage& usage) {
  // A large index lowers the writable capacity.
  return std::min(usage.capacity_bytes / 5 * 4, usage.writable_capacity_bytes / 10 * 9);
}

Status ReencodingSpace::reserve_bytes(const BlobId& blob, std::uint64_t size,
                                      const StoreUsage& usage, TimePoint now) {
  std::erase_if(reservations_, [&](const auto& entry) {
    return entry.first == blob || entry.second.expiry_time <= now;
  });
  std::uint64_t taken_bytes = usage.used_bytes;
  for (const auto& [id, reservation] : reservations_) taken_bytes += reservation.size;
  const std::uint64_t limit = get_reencoding_limit(usage);
  if (taken_bytes > limit || size > limit - taken_bytes) {
    return make_error(ErrorCode::kNoSpace,
                      "a re-encoding needs size={} beside taken_bytes={}, above its limit={}", size,
                      taken_bytes, limit);
  }
  reservations_[blob] = {size, now + kReservationTimeout};
  return {};
}

}  // namespace dodeca
