#pragma once

#include "cluster/map_subscription.h"

namespace dodeca {

// Finds the monitor leader and sends requests to it.
class LeaderClient {
 public:
  // Starts one attempt, and passes its status to `callback`, possibly after it was abandoned.
  using Sender =
      std::function<void(Address leader, Duration timeout, std::function<void(Status)> callback)>;

  // `rpc_client` must be destroyed together with this client.
  LeaderClient(Runtime& runtime, RpcClient& rpc_client, const MapHistory& history,
               MapSubscription& subscription)
      : runtime_(runtime),
        rpc_client_(rpc_client),
        history_(history),
        subscription_(subscription) {}

  // See ClusterConnection::call_leader.
  Task<Status> call_leader(Sender sender, TimePoint deadline);
  std::optional<Address> get_leader() const { return leader_; }

 private:
  struct MonitorState {
    bool is_probe_pending = false;
    // The outcome of the last probe: the monitor's view of the leader, or an error. It is
    // kInternal before the first one completes.
    Result<std::optional<Address>> reported_leader = Failure(Error{});
    bool is_recovered = false;

    bool supports(Address leader) const { return reported_leader && *reported_leader == leader; }
  };

  Task<Result<Address>> find_leader(TimePoint deadline);
  Task<Status> run_attempt(const Sender& sender, Address leader, TimePoint deadline);
  void probe_monitors();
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
  Notifier changed_;  // A probe or an attempt has completed.
};

}  // namespace dodeca
