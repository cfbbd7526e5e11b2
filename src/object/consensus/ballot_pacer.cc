#include "object/consensus/ballot_pacer.h"

#include "protocol/node_protocol.h"

namespace dodeca {
namespace {

// A ballot is preempted only after this time, plus 8 durable rounds, without a step.
constexpr Duration kMinBallotTimeout = 100ms;
// A measured duration may include a pause of this process.
constexpr Duration kMaxRoundDuration = 1s;
// A waiting write must keep counting as running.
constexpr Duration kMaxPollInterval = kRunningWriteTimeout / 2;

}  // namespace

std::optional<Duration> BallotPacer::compute_max_delay(const Tag& register_tag,
                                                       Duration read_duration, bool is_urgent,
                                                       TimePoint now) {
  if (register_tag != register_tag_) {
    register_tag_ = register_tag;
    register_change_time_ = now;
  }
  const Duration round_duration = std::min(sync_duration_, kMaxRoundDuration) +
                                  std::min(read_duration, 4 * kMaxRoundDuration) + 1us;
  if (now - register_change_time_ >= kMinBallotTimeout + 8 * round_duration) return std::nullopt;
  if (is_urgent) return round_duration;
  return round_duration + std::min((now - queue_end_time_) / 2, kMaxPollInterval);
}

Duration BallotPacer::compute_max_queue_delay(int predecessor_count, TimePoint now) {
  queue_end_time_ = now;
  return std::min<Duration>(predecessor_count * (sync_duration_ + 1ms), kMaxPollInterval);
}

}  // namespace dodeca
