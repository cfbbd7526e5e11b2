#pragma once

#include "cluster/map_history.h"
#include "protocol/recovery_protocol.h"

namespace dodeca {

// Finds the newest committed map that the nodes hold, and whether that is enough to recover from.
class NodeSurvey {
 public:
  // The references must outlive the survey.
  NodeSurvey(Runtime& runtime, RpcClient& rpc_client)
      : runtime_(runtime), rpc_client_(rpc_client) {}

  // Without a committed map, the first node that has a placement decides which one is recovered.
  void add_committed_map(ClusterMap map, const BucketConfigurations& configurations) {
    history_->publish_map(std::move(map), configurations);
  }
  void add_node_address(Address address) { addresses_.insert(address); }
  // Adopts the map of the monitor or node at `address`, if it is newer and of the same placement.
  Task<Status> fetch_map(Address address);

  // Asks the added nodes and those of every map that this finds. With `seal_epoch`, seals them.
  Task<Status> survey_nodes(std::optional<Epoch> seal_epoch);
  // Returns kUnsafe unless the last survey proves that no later map has been acted upon.
  // `trusts_disks` is that of RecoveryOptions.
  Status check_witnesses(bool trusts_disks) const;

  MapPointer get_map() const { return history_->get_map(); }
  const BucketConfigurations& get_configurations() const { return history_->get_configurations(); }
  bool lacks_access_keys() const { return history_->lacks_access_keys(); }
  // Returns the highest epoch or seal that the last survey has seen.
  Epoch get_highest_epoch() const;
  // Returns the names of the nodes in the map that are no witnesses of the last survey.
  std::vector<std::string> list_missing_nodes() const;
  std::vector<Address> list_witness_addresses() const;

 private:
  Task<Status> fetch_newest_map();
  bool is_witness(const NodeInfo& node) const;
  std::size_t count_unproven_groups(int required_witness_count) const;
  Task<Status> survey_addresses(std::vector<Address> addresses, std::optional<Epoch> seal_epoch);

  Runtime& runtime_;
  RpcClient& rpc_client_;
  std::unique_ptr<MapHistory> history_ = std::make_unique<MapHistory>(runtime_);
  std::set<Address> addresses_;
  std::map<Address, SurveyResponse> responses_;
};

}  // namespace dodeca
