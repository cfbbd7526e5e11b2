#pragma once

#include "cluster/map_history.h"

namespace dodeca {

// Returns the added_monitors that the cluster file has now.
using AddedMonitorSource = std::function<std::vector<Address>()>;

// Keeps a MapHistory up to date by long polls on one monitor at a time.
class MapSubscription {
 public:
  // `rpc_client` must be destroyed together with the subscription.
  MapSubscription(Runtime& runtime, RpcClient& rpc_client, MapHistory& history,
                  std::vector<Address> initial_monitors, AddedMonitorSource read_added_monitors,
                  bool accepts_retired_versions);

  // Before this call, only request_epoch fetches a map.
  void start_polling();
  // Makes each poll that times out ask a node. A storage node checks no access key, and so can
  // wait.
  void enable_node_fallback() { has_node_fallback_ = true; }

  // Returns the monitors of the map, or the initial ones while no map names any. Returns none
  // until the added monitors have been asked for the first map.
  std::vector<Address> get_monitor_addresses() const;

  // Fetches `epoch` in the background until `deadline`, from `peer` first.
  void request_epoch(Epoch epoch, TimePoint deadline, std::optional<Address> peer);
  // Asks a node, and the configured monitors that the map lacks, in the background.
  void search_newer_map();
  // Applies check_served_version to the map that would result from `update`.
  Status check_version(const MapUpdate& update) const;
  // Returns the error of check_version if it has rejected the last update.
  const Status& get_version_status() const { return version_status_; }

 private:
  Task<> fetch_map_from_added_monitors(std::vector<Address> addresses);
  void reload_added_monitors();
  Task<> poll_monitors();
  Task<> fetch_requested_epoch();
  void fetch_map(Address source);
  void fetch_map_from_node();
  void request_map(Address source, Epoch known_epoch);
  Task<> hedge_fetch(Address source);
  // Returns whether a pending source has been silent for at most `max_silence`.
  bool is_map_arriving(Duration max_silence) const;
  Status apply_reply(Address source, const Result<MapUpdate>& reply);

  Runtime& runtime_;
  RpcClient& rpc_client_;
  MapHistory& history_;
  std::vector<Address> initial_monitors_;
  AddedMonitorSource read_added_monitors_;  // May be empty.
  const bool accepts_retired_versions_;
  bool is_polling_ = false;
  bool has_node_fallback_ = false;
  bool is_asking_added_monitors_ = false;
  TimePoint next_reload_time_ = TimePoint::min();
  std::size_t monitor_index_;  // Modulo the monitor count.
  TimePoint next_warning_time_ = TimePoint::min();
  Status version_status_;

  Epoch requested_epoch_ = 0;  // 0 while no fetch is running.
  TimePoint fetch_deadline_;
  std::optional<Address> fetch_peer_;
  std::multiset<Address> pending_sources_;  // Of the fetches, and of a poll for the first map.
  TaskScope scope_;
};

}  // namespace dodeca
