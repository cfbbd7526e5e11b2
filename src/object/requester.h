#pragma once

#include "common/result.h"
#include "common/time.h"
#include "record/version.h"
#include "runtime/task.h"

namespace dodeca {

// A write whose request is no older than this when it commits is ordered only by its stage. Two
// requests that arrive within this time of each other count as concurrent.
inline constexpr Duration kMaxPromptWriteAge = 250ms;

// When the last byte of a request reached the gateway's host.
struct RequestArrival {
  TimePoint estimated_time;
  TimePoint max_time;  // Certainly after the client began the request.
  // By how much the gateway may have postponed estimated_time, because it did not read its socket.
  Duration max_read_delay{};
  // Random, or 0. A request does not count as later than one that follows it on its connection.
  std::uint64_t connection_id = 0;

  // The request undoes none that arrived kMaxPromptWriteAge after this time.
  TimePoint get_min_time() const { return estimated_time - max_read_delay; }
};

// The id that a client gets for its version before the write has ended.
struct ReservedVersion {
  // The history id of the head that the version must directly follow. Empty without an object.
  std::optional<VersionId> base_id;
  VersionId id;
};

// The client on whose behalf a write runs. It must outlive the write. A write without one is never
// cancelled, and supersedes whatever its stage finds.
class Requester {
 public:
  // Requires: the whole request has been read.
  virtual RequestArrival get_arrival() const = 0;
  // Fails if the client has abandoned the write. It is called after the reads that determine the
  // write's tag, and before anything can make the write visible. Calls may overlap.
  virtual Task<Status> check_cancellation() = 0;
  // Called without a suspension before a write of an object takes the versioning of its bucket
  // from the map. After a failure, the write has no effect.
  virtual Status check_label() { return {}; }
  // Adds what is known of the client only after the stage.
  virtual void amend_attributes(ObjectAttributes& /*attributes*/) const {}

  // Makes an unconditional write an ordered one, which can take a reserved id.
  void allow_reservation() { allows_reservation_ = true; }
  bool allows_reservation() const { return allows_reservation_; }
  // Has no effect once the write's ballot has ended the reservation. Requires: the write is
  // ordered.
  void reserve_version(const ReservedVersion& version) {
    if (!has_reservation_ended_) reserved_version_ = version;
  }
  void end_reservation() { has_reservation_ended_ = true; }
  const std::optional<ReservedVersion>& get_reserved_version() const { return reserved_version_; }

 protected:
  ~Requester() = default;

 private:
  std::optional<ReservedVersion> reserved_version_;
  bool allows_reservation_ = false;
  bool has_reservation_ended_ = false;
};

// `requester` may be null.
inline Task<Status> check_cancellation(Requester* requester) {
  if (requester != nullptr) return requester->check_cancellation();
  return []() -> Task<Status> { co_return Status{}; }();
}

}  // namespace dodeca
