#pragma once

#include "cluster/delay_meter.h"
#include "map/settings.h"
#include "node/background/garbage_collector.h"
#include "node/background/peer_watcher.h"
#include "node/background/write_prober.h"
#include "node/reconciliation/reconciler.h"
#include "node/storage_node.h"

namespace dodeca {

// Registers this process with the monitors, passes each map on to the shards, and sends heartbeats.
class MonitorSession {
 public:
  // `report_failure` is called if the node must exit, and `apply_settings` before the node
  // serves under a map.
  MonitorSession(ClusterConnection& connection, Store& store, ShardTable& table,
                 Reconciler& reconciler, PieceRepairer& repairer, GarbageCollector& collector,
                 WriteProber& write_prober, DelayMeter& delay_meter, const NodeOptions& options,
                 std::function<void(Error)> report_failure,
                 std::function<void(const Settings&)> apply_settings);

  // Ends the heartbeats, and asks the leader to mark the node down.
  Task<> announce_stop();

 private:
  void handle_map_change(const MapChange& change);
  Task<> run_session();
  Task<Status> subscribe_after_admission();
  Task<Status> register_start();
  Task<> send_heartbeat(bool is_stopping);
  Task<> fetch_leader_epoch(Epoch epoch);
  Task<> persist_required_epoch(Epoch epoch);

  ClusterConnection& connection_;
  Runtime& runtime_;
  Store& store_;
  ShardTable& table_;
  Reconciler& reconciler_;
  PieceRepairer& repairer_;
  GarbageCollector& collector_;
  WriteProber& write_prober_;
  DelayMeter& delay_meter_;
  std::function<void(Error)> report_failure_;
  std::function<void(const Settings&)> apply_settings_;
  Settings settings_;
  PeerWatcher peer_watcher_{connection_};
  const std::uint64_t file_system_id_;
  RegisterNodeRequest registration_;
  const ConnectionOptions connection_options_;
  bool is_admitted_ = false;
  bool is_registered_ = false;
  std::uint64_t sequence_number_ = 0;
  bool has_progress_ = false;
  Notifier progress_made_;
  TaskScope map_fetches_;
  TaskScope map_writes_;
  TaskScope tasks_;
};

}  // namespace dodeca
