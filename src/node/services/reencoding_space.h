#pragma once

#include <map>

#include "store/store.h"

namespace dodeca {

// Returns the used_bytes beyond which a re-encoding stores nothing, so that clients keep the rest.
std::uint64_t get_reencoding_limit(const StoreUsage& usage);

// The space that the running re-encodings of all nodes still need on this one. The earlier ones
// keep theirs, so that they do not all fail halfway and leave their blocks.
class ReencodingSpace {
 public:
  static constexpr Duration kReservationTimeout = 30s;

  // Replaces the reservation of `blob`. Returns kNoSpace, and ends it, unless `size` more bytes fit
  // below get_reencoding_limit beside the other reservations.
  Status reserve_bytes(const BlobId& blob, std::uint64_t size, const StoreUsage& usage,
                       TimePoint now);

 private:
  struct Reservation {
    std::uint64_t size = 0;
    TimePoint expiry_time;
  };

  std::map<BlobId, Reservation> reservations_;
};

}  // namespace dodeca
