#include "mock_node.h"

#include "common/log.h"
#include "common/version.h"

namespace dodeca::bench {
namespace {

constexpr std::uint64_t kCapacityBytes = 16'000'000'000'000;
constexpr Duration kRegistrationTimeout = 30s;
constexpr Duration kRegistrationRetryDelay = 200ms;
constexpr Duration kHeartbeatTimeout = 1s;
// The usage grows as it does under writes, so that the leader keeps committing it.
constexpr std::uint64_t kBytesPerHeartbeat = 1 << 20;

Epoch get_barrier_epoch(const ClusterMap& map) { return map.barrier ? map.barrier->epoch : 0; }

}  // namespace

MockNode::MockNode(Runtime& runtime, ConnectionOptions options, std::unique_ptr<RpcServer> server,
                   std::string name, std::string rack, std::function<void(Epoch)> map_observer)
    : runtime_(runtime),
      connection_(runtime, std::move(options)),
      server_(std::move(server)),
      registration_{.name = std::move(name),
                    .rack = std::move(rack),
                    .address = server_->get_address(),
                    .capacity_bytes = kCapacityBytes,
                    .disk_id = DiskId{runtime.generate_random()},
                    .boot_id = BootId{runtime.generate_random()}} {
  connection_.get_map_history().set_observer(
      [this, observer = std::move(map_observer)](const MapChange& /*change*/) {
        observer(connection_.get_map()->epoch);
      });
  server_->register_handler<GetMapRequest>(scope_, [this](GetMapRequest request) {
    return connection_.get_map_history().serve_request(request);
  });
  scope_.spawn(run_session());
}

Task<NodeId> MockNode::register_start() {
  while (true) {
    const TimePoint deadline = runtime_.get_time() + kRegistrationTimeout;
    const auto response = co_await connection_.call_leader(registration_, deadline);
    if (!response) {
      log_warning("node={} cannot register yet: {}", registration_.name, response.error().message);
    } else if (co_await connection_.fetch_epoch(response->epoch, deadline)) {
      co_return find_node_by_name(*connection_.get_map(), registration_.name).value();
    }
    co_await runtime_.sleep_for(kRegistrationRetryDelay);
  }
}

bool MockNode::has_progress(const HeartbeatRequest& last_heartbeat) const {
  return get_barrier_epoch(*connection_.get_map()) > last_heartbeat.completed_barrier_epoch;
}

Task<> MockNode::run_session() {
  HeartbeatRequest heartbeat{.node = co_await register_start(),
                             .boot_id = registration_.boot_id,
                             .used_bytes = kCapacityBytes / 2,
                             .version = get_release_version()};
  while (true) {
    const TimePoint next_time = runtime_.get_time() + kHeartbeatInterval;
    ++heartbeat.sequence_number;
    heartbeat.map_epoch = connection_.get_map()->epoch;
    heartbeat.completed_barrier_epoch = get_barrier_epoch(*connection_.get_map());
    heartbeat.piece_bytes = heartbeat.used_bytes += kBytesPerHeartbeat;
    const auto response =
        co_await connection_.call_leader(heartbeat, runtime_.get_time() + kHeartbeatTimeout);
    if (response) std::ignore = co_await connection_.fetch_epoch(response->epoch, next_time);
    while (!has_progress(heartbeat) && runtime_.get_time() < next_time) {
      const Epoch next_epoch = connection_.get_map()->epoch + 1;
      co_await connection_.get_map_history().wait_for_epoch(next_epoch, next_time);
    }
  }
}

}  // namespace dodeca::bench
