#include "object/cache/home_client.h"

#include <algorithm>

#include "cluster/slow_slots.h"
#include "common/rare_path.h"

namespace dodeca {
namespace {

// How long a read waits for its last home. The owners cost 8 calls and seeks, so turning to them
// earlier would add to an overload.
struct WaitLimits {
  Duration max_silence;
  Duration timeout;
};
constexpr WaitLimits kVolatileLimits{kStalledDuration, 150ms};
// A disk that seeks can keep its node silent for a while.
constexpr WaitLimits kPersistentLimits{100ms, 500ms};
constexpr Duration kCheckInterval = 5ms;
// Each fetch earns one unit of credit, and a hedge to the second home costs this many.
constexpr int kHedgeCost = 8;
constexpr int kMaxHedgeCredit = 32 * kHedgeCost;
constexpr Duration kRequestTimeout = 5s;
// Among the owners of a group. Each avoided home can turn a call into 8.
constexpr int kMaxAvoidedHomeCount = 2;

template <class NodeSet, class Response>
void record_persistence(NodeSet& volatile_nodes, NodeId node, const Result<Response>& reply) {
  if (!reply) return;
  if (reply->is_persistent) {
    volatile_nodes.erase(node);
  } else {
    volatile_nodes.insert(node);
  }
}

}  // namespace

struct HomeClient::Fetch {
  bool has_copy() const { return reply && reply->tag; }

  std::optional<HomeReply> reply;
  int pending_count = 0;
  boost::container::static_vector<NodeId, 2> answered_nodes;
  std::optional<LateReplyTracker::Deadline> reply_deadline;  // Set at the end of the fetch.
  Notifier changed;
};

std::array<SlotIndex, 2> get_home_slots(std::uint64_t key_hash) {
  const std::uint64_t random = mix_bits(key_hash);
  const std::uint64_t first = random % kSlotCount;
  const std::uint64_t distance = 1 + random / kSlotCount % (kSlotCount - 1);
  return {SlotIndex(first), SlotIndex((first + distance) % kSlotCount)};
}

HomeClient::HomeList HomeClient::list_reachable_homes(const GroupRoute& route,
                                                      std::uint64_t key_hash) const {
  HomeList homes;
  for (const SlotIndex slot : get_home_slots(key_hash)) {
    const Holder& home = route.holders[slot];
    if (home.is_up && get_silence(home) < kUnreachableDuration) {
      homes.push_back(&home);
      if (is_volatile(home)) break;
    }
  }
  return homes;
}

Duration HomeClient::get_silence(const Holder& home) const {
  return connection_.get_rpc_client().get_unresponsive_duration(home.address);
}

bool HomeClient::may_have_persistent_home(const GroupRoute& route, std::uint64_t key_hash) const {
  const HomeList homes = list_reachable_homes(route, key_hash);
  return !homes.empty() && !is_volatile(*homes.front());
}

Task<std::optional<HomeReply>> HomeClient::fetch_copy(const GroupRoute& route,
                                                      GetCopyRequest request) {
  Runtime& runtime = connection_.get_runtime();
  const TimePoint start_time = runtime.get_time();
  hedge_credit_ = std::min(hedge_credit_ + 1, kMaxHedgeCredit);
  const auto fetch = std::make_shared<Fetch>();
  const auto is_waiting = [&] { return !fetch->has_copy() && fetch->pending_count > 0; };
  const HomeList homes = list_reachable_homes(route, request.key_hash);
  HomeList asked_homes;
  LateReplyTracker& tracker = connection_.get_late_reply_tracker();
  const auto is_slow = [&](const Holder* home) { return tracker.is_slow(home->node, start_time); };
  // Two slow disks are probably just busy, and asking the owners would add to that.
  const auto slow_count = std::ranges::count_if(homes, is_slow);
  const bool avoids_slow_homes =
      slow_count == 1 && !get_slow_slots(connection_, route, kMaxAvoidedHomeCount).empty();
  for (const Holder* home : homes) {
    const bool is_last = home == homes.back();
    const WaitLimits limits = is_volatile(*home) ? kVolatileLimits : kPersistentLimits;
    const auto is_stalled = [&](const Holder* other) {
      return get_silence(*other) >= (is_last ? limits.max_silence : kStalledDuration);
    };
    if (is_stalled(home)) continue;
    if (avoids_slow_homes && is_slow(home)) {
      if (tracker.try_begin_probe(home->node, start_time)) start_probe(*home, request);
      continue;
    }
    start_call(*home, request, fetch);
    asked_homes.push_back(home);
    for (TimePoint check_time = runtime.get_time() + kStalledDuration; is_waiting();) {
      if (co_await fetch->changed.wait_until(runtime, check_time)) continue;
      if (check_time >= start_time + limits.timeout || std::ranges::any_of(asked_homes, is_stalled))
        break;
      if (!is_last && hedge_credit_ >= kHedgeCost) {
        hedge_credit_ -= kHedgeCost;
        break;
      }
      check_time += kCheckInterval;
    }
    if (fetch->has_copy() || is_volatile(*home)) break;
  }
  if (is_waiting()) count_rare_path("read stops waiting for a home");
  fetch->reply_deadline =
      LateReplyTracker::compute_deadline(start_time, runtime.get_time(), /*is_write=*/false);
  for (const Holder* home : asked_homes) {
    if (std::ranges::count(fetch->answered_nodes, home->node) == 0)
      tracker.record_pending_request(home->node, *fetch->reply_deadline);
  }
  co_return std::exchange(fetch->reply, std::nullopt);
}

void HomeClient::start_probe(const Holder& home, const GetCopyRequest& request) {
  const TimePoint now = connection_.get_runtime().get_time();
  const auto fetch = std::make_shared<Fetch>();
  fetch->reply_deadline =
      LateReplyTracker::compute_deadline(now, now + kStalledDuration, /*is_write=*/false);
  start_call(home, request, fetch);
}

void HomeClient::start_call(const Holder& home, const GetCopyRequest& request,
                            std::shared_ptr<Fetch> fetch) {
  ++fetch->pending_count;
  connection_.get_rpc_client()
      .prepare_call(home.address, request, kRequestTimeout)
      .set_callback([volatile_nodes = volatile_nodes_, node = home.node, connection = &connection_,
                     fetch = std::move(fetch)](Result<GetCopyResponse> response) {
        record_persistence(*volatile_nodes, node, response);
        --fetch->pending_count;
        fetch->answered_nodes.push_back(node);
        if (fetch->reply_deadline) {
          connection->get_late_reply_tracker().record_reply(node, *fetch->reply_deadline,
                                                            connection->get_runtime().get_time());
        }
        if (response && !fetch->has_copy()) {
          fetch->reply = HomeReply{std::move(*response), fetch->reply.has_value()};
        }
        fetch->changed.notify_all();
      });
}

void HomeClient::send_copy(const GroupRoute& route, PutCopyRequest request,
                           bool is_on_second_home) {
  const HomeList homes = list_reachable_homes(route, request.key_hash);
  if (homes.empty()) return;
  if (homes.size() > 1 && !is_on_second_home) request.second_home = homes.back()->node;
  connection_.get_rpc_client()
      .prepare_call(homes.front()->address, request, kRequestTimeout)
      .set_callback([volatile_nodes = volatile_nodes_,
                     node = homes.front()->node](const Result<PutCopyResponse>& response) {
        record_persistence(*volatile_nodes, node, response);
      });
}

}  // namespace dodeca
