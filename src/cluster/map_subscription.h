#pragma once

#include "cluster/map_history.h"

namespace dodeca {

// Keeps a MapHistory up to date by long polls on one monitor at a time.
class MapSubscription {
 public:
  // `rpc_client` must be destroyed together with the subscription.
  MapSubscription(Runtime& runtime, RpcClient& rpc_client, MapHistory& history,
                  std::vector<Address> initial_monitors);

  // Returns the monitors of the map, or the initial ones while no map names any.
  std::vector<Address> get_monitor_addresses() const;

  // Fetches `epoch` in the background until `deadline`, from `peer` first.
  void request_epoch(Epoch epoch, TimePoint deadline, std::optional<Address> peer);

 private:
  Task<> poll_monitors();
  void search_newer_map();
  Task<> fetch_requested_epoch();
  bool is_map_arriving() const;
  Status apply_reply(Address source, const Result<MapUpdate>& reply);

  Runtime& runtime_;
  RpcClient& rpc_client_;
  MapHistory& history_;
  std::vector<Address> initial_monitors_;
  std::size_t monitor_index_;  // Modulo the monitor count.
  TimePoint next_warning_time_ = TimePoint::min();

  Epoch requested_epoch_ = 0;  // 0 while no fetch is running.
  TimePoint fetch_deadline_;
  std::optional<Address> fetch_peer_;
  std::multiset<Address> pending_sources_;  // Of the fetches, and of a poll for the first map.
  TaskScope scope_;
};

}  // namespace dodeca
