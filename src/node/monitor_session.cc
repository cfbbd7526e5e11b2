#include "node/monitor_session.h"

#include "common/log.h"
#include "common/version.h"
#include "node/disk_ownership.h"
#include "node/history_admission.h"
#include "node/repair/lost_objects.h"
#include "runtime/work_scheduler.h"

namespace dodeca {
namespace {

constexpr Duration kRegistrationTimeout = 5s;
constexpr Duration kKnownLeaderTimeout = 500ms;
constexpr Duration kRegistrationRetryDelay = 200ms;
constexpr Duration kHeartbeatTimeout = 1s;
constexpr Duration kMinHeartbeatInterval = 50ms;
constexpr Duration kDiskStallThreshold = 5s;

bool is_refusal(const Status& status) {
  return has_error_code(status, ErrorCode::kInvalidArgument) ||
         has_error_code(status, ErrorCode::kAlreadyExists) ||
         has_error_code(status, ErrorCode::kFailedPrecondition) ||
         has_error_code(status, ErrorCode::kPermissionDenied);
}

}  // namespace

MonitorSession::MonitorSession(ClusterConnection& connection, Store& store, ShardTable& table,
                               Reconciler& reconciler, PieceRepairer& repairer,
                               GarbageCollector& collector, WriteProber& write_prober,
                               DelayMeter& delay_meter, const NodeOptions& options,
                               std::function<void(Error)> report_failure,
                               std::function<void(const Settings&)> apply_settings)
    : connection_(connection),
      runtime_(connection.get_runtime()),
      store_(store),
      table_(table),
      reconciler_(reconciler),
      repairer_(repairer),
      collector_(collector),
      write_prober_(write_prober),
      delay_meter_(delay_meter),
      report_failure_(std::move(report_failure)),
      apply_settings_(std::move(apply_settings)),
      file_system_id_(options.file_system_id),
      registration_{.name = options.name,
                    .rack = options.rack,
                    .address = options.listen_address,
                    .capacity_bytes = options.capacity_bytes,
                    .disk_id = store.get_identity().disk_id,
                    .boot_id = BootId(runtime_.generate_random()),
                    .placement_id = connection.get_map()->header.placement_id},
      connection_options_(make_connection_options(options)) {
  connection_.get_map_history().set_observer(
      [this](const MapChange& change) { handle_map_change(change); });
  const auto report_progress = [this] {
    has_progress_ = true;
    progress_made_.notify_all();
  };
  reconciler_.set_observer(report_progress);
  write_prober_.set_observer(report_progress);
  tasks_.spawn(run_session());
}

Task<> MonitorSession::announce_stop() {
  tasks_.cancel_all();
  if (is_registered_) co_await send_heartbeat(/*is_stopping=*/true);
}

void MonitorSession::handle_map_change(const MapChange& change) {
  const MapPointer map = connection_.get_map();
  const std::optional<NodeId> id = find_node_by_name(*map, registration_.name);
  if (!id || map->get_node(*id).boot_id != registration_.boot_id) {
    if (!is_registered_) return;
    table_.close_table();
    report_failure_({ErrorCode::kFailedPrecondition,
                     fmt::format("at epoch={}, node {} was removed or another process replaced it",
                                 map->epoch, registration_.name)});
    return;
  }
  if (!is_registered_) {
    log_info("registered as node_id={} at epoch={}", to_integer(*id), map->epoch);
    is_registered_ = true;
  }
  // A leased node counts toward no write, and reads prefer the other owners.
  runtime_.get_scheduler().set_out_of_service(map->get_node(*id).lease.has_value());
  settings_ = parse_settings(map->header);
  apply_settings_(settings_);
  const RoleUpdate update = table_.update_roles(*id, change);
  reconciler_.handle_role_update(update);
  collector_.handle_role_update(update);
}

Task<> MonitorSession::run_session() {
  for (std::string last_message; !is_registered_;) {
    const Status status = co_await register_start();
    if (is_refusal(status)) {
      report_failure_(status.error());
      co_return;
    }
    if (!status && std::exchange(last_message, status.error().message) != status.error().message) {
      log_warning("cannot register yet: {}", last_message);
    }
    if (!is_registered_) co_await runtime_.sleep_for(kRegistrationRetryDelay);
  }
  while (true) {
    const TimePoint start_time = runtime_.get_time();
    has_progress_ = false;
    co_await send_heartbeat(/*is_stopping=*/false);
    if (!has_progress_)
      co_await progress_made_.wait_until(runtime_, start_time + kHeartbeatInterval);
    co_await runtime_.sleep_until(start_time + kMinHeartbeatInterval);
  }
}

Task<Status> MonitorSession::subscribe_after_admission() {
  if (!co_await request_admission(connection_, registration_.name, kKnownLeaderTimeout)) {
    DODECA_CO_RETURN_IF_ERROR(co_await discover_leader_and_request_admission(
        connection_, connection_options_, registration_.name, kRegistrationTimeout));
  }
  is_admitted_ = true;
  connection_.start_subscription();
  co_return {};
}

Task<Status> MonitorSession::register_start() {
  if (!is_admitted_) DODECA_CO_RETURN_IF_ERROR(co_await subscribe_after_admission());
  const TimePoint deadline = runtime_.get_time() + kRegistrationTimeout;
  DODECA_CO_RETURN_IF_ERROR(co_await connection_.refresh_map(deadline));
  const std::optional<NodeId> id = find_node_by_name(*connection_.get_map(), registration_.name);
  // Without a map archive, only the disk id shows that these monitors placed the stored data.
  if (registration_.placement_id == kNoPlacement && has_stored_writes(store_) &&
      (!id || connection_.get_map()->get_node(*id).disk_id != registration_.disk_id)) {
    co_return make_error(
        ErrorCode::kFailedPrecondition,
        "the disk holds objects, but no map archive, and the monitors do not know "
        "disk_id={:016x}; if they have lost their state, run: dodeca monitor recover",
        to_integer(registration_.disk_id));
  }
  registration_.previous_start_epoch = id ? connection_.get_map()->get_node(*id).start_epoch : 0;
  const Result<EpochResponse> response = co_await connection_.call_leader(registration_, deadline);
  DODECA_CO_RETURN_IF_ERROR(response);
  co_return co_await connection_.fetch_epoch(response->epoch, deadline);
}

Task<> MonitorSession::send_heartbeat(bool is_stopping) {
  const bool lacks_space = has_error_code(write_prober_.get_status(), ErrorCode::kNoSpace);
  Status disk_status = store_.check_disk();
  if (disk_status && !lacks_space) disk_status = write_prober_.get_status();
  const StoreUsage usage = store_.get_usage();
  HeartbeatRequest request{.node = table_.get_node_id(),
                           .boot_id = registration_.boot_id,
                           .sequence_number = ++sequence_number_,
                           .map_epoch = connection_.get_map()->epoch,
                           .used_bytes = usage.used_bytes,
                           .traffic = repairer_.get_traffic()};
  request.unreachable_nodes = peer_watcher_.check_peers(request.node, settings_.heartbeat_timeout);
  report_lost_objects(table_, request);
  request.space = {usage.reclaimable_bytes, usage.capacity_bytes, usage.writable_capacity_bytes,
                   usage.file_system_free_bytes, file_system_id_};
  request.version = get_release_version();
  request.durable_map_epoch = table_.get_map_archive().get_durable_epoch();
  request.is_disk_full = usage.is_full || lacks_space;
  request.write_probe_age = write_prober_.get_probe_age();
  request.is_disk_stalled =
      std::max({usage.stall_duration, table_.get_map_archive().get_stall_duration(),
                write_prober_.get_stall_duration()}) >= kDiskStallThreshold;
  if (!disk_status) request.disk_failure = disk_status.error().message;
  request.is_serving = !is_stopping && !request.is_disk_stalled && disk_status;
  reconciler_.fill_report(request);
  // Clients avoid a node that is catching up or stopping, and both keep its CPU busy.
  const bool is_avoided =
      is_stopping || request.incomplete_groups.size() > table_.get_states().size() / 8;
  runtime_.set_priority(is_avoided ? ThreadPriority::kBackground : ThreadPriority::kService);
  collector_.start_removals();
  request.garbage = collector_.make_report();
  const TimePoint send_time = runtime_.get_time();
  const Result<HeartbeatResponse> response =
      co_await connection_.call_leader(std::move(request), send_time + kHeartbeatTimeout);
  delay_meter_.record_round_trip(runtime_.get_time() - send_time);
  if (!response) co_return;
  repairer_.set_budgets(*response);
  collector_.start_attempts(response->checkpoint_attempts);
  if (response->should_probe_writes) write_prober_.request_probe();
  peer_watcher_.add_suspects(response->suspected_nodes);
  if (response->epoch > connection_.get_map()->epoch && map_fetches_.empty()) {
    map_fetches_.spawn(fetch_leader_epoch(response->epoch));
  }
  if (!table_.get_map_archive().is_durable(response->required_durable_epoch) &&
      map_writes_.empty()) {
    map_writes_.spawn(persist_required_epoch(response->required_durable_epoch));
  }
}

Task<> MonitorSession::persist_required_epoch(Epoch epoch) {
  if (!co_await connection_.fetch_epoch(epoch, runtime_.get_time() + kHeartbeatTimeout)) co_return;
  if (!co_await table_.get_map_archive().persist_epoch(epoch)) co_return;
  has_progress_ = true;
  progress_made_.notify_all();
}

// Bounds the lag of a node whose subscription is on a monitor that has fallen behind.
Task<> MonitorSession::fetch_leader_epoch(Epoch epoch) {
  std::ignore = co_await connection_.fetch_epoch(epoch, runtime_.get_time() + kHeartbeatTimeout);
}

}  // namespace dodeca
