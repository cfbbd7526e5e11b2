#include "monitor/recovery/backup.h"

#include "cluster/checksummed_record.h"
#include "cluster/encrypted_keys.h"
#include "monitor/monitor_identity.h"
#include "monitor/state_machine.h"
#include "raft/storage.h"

namespace dodeca {
namespace {

constexpr FileFormat kFormat{"DODEBKUP", kLatestFeatureVersion};

struct BackupRecord {
  ClusterId cluster_id{};
  Buffer state;
  std::string encrypted_keys;  // Empty if `state` has the access keys.
  // With encrypted_keys, `state` lacks this too. Release 0.3 then takes only the nodes' addresses
  // from the backup, instead of recovering a map without access keys.
  PlacementId placement_id = kNoPlacement;
};

Status check_cluster_id(ClusterId stored_id, ClusterId expected_id) {
  if (stored_id == expected_id) return {};
  return make_error(ErrorCode::kFailedPrecondition, "it has cluster_id={:016x}, expected {:016x}",
                    to_integer(stored_id), to_integer(expected_id));
}

}  // namespace

std::string encode_backup(ClusterId cluster_id, const MonitorState& state) {
  return encode_record_file({kFormat.magic, state.map.header.feature_version},
                            BackupRecord{cluster_id, Buffer(serialize(state))});
}

std::string encrypt_backup(Runtime& runtime, const ClusterCredentials& credentials,
                           MonitorState state) {
  const AccessKeys keys = std::exchange(state.map.access_keys, {});
  const PlacementId placement_id = std::exchange(state.map.header.placement_id, kNoPlacement);
  return encode_record_file(
      {kFormat.magic, state.map.header.feature_version},
      BackupRecord{credentials.cluster_id, Buffer(serialize(state)),
                   encrypt_access_keys(runtime, credentials.secret, keys), placement_id});
}

Result<Backup> decode_backup(const ClusterCredentials& credentials, std::string_view content) {
  const Result<BackupRecord> record = decode_record_file<BackupRecord>(kFormat, content);
  DODECA_RETURN_IF_ERROR(record);
  DODECA_RETURN_IF_ERROR(check_cluster_id(record->cluster_id, credentials.cluster_id));
  Result<MonitorState> state = decode_monitor_state(record->state);
  DODECA_RETURN_IF_ERROR(state);
  if (record->encrypted_keys.empty()) return Backup{std::move(*state)};
  state->map.header.placement_id = record->placement_id;
  std::optional<AccessKeys> keys = decrypt_access_keys(credentials.secret, record->encrypted_keys);
  if (!keys && !credentials.alternate_secret.empty())
    keys = decrypt_access_keys(credentials.alternate_secret, record->encrypted_keys);
  state->map.access_keys = keys.value_or(AccessKeys());
  return Backup{std::move(*state), !keys};
}

Task<Result<MonitorState>> load_survivor_state(Runtime& runtime, Directory& directory,
                                               ClusterId cluster_id) {
  const Result<MonitorIdentity> identity = co_await read_monitor_identity(directory);
  DODECA_CO_RETURN_IF_ERROR(identity);
  DODECA_CO_RETURN_IF_ERROR(check_cluster_id(identity->cluster_id, cluster_id));
  const Result<raft::PersistentState> log = co_await raft::read_persistent_state(directory);
  DODECA_CO_RETURN_IF_ERROR(log);

  MonitorStateMachine state_machine(runtime);
  if (log->snapshot.last.index > 0) {
    DODECA_CO_RETURN_IF_ERROR(state_machine.load_snapshot(log->snapshot.state));
  }
  for (const raft::LogEntry& entry : log->entries) {
    if (const auto* members = std::get_if<raft::Membership>(&entry.payload)) {
      state_machine.apply_membership(*members);
    } else if (const auto* command = std::get_if<Buffer>(&entry.payload)) {
      DODECA_CO_RETURN_IF_ERROR(state_machine.apply_command(*command));
    }
  }
  co_return state_machine.get_state();
}

Task<Status> restore_monitor_directory(Runtime& runtime, Directory& directory, ClusterId cluster_id,
                                       const MonitorState& state) {
  const MonitorInfo& monitor = state.map.header.monitors.at(0);
  DODECA_CO_RETURN_IF_ERROR(co_await claim_monitor_directory(directory, {cluster_id, monitor.id}));
  DODECA_CO_RETURN_IF_ERROR(co_await write_monitor_directory_version(
      directory, {cluster_id, monitor.id}, state.map.header.feature_version));
  raft::Storage storage(directory, static_cast<std::uint32_t>(runtime.generate_random()));
  DODECA_CO_RETURN_IF_ERROR(co_await storage.load_state());
  co_return co_await storage.store_write(raft::PersistentState{
      .hard_state = {.term = 1},
      .snapshot = {.last = {.term = 1, .index = 1},
                   .members = {{monitor.id, monitor.name, monitor.rack, monitor.address}},
                   .state = Buffer(serialize(state))}});
}

}  // namespace dodeca
