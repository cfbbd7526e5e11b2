#include "cluster/map_subscription.h"

#include "cluster/backoff.h"
#include "common/log.h"
#include "map/upgrade_state.h"
#include "protocol/node_protocol.h"

namespace dodeca {
namespace {

// A frozen monitor is noticed after kPollTimeout, and 1,000 idle subscribers send 667 polls/s.
constexpr Duration kPollWait = 1500ms;
constexpr Duration kPollTimeout = 2s;
// Subscribers would otherwise accumulate on the monitors that were restarted least recently.
constexpr int kPollsPerMonitor = 256;
constexpr Duration kSubscriptionGracePeriod = 2ms;
constexpr Duration kFetchTimeout = 5s;
// The first map has megabytes, so a second source is asked only after this silence of the first.
constexpr Duration kSnapshotHedgeDelay = 300ms;
constexpr int kHedgeRoundTripCount = 4;  // Opening a connection takes three.
// Monitors that lack a committed epoch for this long may have been replaced.
constexpr Duration kSearchDelay = 100ms;
// A monitor that is silent for less may only be sending the map to many processes.
constexpr Duration kSearchSilence = 1s;
// A rebalance plan takes milliseconds to apply, and all processes of a machine must not do so at
// once. One that needs the epoch meanwhile fetches it.
constexpr std::size_t kLargeUpdateSize = 32 << 10;
constexpr Duration kMaxLargeUpdateDelay = 250ms;
constexpr Duration kWarningInterval = 10s;
constexpr Duration kAddedMonitorTimeout = 500ms;
constexpr Duration kReloadInterval = 1s;

Backoff make_poll_backoff() { return {5ms, 400ms}; }

// The first fields of a ClusterMap or a MapDelta.
template <class Header>
struct MapPrefix {
  Epoch epoch = 0;
  Header header;
};

}  // namespace

MapSubscription::MapSubscription(Runtime& runtime, RpcClient& rpc_client, MapHistory& history,
                                 std::vector<Address> initial_monitors,
                                 AddedMonitorSource read_added_monitors,
                                 bool accepts_retired_versions)
    : runtime_(runtime),
      rpc_client_(rpc_client),
      history_(history),
      initial_monitors_(std::move(initial_monitors)),
      read_added_monitors_(std::move(read_added_monitors)),
      accepts_retired_versions_(accepts_retired_versions),
      monitor_index_(runtime.generate_random() >> 32) {}

void MapSubscription::start_polling() {
  is_polling_ = true;
  scope_.spawn(poll_monitors());
}

std::vector<Address> MapSubscription::get_monitor_addresses() const {
  std::vector<Address> addresses;
  for (const MonitorInfo& monitor : history_.get_map()->header.monitors) {
    addresses.push_back(monitor.address);
  }
  return addresses.empty() && !is_asking_added_monitors_ ? initial_monitors_ : addresses;
}

// After a recovery, the other configured addresses can belong to a replaced group with a leader.
Task<> MapSubscription::fetch_map_from_added_monitors(std::vector<Address> addresses) {
  is_asking_added_monitors_ = true;
  std::map<Address, Future<Result<ProbeResponse>>> probes;
  for (const Address address : addresses) {
    probes[address] = rpc_client_.call(address, ProbeRequest{}, kAddedMonitorTimeout);
  }
  std::pair<Epoch, Address> newest;
  for (const auto& [address, probe] : probes) {
    const Result<ProbeResponse> reply = co_await probe;
    if (reply) newest = std::max(newest, {reply->epoch, address});
  }
  const auto [epoch, source] = newest;
  if (epoch > 0) {
    apply_reply(source, co_await rpc_client_.call(source, GetMapRequest{}, kFetchTimeout));
  }
  is_asking_added_monitors_ = false;
}

void MapSubscription::reload_added_monitors() {
  if (!read_added_monitors_ || runtime_.get_time() < next_reload_time_) return;
  next_reload_time_ = runtime_.get_time() + kReloadInterval;
  for (const Address address : read_added_monitors_()) {
    if (std::ranges::count(initial_monitors_, address) == 0) initial_monitors_.push_back(address);
  }
}

Task<> MapSubscription::poll_monitors() {
  if (read_added_monitors_) co_await fetch_map_from_added_monitors(read_added_monitors_());
  Backoff backoff = make_poll_backoff();
  std::size_t failure_count = 0;
  for (std::uint64_t poll_count = 1;; ++poll_count) {
    const Epoch known_epoch = history_.get_map()->epoch;
    const std::vector<Address> monitors = get_monitor_addresses();
    if (monitors.empty()) {
      co_await history_.wait_for_epoch(known_epoch + 1, kNoDeadline);
      continue;
    }
    const Address monitor = monitors[monitor_index_ % monitors.size()];
    const TimePoint start_time = runtime_.get_time();
    if (known_epoch == 0) pending_sources_.insert(monitor);
    const Result<MapUpdate> reply = co_await rpc_client_.call(
        monitor, GetMapRequest{history_.lacks_access_keys() ? 0 : known_epoch, kPollWait},
        kPollTimeout);
    if (known_epoch == 0) pending_sources_.extract(monitor);
    if (reply && get_total_size(reply->deltas) >= kLargeUpdateSize) {
      co_await runtime_.sleep_for(
          Duration(runtime_.generate_random() % kMaxLargeUpdateDelay.count()));
    }
    const Status status = apply_reply(monitor, reply);
    const bool is_premature = history_.get_map()->epoch == known_epoch &&
                              runtime_.get_time() - start_time < kPollWait / 2;
    if (status && !is_premature) {
      backoff = make_poll_backoff();
      failure_count = 0;
      if (poll_count % kPollsPerMonitor == 0) monitor_index_ = runtime_.generate_random() >> 32;
    } else {
      ++monitor_index_;
      if (++failure_count > monitors.size()) {
        search_newer_map();
      } else if (has_node_fallback_ && has_error_code(reply, ErrorCode::kTimeout)) {
        // A revoked key works until the map arrives, and each further monitor may time out too.
        fetch_map_from_node();
      }
      co_await runtime_.sleep_for(backoff.take_delay());
    }
  }
}

void MapSubscription::fetch_map_from_node() {
  const MapPointer map = history_.get_map();
  if (map->header.placement_id == kNoPlacement) return;
  const std::size_t first_index = runtime_.generate_random() % map->nodes.size();
  for (std::size_t offset = 0; offset < map->nodes.size(); ++offset) {
    const NodeInfo& node = map->nodes[(first_index + offset) % map->nodes.size()];
    if (node.is_up) return request_map(node.address, map->epoch);
  }
}

void MapSubscription::request_map(Address source, Epoch known_epoch) {
  rpc_client_.call(source, GetMapRequest{known_epoch}, kPollTimeout)
      .set_callback([this, source](Result<MapUpdate> reply) { apply_reply(source, reply); });
}

// Every monitor of the map may have been replaced. The configured ones or the nodes know by whom.
void MapSubscription::search_newer_map() {
  if (!is_polling_) return;
  const MapPointer map = history_.get_map();
  // A map without a placement may be that of monitors on empty disks, to which no delta applies.
  const bool has_placement = map->header.placement_id != kNoPlacement;
  if (!has_placement) reload_added_monitors();
  if (map->epoch == 0) return;
  std::vector<Address> sources;
  if (!map->nodes.empty()) {
    sources.push_back(map->nodes[runtime_.generate_random() % map->nodes.size()].address);
  }
  for (const Address address : initial_monitors_) {
    if (!has_placement ||
        std::ranges::count(map->header.monitors, address, &MonitorInfo::address) == 0) {
      sources.push_back(address);
    }
  }
  for (const Address source : sources) request_map(source, has_placement ? map->epoch : 0);
}

void MapSubscription::request_epoch(Epoch epoch, TimePoint deadline, std::optional<Address> peer) {
  if (epoch <= history_.get_map()->epoch) return;
  const bool is_running = requested_epoch_ != 0;
  requested_epoch_ = std::max(requested_epoch_, epoch);
  fetch_deadline_ = std::max(fetch_deadline_, deadline);
  if (peer) fetch_peer_ = peer;
  if (!is_running) scope_.spawn(fetch_requested_epoch());
}

Task<> MapSubscription::fetch_requested_epoch() {
  Backoff backoff(10ms, 500ms);
  Duration delay = kSubscriptionGracePeriod;
  // Starts after the polled monitor, which has not delivered the epoch.
  for (std::size_t index = monitor_index_ + 1;; delay = backoff.take_delay()) {
    co_await history_.wait_for_epoch(requested_epoch_, runtime_.get_time() + delay);
    const Epoch known_epoch = history_.get_map()->epoch;
    if (known_epoch >= requested_epoch_ || runtime_.get_time() >= fetch_deadline_) break;
    const std::vector<Address> monitors = get_monitor_addresses();
    if (!fetch_peer_ && monitors.empty()) continue;
    if (is_map_arriving(known_epoch == 0 ? kSnapshotHedgeDelay : 0s)) continue;
    const Address source = fetch_peer_ ? *fetch_peer_ : monitors[index++ % monitors.size()];
    fetch_peer_.reset();
    if (delay >= kSearchDelay &&
        !is_map_arriving(kSearchSilence + rpc_client_.get_delay_allowance())) {
      search_newer_map();
    }
    if (pending_sources_.empty()) {
      fetch_map(source);
    } else if (!pending_sources_.contains(source)) {
      scope_.spawn(hedge_fetch(source));
    }
  }
  requested_epoch_ = 0;
  fetch_deadline_ = {};
  fetch_peer_.reset();
}

void MapSubscription::fetch_map(Address source) {
  pending_sources_.insert(source);
  rpc_client_.call(source, GetMapRequest{history_.get_map()->epoch}, kFetchTimeout)
      .set_callback([this, source](Result<MapUpdate> reply) {
        pending_sources_.extract(source);
        apply_reply(source, reply);
      });
}

// A slow network silences every source, and a second copy of the map would slow it further. So
// `source` must first show that it answers much faster than the pending ones.
Task<> MapSubscription::hedge_fetch(Address source) {
  const TimePoint start_time = runtime_.get_time();
  const auto reply = co_await rpc_client_.call(source, PingRequest{}, kPollTimeout);
  if (has_error_code(reply, ErrorCode::kTimeout) || history_.get_map()->epoch >= requested_epoch_ ||
      pending_sources_.contains(source) ||
      is_map_arriving(kHedgeRoundTripCount * (runtime_.get_time() - start_time))) {
    co_return;
  }
  fetch_map(source);
}

bool MapSubscription::is_map_arriving(Duration max_silence) const {
  return std::ranges::any_of(pending_sources_, [&](Address source) {
    return rpc_client_.get_unresponsive_duration(source) <= max_silence;
  });
}

// MapHistory reports a malformed update.
Status MapSubscription::check_version(const MapUpdate& update) const {
  if (accepts_retired_versions_) return {};
  Epoch epoch = history_.get_map()->epoch;
  FeatureVersion version = history_.get_map()->header.feature_version;
  if (version >= kMinServedFeatureVersion && update.snapshot.empty()) return {};
  if (!update.snapshot.empty()) {
    const auto snapshot = deserialize<MapPrefix<MapHeader>>(update.snapshot);
    if (snapshot) {
      epoch = snapshot->epoch;
      version = snapshot->header.feature_version;
    }
  }
  for (const Buffer& bytes : update.deltas) {
    const auto delta = deserialize<MapPrefix<std::optional<MapHeader>>>(bytes);
    if (!delta) break;
    epoch = delta->epoch;
    if (delta->header) version = delta->header->feature_version;
  }
  return check_served_version(epoch, version);
}

Status MapSubscription::apply_reply(Address source, const Result<MapUpdate>& reply) {
  // A wrong secret or wire version needs an operator, unlike a monitor that is down.
  if (!reply && reply.error().code != ErrorCode::kPermissionDenied) return Failure(reply.error());
  if (reply && reply->lacks_access_keys) {
    return make_error(ErrorCode::kUnavailable, "the map of source={} lacks the access keys",
                      format_address(source));
  }
  if (reply) version_status_ = check_version(*reply);
  Status status = reply ? version_status_ : Failure(reply.error());
  if (status) status = history_.apply_update(*reply);
  if (!status && runtime_.get_time() >= next_warning_time_) {
    next_warning_time_ = runtime_.get_time() + kWarningInterval;
    log_warning("no map update from source={}: {}", format_address(source), status.error().message);
  }
  return status;
}

}  // namespace dodeca
