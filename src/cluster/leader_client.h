#pragma once

#include "cluster/map_subscription.h"

namespace dodeca {

// Finds the monitor leader and sends requests to it.
class LeaderClient {
 public:
  // `rpc_client` must be destroyed together with this client.
  LeaderClient(Runtime& runtime, RpcClient& rpc_client, const MapHistory& history,
               MapSubscription& subscription)
      : runtime_(runtime),
        rpc_client_(rpc_client),
        history_(history),
        subscription_(subscription) {}

  // See ClusterConnection::call_leader.
  Task<Result<Buffer>> call_leader(MethodId method, std::function<BufferChain()> serialize_request,
                                   TimePoint deadline);
  std::optional<Address> get_leader() const { return leader_; }
  // Returns kUnavailable, with the remedy, if the last probe found a leader of another history.
  Status check_history_conflict() const;

 private:
  struct MonitorState {
    bool is_probe_pending = false;
    // The outcome of the last probe: the monitor's view of the leader, or an error. It is
    // kInternal before the first one completes.
    Result<std::optional<Address>> reported_leader = Failure(Error{});
    bool is_recovered = false;
    TimePoint probe_time;                   // When the last completed probe was sent.
    std::optional<TimePoint> failure_time;  // When the first of consecutive failed ones was.

    bool supports(Address leader) const { return reported_leader && *reported_leader == leader; }
  };

  struct Route {
    Address leader;
    std::optional<Address> forwarder;  // A follower that reaches the leader, unlike this process.
  };

  Task<Result<Route>> wait_for_route(TimePoint deadline);
  std::optional<Route> find_route() const;
  bool is_outdated(const Route& route) const;
  void send_request(const Route& route, MethodId method, BufferChain payload, Duration timeout,
                    ReplyCallback callback);
  Task<Result<Buffer>> run_attempt(Route route, MethodId method, BufferChain payload,
                                   TimePoint deadline);
  Duration get_check_interval() const;
  void probe_monitors();
  void record_probe(Address address, TimePoint send_time, const Result<ProbeResponse>& reply);
  void update_leader();
  bool claims_leadership(Address monitor) const;
  int count_supporters(Address leader) const;
  bool has_quorum(Address leader) const;
  Status check_credentials() const;

  Runtime& runtime_;
  RpcClient& rpc_client_;
  const MapHistory& history_;
  MapSubscription& subscription_;
  std::map<Address, MonitorState> monitors_;
  std::optional<Address> leader_;
  TimePoint last_probe_time_;
  Notifier changed_;  // A probe or an attempt has completed.
};

}  // namespace dodeca
