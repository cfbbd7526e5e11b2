#include "object/cache/version_validator.h"

#include "cluster/owner_round.h"
#include "common/rare_path.h"
#include "object/read/row_fetch.h"

namespace dodeca {
namespace {

// A probe costs 5 requests and saves 3 per validation, so several validations must share it.
constexpr int kMinProbeConcurrency = 4;
constexpr Duration kMinProbeInterval = 2ms;
// In a smaller cluster, the short quorum saves about 3% of the CPU, which does not justify the wait
// for the probe. See journal/gateway-cache.md.
constexpr std::size_t kMinProbeNodeCount = 64;
// From the replies of the owners, so that a load that delays both does not disable the short
// quorum.
constexpr Duration kProbeTimeout = 25ms;
// Reads do not need the monitors, so they stop waiting for them after a timeout.
constexpr Duration kProbeSuspension = 250ms;

}  // namespace

Task<Result<std::optional<Tag>>> VersionValidator::find_latest_tag(const GroupRoute& route,
                                                                   const CachedVersion& cached,
                                                                   TimePoint deadline) {
  const std::shared_ptr<int> token = concurrency_token_;
  const ObjectKey& key = cached.record->key;
  Replies replies;
  // The owners have staged a running write, so the short quorum would fail.
  if (!cached.has_running_writes && should_probe()) {
    const std::uint64_t sequence_number =
        connection_.get_majority_probe().get_next_sequence_number();
    schedule_probe(sequence_number);
    DODECA_CO_RETURN_IF_ERROR(
        co_await collect_replies(route, key, kShortValidationQuorum, deadline, replies));
    if (replies.highest_tag > cached.record->version->tag) co_return std::nullopt;
    if (replies.has_staged_writes) {
      count_rare_path("validation is extended after a staged write");
    } else if (co_await confirm_route(route, sequence_number)) {
      count_rare_path("validation uses the short quorum");
      co_return std::move(replies.highest_tag);
    } else {
      count_rare_path("validation is extended after an unconfirmed map");
    }
  }
  DODECA_CO_RETURN_IF_ERROR(
      co_await collect_replies(route, key, kValidationQuorum, deadline, replies));
  co_return std::move(replies.highest_tag);
}

bool VersionValidator::should_probe() const {
  return concurrency_token_.use_count() > min_probe_concurrency_.value_or(kMinProbeConcurrency) &&
         (min_probe_concurrency_ || connection_.get_map()->nodes.size() >= kMinProbeNodeCount) &&
         connection_.get_runtime().get_time() >= probe_resume_time_;
}

// The probe of a write serves as well, and then the timer sends none.
void VersionValidator::schedule_probe(std::uint64_t sequence_number) {
  required_sequence_number_ = sequence_number;
  if (probe_timer_.is_pending()) return;
  Runtime& runtime = connection_.get_runtime();
  runtime.start_timer(probe_timer_, std::max(runtime.get_time(), next_probe_time_),
                      [this, &runtime] {
                        MajorityProbe& probe = connection_.get_majority_probe();
                        next_probe_time_ = runtime.get_time() + kMinProbeInterval;
                        if (probe.get_next_sequence_number() > required_sequence_number_) return;
                        probe.start_probe(runtime.get_time() + kProbeSuspension);
                      });
}

Task<Status> VersionValidator::collect_replies(const GroupRoute& route, const ObjectKey& key,
                                               int quorum_size, TimePoint deadline,
                                               Replies& replies) {
  auto send = [this, &route, request = GetTagRequest{.key = key}](HolderIndex slot) mutable {
    request.header = route.make_header(slot);
    return connection_.get_rpc_client().prepare_call(route.holders[slot].address, request,
                                                     kReadRequestTimeout);
  };
  const auto handle = [&replies](HolderIndex slot, const GetTagResponse& response) {
    if (!response.is_synced) return ReplyOutcome::kRetry;
    replies.slots.insert(slot);
    if (response.highest_tag > replies.highest_tag) replies.highest_tag = response.highest_tag;
    replies.has_staged_writes |= response.has_staged_writes;
    return ReplyOutcome::kAccepted;
  };
  return run_owner_round(
      connection_, route,
      {.quorum_size = quorum_size,
       .accepted_slots = replies.slots,
       .initial_slots = choose_slots(route, route.available_slots - replies.slots,
                                     quorum_size - replies.slots.size()),
       .hedge_policy = &hedge_policy_,
       .retry_deadline = deadline},
      std::move(send), handle);
}

// Rotates over the responsive candidates, so that a hot key loads all of its owners equally.
SlotSet VersionValidator::choose_slots(const GroupRoute& route, SlotSet candidates,
                                       int slot_count) {
  SlotSet slots;
  for (int step = 0; step < kSlotCount && slots.size() < slot_count; ++step) {
    const int slot = std::exchange(next_slot_, (next_slot_ + 1) % kSlotCount);
    if (candidates.contains(slot) && connection_.get_rpc_client().get_unresponsive_duration(
                                         route.holders[slot].address) < kStalledDuration) {
      slots.insert(slot);
    }
  }
  return slots;
}

// Returns whether the route had the latest changed_epoch at some time after the probe began.
Task<bool> VersionValidator::confirm_route(const GroupRoute& route,
                                           std::uint64_t probe_sequence_number) {
  const TimePoint probe_deadline = connection_.get_runtime().get_time() + kProbeTimeout;
  MajorityProbe& probe = connection_.get_majority_probe();
  if (!co_await probe.wait_for_probe(probe_sequence_number, probe_deadline)) {
    probe_resume_time_ = connection_.get_runtime().get_time() + kProbeSuspension;
    co_return false;
  }
  const std::optional<Epoch> max_epoch = probe.find_max_committed_epoch(probe_sequence_number);
  co_return max_epoch&& connection_.get_map()->epoch >= *max_epoch &&
      !is_route_stale(connection_, route);
}

}  // namespace dodeca
