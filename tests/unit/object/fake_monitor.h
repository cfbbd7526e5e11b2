#pragma once

#include "cluster/map_history.h"
#include "support/simulator.h"

namespace dodeca {

inline const ClusterCredentials kFakeCredentials{ClusterId{7}, "0123456789abcdef0123456789abcdef"};

// A monitor without Raft: the test sets its map and its view of the leader.
class FakeMonitor {
 public:
  FakeMonitor(Simulator& simulator, const MonitorInfo& info)
      : process(simulator, info.name, info.address.host),
        info_(info),
        history_(process.create_object<MapHistory>(process)) {
    RpcServer& server =
        process.adopt_object(RpcServer::create(process, kFakeCredentials, info.address).value());
    auto& scope = process.create_object<TaskScope>();
    server.register_handler<GetMapRequest>(scope, [this](GetMapRequest request) {
      ++map_request_count;
      return history_.serve_request(request);
    });
    server.register_handler<ProbeRequest>(scope, [this](ProbeRequest) { return answer_probe(); });
    server.register_handler<GetEpochRequest>(
        scope, [this](GetEpochRequest) { return answer_as_leader(); });
    server.register_handler<ForwardToLeaderRequest>(scope, reject_forwarding);
  }

  // In these tests, a leader that the caller cannot reach is also unreachable for the monitors.
  static Task<Result<ForwardToLeaderRequest::Response>> reject_forwarding(ForwardToLeaderRequest) {
    co_return make_error(ErrorCode::kNotLeader, "the forwarder cannot reach the leader");
  }

  // Takes effect when the process runs.
  void publish_map(const ClusterMap& map) {
    if (!process.has_crashed()) process.spawn(apply_map(map));
  }

  SimulatedProcess process;
  std::optional<Address> leader;
  bool is_recovered = true;
  Duration leader_delay{};
  std::optional<Error> leader_error;
  int map_request_count = 0;
  int probe_count = 0;
  int leader_request_count = 0;

 private:
  Task<> apply_map(ClusterMap map) {
    co_await process.yield_to_event_loop();
    history_.publish_map(std::move(map));
  }

  Task<Result<ProbeResponse>> answer_probe() {
    ++probe_count;
    co_return ProbeResponse{info_.id, is_recovered, history_.get_map()->epoch, leader};
  }

  Task<Result<EpochResponse>> answer_as_leader() {
    if (leader != info_.address) co_return make_error(ErrorCode::kNotLeader, "not the leader");
    ++leader_request_count;
    const EpochResponse response{history_.get_map()->epoch};
    co_await process.sleep_for(leader_delay);
    if (leader_error) co_return Failure(*leader_error);
    co_return response;
  }

  MonitorInfo info_;
  MapHistory& history_;
};

}  // namespace dodeca
