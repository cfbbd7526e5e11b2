#include "object/cache/home_client.h"

#include "common/rare_path.h"

namespace dodeca {
namespace {

// A read waits this long for a home that answers other calls. Its alternative costs 8 calls and
// seeks, so an earlier hedge would add to an overload.
constexpr Duration kFetchTimeout = 150ms;
constexpr Duration kRequestTimeout = 5s;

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
    if (home.is_up && connection_.get_rpc_client().get_unresponsive_duration(home.address) <
                          kUnreachableDuration) {
      homes.push_back(&home);
      if (is_volatile(home)) break;
    }
  }
  return homes;
}

bool HomeClient::is_stalled(const Holder& home) const {
  return connection_.get_rpc_client().get_unresponsive_duration(home.address) >= kStalledDuration;
}

bool HomeClient::may_have_persistent_home(const GroupRoute& route, std::uint64_t key_hash) const {
  const HomeList homes = list_reachable_homes(route, key_hash);
  return !homes.empty() && !is_volatile(*homes.front());
}

Task<std::optional<HomeReply>> HomeClient::fetch_copy(const GroupRoute& route,
                                                      GetCopyRequest request) {
  Runtime& runtime = connection_.get_runtime();
  const TimePoint deadline = runtime.get_time() + kFetchTimeout;
  const auto fetch = std::make_shared<Fetch>();
  const auto is_waiting = [&] { return !fetch->has_copy() && fetch->pending_count > 0; };
  const HomeList homes = list_reachable_homes(route, request.key_hash);
  for (const Holder* home : homes) {
    // A disk that seeks can make its node silent for that long.
    const bool is_last = home == homes.back() || is_volatile(*home);
    const bool waits_for_silence = is_last && !is_volatile(*home);
    if (!waits_for_silence && is_stalled(*home)) continue;
    start_call(*home, request, fetch);
    TimePoint check_time = runtime.get_time() + kStalledDuration;
    while (is_waiting()) {
      if (co_await fetch->changed.wait_until(runtime, check_time)) continue;
      if (!is_last || check_time >= deadline || (!waits_for_silence && is_stalled(*home))) break;
      check_time += kStalledDuration / 4;
    }
    if (fetch->has_copy() || is_volatile(*home)) break;
  }
  if (is_waiting()) count_rare_path("read stops waiting for a home");
  co_return std::exchange(fetch->reply, std::nullopt);
}

void HomeClient::start_call(const Holder& home, const GetCopyRequest& request,
                            std::shared_ptr<Fetch> fetch) {
  ++fetch->pending_count;
  connection_.get_rpc_client()
      .prepare_call(home.address, request, kRequestTimeout)
      .set_callback([volatile_nodes = volatile_nodes_, node = home.node,
                     fetch = std::move(fetch)](Result<GetCopyResponse> response) {
        record_persistence(*volatile_nodes, node, response);
        --fetch->pending_count;
        if (response && !fetch->has_copy()) {
          fetch->reply = HomeReply{std::move(*response), fetch->reply.has_value()};
        }
        fetch->changed.notify_all();
      });
}

void HomeClient::send_copy(const GroupRoute& route, PutCopyRequest request) {
  const HomeList homes = list_reachable_homes(route, request.key_hash);
  if (homes.empty()) return;
  if (homes.size() > 1) request.second_home = homes.back()->node;
  connection_.get_rpc_client()
      .prepare_call(homes.front()->address, request, kRequestTimeout)
      .set_callback([volatile_nodes = volatile_nodes_,
                     node = homes.front()->node](const Result<PutCopyResponse>& response) {
        record_persistence(*volatile_nodes, node, response);
      });
}

}  // namespace dodeca
