#include "monitor/monitor.h"

#include <algorithm>

#include "cluster/delay_meter.h"
#include "cluster/leader_call.h"
#include "common/version.h"
#include "map/upgrade_state.h"
#include "monitor/feature_upgrade.h"
#include "monitor/leader/leader.h"
#include "monitor/monitor_identity.h"
#include "monitor/outdated_monitors.h"
#include "monitor/quorum_round_trip.h"
#include "monitor/recovery/backup.h"
#include "monitor/services/attempt_service.h"
#include "monitor/services/catalog_service.h"
#include "monitor/services/monitor_group_service.h"
#include "monitor/services/topology_service.h"
#include "monitor/services/upgrade_service.h"
#include "monitor/services/usage_service.h"
#include "monitor/services/witness_service.h"
#include "monitor/state_comparison.h"
#include "monitor/status/monitor_metrics.h"
#include "rpc/handler_registration.h"

namespace dodeca {
namespace {

// The dashboard's script waits for 5 s.
constexpr Duration kOverviewTimeout = 4s;
constexpr Duration kOverviewPollInterval = 20ms;
constexpr Duration kMaxDelayBeforeWarning = 2s;
// A caller repeats a request once after kUnavailable, and both attempts must precede its deadline.
constexpr Duration kMaxDelayBeforeError = 3s;
constexpr Duration kAcceptancePollInterval = 250ms;
constexpr Duration kMaxForwardingTimeout = 24h;
// A restart replays this many entries at most, each of which can copy the map.
constexpr std::uint64_t kEntriesPerSnapshot = 256;

template <class Request, class... Requests>
constexpr bool kIsOneOf = (std::same_as<Request, Requests> || ...);

// Waits for the evidence that `request` needs, since monitors with another history would answer it
// wrongly, or without effect.
template <class Request>
Task<Status> wait_for_history_evidence(HistoryVerifier& verifier, const Request& request) {
  if constexpr (kIsOneOf<Request, GetEpochRequest, GetStatusRequest, ListEventsRequest,
                         RenewMaintenanceRequest>) {
    // They create no map, and the answers for an operator say whether they are confirmed.
    co_return {};
  } else if constexpr (kIsOneOf<Request, RegisterNodeRequest>) {
    // Another leader may have admitted the node.
    co_return co_await verifier.wait_for_admission(request.name);
  } else if constexpr (kIsOneOf<Request, CheckMaintenanceRequest, RequestMaintenanceRequest,
                                GetNodeProgressRequest, RevokeKeyRequest>) {
    // These depend on heartbeats anyway, and their own refusals are more precise.
    co_return co_await verifier.wait_for_acceptance();
  } else {
    if constexpr (kIsOneOf<Request, ChangeNodeRequest>) {
      if (request.action == NodeAction::kDeclareLost && request.trusts_monitors) co_return {};
    }
    co_return co_await verifier.wait_for_command_confirmation();
  }
}

// Returns whether `request` changes the map in a way that a recovery of the monitors must keep.
template <class Request>
bool is_durable_change(const Request& request) {
  if constexpr (kIsOneOf<Request, DeleteBucketRequest>) {
    return request.step == BucketDeletionStep::kDelete;
  } else if constexpr (kIsOneOf<Request, InitializePlacementRequest, AddMonitorRequest,
                                RemoveMonitorRequest, RecordRestoreRequest>) {
    return false;
  } else {
    return kIsOneOf<Request, ChangeBucketRequest> || requires { request.origin; };
  }
}

// An S3 or IAM client cannot show a warning.
template <class Request>
bool accepts_warning(const Request& request) {
  if constexpr (kIsOneOf<Request, CreateKeyRequest>) return request.max_user_key_count == 0;
  return requires { &Request::Response::durability_warning; };
}

// Waits until the nodes have stored the change that `response` acknowledges.
template <class Request>
Task<Status> persist_change(HistoryVerifier& verifier, Epoch epoch, bool may_warn,
                            typename Request::Response& response) {
  if constexpr (requires { response.refusal; }) {
    if (response.refusal) co_return {};
  }
  const Status status = co_await verifier.persist_map_on_one_group(may_warn ? kMaxDelayBeforeWarning
                                                                            : kMaxDelayBeforeError);
  if (!may_warn || !has_error_code(status, ErrorCode::kUnavailable)) co_return status;
  if constexpr (requires { response.durability_warning; })
    response.durability_warning = status.error().message;
  // The holder of a lease stops its nodes, so a recovery beside running nodes must find it.
  co_return kIsOneOf<Request, RequestMaintenanceRequest, ExtendMaintenanceRequest>
      ? verifier.check_map_delivery(epoch)
      : Status();
}

// Connects the requests of a running Raft member to their handlers.
class MonitorServer {
 public:
  MonitorServer(Runtime& runtime, MonitorStateMachine& state_machine, RaftNode& raft,
                RpcServer& server, RpcClient& client, const MonitorOptions& options,
                const DelayMeter& delay_meter)
      : options_(options),
        delay_meter_(delay_meter),
        server_(server),
        client_(client),
        map_history_(state_machine.get_map_history()),
        context_(runtime, state_machine, raft),
        upgrade_service_(context_, client) {
    context_.initial_feature_version = options.initial_feature_version;
    map_history_.set_observer([this](const MapChange& /*change*/) {
      if (options_.map_observer) options_.map_observer(context_.map);
      context_.changed.notify_all();
      leader_.request_scheduling();
    });
    register_all_handlers();
    scope_.spawn(leader_.run_schedulers());
    scope_.spawn(verifier_.run_surveys());
    if (options_.acceptance_observer) scope_.spawn(report_accepted_maps());
    scope_.spawn(leader_.get_monitor_reservation().run_expiry(client_));
  }
  ~MonitorServer() { map_history_.set_observer(nullptr); }

  std::optional<Address> find_leader() const {
    const std::optional<MonitorId> leader = context_.raft.get_status().leader;
    std::optional<Address> address;
    const auto find_address = [&](const auto& members) {
      for (const auto& member : members) {
        if (member.id == leader) address = member.address;
      }
    };
    find_address(options_.initial_members);
    find_address(context_.map.header.monitors);
    return address;
  }
  Status check_history() const { return verifier_.check_history(); }
  void write_metrics(MetricsWriter& writer) const {
    write_monitor_metrics(context_, leader_, writer);
  }
  UsageService& get_usage_service() { return usage_service_; }

 private:
  void register_all_handlers() {
    server_.register_handler<GetMapRequest>(scope_, [this](GetMapRequest request) {
      return map_history_.serve_request(request, context_.changed,
                                        [this] { return check_map_is_current(); });
    });
    server_.register_handler<ProbeRequest>(scope_, [this](const ProbeRequest& request) {
      witness_service_.record_announcements(request.announcements);
      if (request.forwards_heartbeat) leader_.count_forwarded_heartbeat();
      return serve_probe(request.caller_map, attempt_service_.exchange_attempts(
                                                 request.attempts, context_.runtime.get_time()));
    });
    server_.register_handler<ForwardToLeaderRequest>(
        scope_,
        [this](ForwardToLeaderRequest request) { return forward_request(std::move(request)); });
    server_.register_handler<PollFeedRequest>(scope_, [this](PollFeedRequest request) {
      return witness_service_.handle_request(request);
    });
    server_.register_handler<GetBackupRequest>(scope_,
                                               [this](GetBackupRequest) { return serve_backup(); });
    server_.register_handler<GetOverviewRequest>(
        scope_, [this](GetOverviewRequest) { return serve_overview(); });
    server_.register_handler<HeartbeatRequest>(scope_, [this](HeartbeatRequest request) {
      return leader_.handle_heartbeat(std::move(request));
    });
    server_.register_handler<ReportTrafficRequest>(scope_, [this](ReportTrafficRequest request) {
      return leader_.handle_traffic_report(request);
    });
    server_.register_handler<ReportHealthRequest>(scope_, [this](ReportHealthRequest request) {
      return leader_.handle_health_report(std::move(request),
                                          delay_meter_.get_max_pause_per_second());
    });
    server_.register_handler<ReportReachabilityRequest>(
        scope_, std::bind_front(&Leader::handle_reachability_report, &leader_));
    register_leader_handlers<GetEpochRequest, GetStatusRequest, ListEventsRequest>(leader_);
    register_leader_handlers<RegisterNodeRequest>(leader_.get_registration_service());
    register_leader_handlers<CheckMaintenanceRequest, RequestMaintenanceRequest,
                             RenewMaintenanceRequest, ExtendMaintenanceRequest,
                             ReleaseMaintenanceRequest, ListMaintenanceRequest,
                             GetNodeProgressRequest>(leader_.get_maintenance_service());
    register_leader_handlers<InitializePlacementRequest, PlanRebalanceRequest,
                             ControlRebalanceRequest, ThrottleRebalanceRequest,
                             GetRebalanceStatusRequest, ChangeNodeRequest>(topology_service_);
    register_leader_handlers<RenameRackRequest, AcceptLossRequest>(topology_service_);
    register_leader_handlers<AddMonitorRequest, RemoveMonitorRequest>(monitor_group_service_);
    register_leader_handlers<CreateBucketRequest, DeleteBucketRequest, CreateKeyRequest,
                             ImportKeyRequest, ListKeysRequest, RevokeKeyRequest,
                             GetSettingsRequest, SetSettingRequest, SetBucketCorsRequest>(
        catalog_service_);
    register_leader_handlers<GetLeaderTimeRequest, ChangeBucketRequest, ChangeIdentityRequest,
                             RecordRestoreRequest>(catalog_service_);
    register_leader_handlers<GetBucketUsageRequest>(usage_service_);
    register_leader_handlers<RaiseFeatureVersionRequest>(upgrade_service_);
  }

  template <class... Requests, class Service>
  void register_leader_handlers(Service& service) {
    register_handlers<Requests...>(server_, scope_, [this, &service](auto request) {
      return this->serve_as_leader(service, std::move(request));
    });
  }

  template <class Service, class Request>
  Task<Result<typename Request::Response>> serve_as_leader(Service& service, Request request) {
    DODECA_CO_RETURN_IF_ERROR(co_await leader_.confirm_leadership());
    DODECA_CO_RETURN_IF_ERROR(co_await wait_for_history_evidence(verifier_, request));
    // Any commit raises the version. Before the acceptance, it would begin a second history.
    if (!check_served_version(context_.map) && verifier_.is_history_accepted())
      DODECA_CO_RETURN_IF_ERROR(co_await context_.commit_commands({}));
    const bool needs_persistence = is_durable_change(request);
    const bool may_warn = accepts_warning(request);
    auto response = co_await service.handle_request(std::move(request));
    if (response && needs_persistence) {
      DODECA_CO_RETURN_IF_ERROR(
          co_await persist_change<Request>(verifier_, context_.map.epoch, may_warn, *response));
    }
    co_return response;
  }

  Task<> report_accepted_maps() {
    for (Epoch reported_epoch = 0;; co_await context_.runtime.sleep_for(kAcceptancePollInterval)) {
      if (!context_.is_history_accepted || reported_epoch == context_.map.epoch) continue;
      reported_epoch = context_.map.epoch;
      co_await context_.runtime.run_computation(options_.acceptance_observer);
    }
  }

  Status check_map_is_current() const {
    const RaftStatus status = context_.raft.get_status();
    if (status.leader && !status.lacks_committed_entries) return {};
    return make_error(
        ErrorCode::kNoMajority, "monitor_id={} {} at epoch={}", to_integer(options_.id),
        status.leader ? "is behind its leader" : "knows no leader", context_.map.epoch);
  }

  Task<Result<GetBackupRequest::Response>> serve_backup() {
    DODECA_CO_RETURN_IF_ERROR(co_await leader_.confirm_leadership());
    co_return GetBackupRequest::Response{
        context_.map.epoch, Buffer(encode_backup(options_.credentials.cluster_id, context_.state))};
  }

  Task<Result<ClusterOverview>> serve_overview() {
    DODECA_CO_RETURN_IF_ERROR(co_await leader_.confirm_leadership());
    std::optional<UsageReport> usage = co_await usage_service_.find_recent_report();
    ClusterOverview overview = co_await make_cluster_overview(context_, leader_);
    if (usage) overview.exhausted_quotas = usage_service_.list_exhausted_quotas(*usage);
    overview.usage = std::move(usage);
    co_return overview;
  }

  Task<Result<ForwardToLeaderRequest::Response>> forward_request(ForwardToLeaderRequest request) {
    const std::optional<Address> leader = find_leader();
    if (!leader) co_return make_error(ErrorCode::kNotLeader, "the forwarder knows no leader");
    const Future<Result<Buffer>> call;
    start_leader_call(client_, *leader,
                      {.caller_map = request.caller_map,
                       .forwards_heartbeat = request.method == MethodId::kHeartbeat},
                      request.method, {std::move(request.payload)},
                      std::clamp<Duration>(request.timeout, 0s, kMaxForwardingTimeout),
                      [call](Result<Buffer> reply) { call.set_value(std::move(reply)); });
    Result<Buffer> reply = co_await call;
    if (has_error_code(reply, ErrorCode::kConnectionLost))
      reply.error().code = ErrorCode::kNotLeader;
    DODECA_CO_RETURN_IF_ERROR(reply);
    co_return ForwardToLeaderRequest::Response{std::move(*reply)};
  }

  Task<Result<ProbeResponse>> serve_probe(std::optional<MapIdentity> caller_map,
                                          std::vector<RequestAttempt> later_attempts) {
    const RaftStatus status = context_.raft.get_status();
    const Status history_status =
        caller_map && status.leader == options_.id ? verifier_.check_caller(*caller_map) : Status();
    co_return ProbeResponse{
        .monitor = options_.id,
        .is_recovered = status.is_recovered,
        .epoch = context_.map.epoch,
        .leader = find_leader(),
        .placement_id = context_.map.header.placement_id,
        .version = get_release_version(),
        .start_time = start_time_,
        .history_conflict = history_status ? "" : history_status.error().message,
        .is_history_accepted = context_.is_history_accepted,
        .later_attempts = std::move(later_attempts),
        .uptime = context_.get_time() - monotonic_start_time_,
        .feed_end = witness_service_.get_feed_end(),
        .wall_time = context_.runtime.get_wall_time()};
  }

  const MonitorOptions& options_;
  const DelayMeter& delay_meter_;
  RpcServer& server_;
  RpcClient& client_;
  MapHistory& map_history_;
  LeaderContext context_;
  const WallTime start_time_ = context_.runtime.get_wall_time();
  const TimePoint monotonic_start_time_ = context_.get_time();
  HistoryVerifier verifier_{context_, client_, options_.has_copied_directory};
  Leader leader_{context_, verifier_};
  TopologyService topology_service_{context_, leader_.get_detector(), leader_.get_move_scheduler()};
  MonitorGroupService monitor_group_service_{context_, leader_.get_lease_queue()};
  CatalogService catalog_service_{context_, verifier_};
  UsageService usage_service_{context_, client_};
  UpgradeService upgrade_service_;
  AttemptService attempt_service_;
  WitnessService witness_service_{context_, options_.id, options_.announcement_capacity};
  TaskScope scope_;
};

class MonitorProcess final : public Monitor {
 public:
  MonitorProcess(Runtime& runtime, MonitorOptions options)
      : runtime_(runtime),
        options_(std::move(options)),
        state_machine_(runtime, options_.command_observer),
        rpc_client_(runtime, options_.credentials, options_.listen_address.host) {}

  Task<Status> start_services(Directory& directory) {
    const MonitorIdentity identity{options_.credentials.cluster_id, options_.id};
    DODECA_CO_RETURN_IF_ERROR(co_await claim_monitor_directory(directory, identity));
    const auto directory_version = co_await read_monitor_directory_version(directory);
    DODECA_CO_RETURN_IF_ERROR(directory_version);
    auto rpc_server = RpcServer::create(runtime_, options_.credentials, options_.listen_address);
    DODECA_CO_RETURN_IF_ERROR(rpc_server);
    rpc_server_ = std::move(*rpc_server);
    feature_upgrade_.emplace(runtime_, *rpc_server_, rpc_client_, state_machine_.get_map_history(),
                             directory, identity, *directory_version);
    auto raft =
        co_await RaftNode::start(runtime_, directory, rpc_client_, *rpc_server_, state_machine_,
                                 {options_.id, options_.initial_members, kEntriesPerSnapshot});
    DODECA_CO_RETURN_IF_ERROR(raft);
    raft_ = std::move(*raft);
    delay_meter_.emplace(runtime_, std::bind_front(&RaftNode::get_write_latency, raft_.get()));
    server_.emplace(runtime_, state_machine_, *raft_, *rpc_server_, rpc_client_, options_,
                    *delay_meter_);
    comparison_.emplace(runtime_, *rpc_server_, rpc_client_, *raft_, state_machine_.get_state(),
                        options_.id);
    scope_.spawn(measure_quorum_round_trips(runtime_, rpc_client_, state_machine_.get_state().map,
                                            *delay_meter_));
    scope_.spawn(send_health_reports(runtime_, "", options_.get_certificates,
                                     [this, &directory](ReportHealthRequest request) {
                                       return report_health(directory, std::move(request));
                                     }));
    scope_.spawn(
        stop_outdated_monitors(runtime_, options_, *raft_, state_machine_.get_state().map));
    scope_.spawn(record_failure(raft_->wait_for_failure()));
    scope_.spawn(record_failure(comparison_->wait_for_divergence()));
    co_return Status{};
  }

  Task<Error> wait_for_failure() override {
    while (!failure_) co_await failed_.wait();
    co_return *failure_;
  }

  Task<Status> stop() override {
    scope_.cancel_all();
    comparison_.reset();
    server_.reset();
    delay_meter_.reset();
    raft_.reset();
    feature_upgrade_.reset();
    rpc_server_.reset();
    co_return Status{};
  }

  Status check_readiness() const override {
    const RaftStatus status = raft_->get_status();
    if (!status.leader) return make_error(ErrorCode::kNoMajority, "no leader");
    if (!status.is_recovered || status.lacks_committed_entries)
      return make_error(ErrorCode::kUnavailable, "catching up");
    return server_->check_history();
  }

  void write_metrics(MetricsWriter& writer) const override {
    writer.add_gauge("dodeca_monitor_free_bytes", "Free bytes of the monitor's file system.",
                     free_bytes_);
    server_->write_metrics(writer);
  }

  Task<Status> write_usage_metrics(MetricsWriter& writer) override {
    return server_->get_usage_service().write_metrics(writer);
  }

  Task<Result<ClusterOverview>> fetch_overview() override {
    // It outlasts an election, and does not wait for a leader that has been replaced.
    const TimePoint deadline = runtime_.get_time() + kOverviewTimeout;
    Result<ClusterOverview> overview =
        make_error(ErrorCode::kNoMajority, "no election has succeeded");
    while (!overview && runtime_.get_time() < deadline) {
      const std::optional<Address> leader = server_->find_leader();
      if (leader) {
        const auto call =
            rpc_client_.call(*leader, GetOverviewRequest{}, deadline - runtime_.get_time());
        while (!call.is_ready() && server_->find_leader() == leader)
          co_await runtime_.sleep_for(kOverviewPollInterval);
        if (call.is_ready()) overview = co_await call;
      }
      if (!overview) co_await runtime_.sleep_for(kOverviewPollInterval);
    }
    co_return overview;
  }

 private:
  Task<Result<ReportHealthRequest::Response>> report_health(Directory& directory,
                                                            ReportHealthRequest request) {
    free_bytes_ = (co_await directory.get_free_bytes()).value_or(0);
    const MapHeader& header = state_machine_.get_state().map.header;
    const auto self = std::ranges::find(header.monitors, options_.id, &MonitorInfo::id);
    const std::optional<Address> leader = server_->find_leader();
    if (!leader || self == header.monitors.end()) {
      co_return make_error(ErrorCode::kUnavailable, "no leader accepts a health report");
    }
    request.process = "monitor " + self->name;
    request.monitor_free_bytes = free_bytes_;
    request.delays = delay_meter_->get_delays();
    const auto response = co_await rpc_client_.call(*leader, request, kHealthReportInterval);
    if (response) raft_->set_campaign_deferred(response->is_slow_monitor);
    co_return response;
  }

  Task<> record_failure(Task<Error> failure) {
    failure_ = co_await failure;
    failed_.notify_all();
  }

  Runtime& runtime_;
  const MonitorOptions options_;
  MonitorStateMachine state_machine_;
  RpcClient rpc_client_;
  std::unique_ptr<RpcServer> rpc_server_;
  std::optional<MonitorFeatureUpgrade> feature_upgrade_;
  std::unique_ptr<RaftNode> raft_;
  std::optional<DelayMeter> delay_meter_;
  std::optional<MonitorServer> server_;
  std::optional<StateComparison> comparison_;
  std::uint64_t free_bytes_ = 0;
  std::optional<Error> failure_;
  Notifier failed_;
  TaskScope scope_;
};

}  // namespace

Task<Result<std::unique_ptr<Monitor>>> Monitor::start(Runtime& runtime, Directory& directory,
                                                      MonitorOptions options) {
  auto monitor = std::make_unique<MonitorProcess>(runtime, std::move(options));
  DODECA_CO_RETURN_IF_ERROR(co_await monitor->start_services(directory));
  co_return std::move(monitor);
}

}  // namespace dodeca
