#include "object/cache/witness_validator.h"

#include "cluster/owner_round.h"
#include "common/monitor_quorum.h"
#include "common/rare_path.h"

namespace dodeca {
namespace {

// Reads do not need the monitors, so they stop waiting for them.
constexpr Duration kConfirmationTimeout = 25ms;
// A round takes several iterations of the event loop, which together can exceed that timeout on an
// overloaded thread. Asking the owners would then double the thread's work per read.
constexpr int kMinWaitCount = 4;
constexpr Duration kRequestTimeout = 1s;
// Of the polls of one monitor, and of the seal checks. A frozen peer accumulates no more.
constexpr int kMaxPendingCount = 8;
// Reaches back to the cursors of the homes, so that a new feed can confirm their copies.
constexpr std::uint32_t kInitialBacklogCount = 8192;

}  // namespace

struct WitnessValidator::RoundState {
  AnnouncementFeeds::Round round;
  int voter_count = 0;
  int confirming_count = 0;
  int recovered_count = 0;  // Of the confirming voters.
  bool is_unsealed = false;
};

WitnessValidator::WitnessValidator(ClusterConnection& connection, AnnouncementFeeds& feeds,
                                   WitnessOptions options)
    : connection_(connection),
      runtime_(connection.get_runtime()),
      feeds_(feeds),
      options_(std::move(options)),
      subscriber_(feeds.add_subscriber([this] {
        const auto notify = [this] { feeds_changed_.notify_all(); };
        options_.post_callback ? options_.post_callback(notify) : notify();
      })) {}

void WitnessValidator::begin_read(AnnouncementFeeds::Read& read) {
  feeds_.begin_read(read);
  request_round();
}

Task<bool> WitnessValidator::confirm_read(AnnouncementFeeds::Read& read) {
  using enum AnnouncementFeeds::ReadState;
  TimePoint request_time = runtime_.get_time();
  const TimePoint deadline = request_time + kConfirmationTimeout;
  for (int wait_count = 0;; ++wait_count) {
    const AnnouncementFeeds::ReadState state = feeds_.check_read(read, subscriber_);
    if (state == kConfirmed) co_return true;
    if (state == kDirty) {
      count_rare_path("witness finds a cached version dirty");
      co_return false;
    }
    const TimePoint now = runtime_.get_time();
    if (now >= deadline && wait_count >= kMinWaitCount) {
      count_rare_path("witness times out");
      feeds_.report_timeout(read);
      co_return false;
    }
    // Also without feeds, which a round starts or resumes for later reads.
    if (now >= request_time) {
      request_round();
      request_time = now + AnnouncementFeeds::kHedgeDelay;
    }
    if (state == kNoFeeds) co_return false;
    co_await feeds_changed_.wait_until(
        runtime_, now < deadline ? std::min(request_time, deadline) : request_time);
  }
}

void WitnessValidator::request_round() {
  if (const std::optional<TimePoint> time = feeds_.request_round(runtime_.get_time())) {
    runtime_.start_timer(round_timer_, *time, [this] { start_round(); });
  }
}

void WitnessValidator::start_round() {
  const MapPointer map = connection_.get_map();
  if (!check_placement(*map)) return;
  const TimePoint now = runtime_.get_time();
  const std::optional<AnnouncementFeeds::Round> round = feeds_.begin_round(*map, now);
  if (!round || pending_seal_check_count_ == kMaxPendingCount) return;
  count_rare_path("witness begins a round");
  if (!group_) group_ = GroupId(runtime_.generate_random() % map->groups.size());
  const GroupId group = *group_;

  const auto state = std::make_shared<RoundState>(RoundState{*round});
  const PollFeedRequest request{.placement_id = map->header.placement_id,
                                .witness_epoch = round->witness_epoch,
                                .group = group,
                                .ownership_epoch = get_ownership_epoch(*map, group),
                                .initial_backlog_count = kInitialBacklogCount};
  for (const MonitorInfo& monitor : map->header.monitors) {
    if (!monitor.is_voter) continue;
    ++state->voter_count;
    if (pending_poll_counts_[monitor.id] < kMaxPendingCount) {
      poll_monitor(monitor, request, state);
    } else {
      feeds_.record_poll(*round, monitor.id, nullptr);  // No read should wait for a slow monitor.
    }
  }
  scope_.spawn(check_seal(make_route(*map, group), state));
}

void WitnessValidator::poll_monitor(const MonitorInfo& monitor, PollFeedRequest request,
                                    std::shared_ptr<RoundState> state) {
  ++pending_poll_counts_[monitor.id];
  request.cursor = feeds_.get_cursor(monitor.id);
  connection_.get_rpc_client()
      .prepare_call(monitor.address, request, kRequestTimeout)
      .set_callback([this, token = std::weak_ptr(lifetime_token_), id = monitor.id,
                     state = std::move(state)](const Result<PollFeedResponse>& reply) {
        if (token.expired()) return;
        --pending_poll_counts_[id];
        const bool is_valid = reply && reply->monitor == id;
        feeds_.record_poll(state->round, id, is_valid ? &*reply : nullptr);
        if (is_valid && reply->confirms_map) {
          ++state->confirming_count;
          state->recovered_count += reply->is_recovered;
        } else if (is_valid && reply->is_recovered) {
          count_rare_path("monitor does not confirm the map of a poll");
          group_.reset();  // Its owners may be changing.
        }
        handle_progress(*state);
      });
}

Task<> WitnessValidator::check_seal(GroupRoute route, std::shared_ptr<RoundState> state) {
  const auto send = [this, &route](HolderIndex slot) {
    return connection_.get_rpc_client().prepare_call(
        route.holders[slot].address, CheckSealRequest{route.make_header(slot)}, kRequestTimeout);
  };
  const auto handle = [](HolderIndex, const CheckSealResponse& response) {
    return response.is_synced && !response.is_sealed ? ReplyOutcome::kAccepted
                                                     : ReplyOutcome::kExhausted;
  };
  ++pending_seal_check_count_;
  const Status status = co_await run_owner_round(
      connection_, route, {.quorum_size = kSealCheckQuorum, .hedge_policy = &hedge_policy_}, send,
      handle);
  --pending_seal_check_count_;
  state->is_unsealed = status.has_value();
  if (!status) group_.reset();
  handle_progress(*state);
}

void WitnessValidator::handle_progress(const RoundState& state) {
  if (state.is_unsealed &&
      is_monitor_quorum(state.voter_count, state.recovered_count, state.confirming_count)) {
    feeds_.confirm_round(state.round);
  }
  feeds_.wake_subscribers();
}

}  // namespace dodeca
