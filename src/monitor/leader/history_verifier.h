#pragma once

#include "map/owner_count.h"
#include "monitor/leader/leader_context.h"
#include "protocol/recovery_protocol.h"

namespace dodeca {

// Compares the leader's map with those of the nodes. A Raft majority does not prove that it has the
// cluster's history: it may have been replaced by a recovery, restored from copies, or started on
// empty disks.
class HistoryVerifier {
 public:
  // How long a node counts as following this leader. A recovery waits this long after its seal.
  static constexpr Duration kConfirmationLifetime = 2s;

  // See MonitorOptions for `has_copied_directory`.
  HistoryVerifier(LeaderContext& context, RpcClient& client, bool has_copied_directory = false)
      : context_(context), client_(client), has_copied_directory_(has_copied_directory) {}

  // Never completes. A leader asks the nodes that send no heartbeats for their maps, and a follower
  // asks its leader whether they have accepted the history.
  Task<> run_surveys();
  // Call at each change of the leader.
  void clear_observations();
  void record_heartbeat(const HeartbeatRequest& heartbeat);
  // Returns an error that names the remedy if the leader must not serve a process with
  // `caller_map`.
  Status check_caller(const MapIdentity& caller_map);
  // Returns kNotLeader, with the remedy, if the cluster is known to have another history.
  Status check_history() const;
  Epoch get_required_durable_epoch() const { return required_durable_epoch_; }
  // Ends LeaderContext::awaits_acceptance if enough owners have answered. Returns its negation.
  bool is_history_accepted();
  // Returns whether wait_for_command_confirmation would not wait.
  bool has_command_confirmation();
  // Of one group, for the next step toward that confirmation.
  int get_required_owner_count() const;
  // Returns whether that step instead needs kWriteQuorum owners of every group.
  bool awaits_acceptance_of_copy() const {
    return has_copied_directory_ && context_.awaits_acceptance();
  }

  // Waits until this leader may commit maps.
  Task<Status> wait_for_acceptance();
  // Waits until so many nodes follow this leader that no recovery can have replaced it.
  Task<Status> wait_for_confirmation();
  // Like wait_for_confirmation, but the nodes that are declared lost count too, so that an operator
  // can repair a cluster that has lost most of its nodes.
  Task<Status> wait_for_command_confirmation();
  // Waits until the starting node `name` may follow this leader.
  Task<Status> wait_for_admission(const std::string& name);
  // Waits until every later recovery will find the present map, or a newer one, on the nodes. Only
  // the owners of one group sync, unless too few of them can. Returns kUnavailable after `timeout`.
  Task<Status> persist_map_on_one_group(Duration timeout);
  // The same, but all nodes sync, so that the map outlasts more lost or old disks.
  Task<Status> persist_map_on_nodes();
  // Returns kUnavailable unless a recovery before which no node has crashed will find `epoch`. It
  // counts the nodes like wait_for_command_confirmation.
  Status check_map_delivery(Epoch epoch) const;

 private:
  struct Observation {
    TimePoint expiry_time = TimePoint::min();  // The node follows this leader until then.
    Epoch durable_epoch = 0;
    Epoch map_epoch = 0;
  };

  Task<> survey_node(NodeId node, Epoch required_durable_epoch = 0);
  OwnerCountRange count_durable_owners(Epoch epoch) const;
  Task<> fetch_leader_acceptance();
  NodeSet select_nodes(const std::function<bool(const Observation&)>& is_included) const;
  NodeSet list_conflicting_nodes() const;
  NodeSet list_following_nodes() const;
  // Counts the owners that are in `nodes` or are declared lost.
  OwnerCountRange count_consenting_owners(NodeSet nodes) const;
  bool is_confirmed();
  Task<Status> wait_for_nodes(std::function<bool()> is_ready);

  LeaderContext& context_;
  RpcClient& client_;
  const bool has_copied_directory_;
  std::map<NodeId, Observation> observations_;
  std::map<NodeId, std::string> conflicts_;  // Why the map does not continue that of the node.
  std::optional<Epoch> recovered_epoch_;     // Of a node that follows the monitors of a recovery.
  // After a crash of all nodes, only the owners of one group may have the later maps.
  bool has_conflicting_group_ = false;
  TimePoint next_acceptance_check_time_ = TimePoint::min();
  // A caller had a placement, unlike the leader.
  TimePoint missing_placement_expiry_time_ = TimePoint::min();
  TimePoint confirmation_expiry_time_ = TimePoint::min();
  Epoch required_durable_epoch_ = 0;
  Notifier durable_epoch_advanced_;
  TaskScope surveys_;
};

}  // namespace dodeca
