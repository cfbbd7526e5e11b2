#include "simulation/cluster/harness/monitor_state_editor.h"

#include "monitor/recovery/backup.h"
#include "raft/storage.h"

namespace dodeca {

void edit_monitor_state(SimulatedCluster& cluster, Machine& monitor,
                        const std::function<void(MonitorState&)>& edit) {
  SimulatedProcess editor(cluster.simulator, "editor", make_host(201));
  Directory& directory = editor.adopt_object(monitor.disk->open_directory(editor));
  MonitorState state =
      cluster.simulator
          .run_task(editor, load_survivor_state(editor, directory, kSimulatedClusterId))
          .value();
  edit(state);
  raft::Storage storage(directory, 1);
  raft::PersistentState log = cluster.simulator.run_task(editor, storage.load_state()).value();
  for (const raft::LogEntry& entry : std::exchange(log.entries, {})) {
    log.snapshot.last = {entry.term, log.snapshot.last.index + 1};
    if (const auto* members = std::get_if<raft::Membership>(&entry.payload))
      log.snapshot.members = *members;
  }
  log.snapshot.state = Buffer(serialize(state));
  DODECA_CHECK(cluster.simulator.run_task(editor, storage.store_write(log)));
}

void restart_monitors_after_version_2(SimulatedCluster& cluster, bool is_upgraded) {
  DODECA_CHECK(cluster.get_map().header.feature_version == kFeatureVersion3);
  for (Machine* monitor : cluster.get_monitors()) cluster.crash_machine(*monitor, CrashMode::kKill);
  for (Machine* monitor : cluster.get_monitors()) {
    edit_monitor_state(cluster, *monitor, [&](MonitorState& state) {
      MapHeader& header = state.map.header;
      ++state.map.epoch;
      header.feature_version = is_upgraded ? kFeatureVersion3 : kFeatureVersion2;
      header.version_3_epoch = is_upgraded ? state.map.epoch : 0;
      header.archived_records.clear();
      for (NodeRecord& record : state.node_records) record.has_returned_under_lease = false;
    });
  }
  for (Machine* monitor : cluster.get_monitors()) cluster.start_machine(*monitor);
}

}  // namespace dodeca
