#include "monitor/recovery/recovery.h"

#include "common/monitor_quorum.h"
#include "monitor/leader/history_verifier.h"
#include "monitor/recovery/backup.h"
#include "monitor/recovery/node_survey.h"
#include "monitor/recovery/recovered_state.h"
#include "monitor/state/event_history.h"

namespace dodeca {
namespace {

constexpr Duration kMonitorTimeout = 2s;
constexpr Duration kInstallTimeout = 10s;
constexpr Duration kMaxElectionDuration = 10s;
constexpr Duration kElectionPollInterval = 200ms;

class Recovery {
 public:
  Recovery(Runtime& runtime, Directory& directory, RecoveryOptions options)
      : runtime_(runtime),
        directory_(directory),
        options_(std::move(options)),
        rpc_client_(runtime, options_.credentials, 0),
        survey_(runtime, rpc_client_) {}

  // Changes nothing. Returns the epoch of the recovered map.
  Task<Result<Epoch>> check_preconditions() {
    DODECA_CO_RETURN_IF_ERROR(co_await check_directory_is_empty(directory_));
    DODECA_CO_RETURN_IF_ERROR(co_await find_newest_map());
    DODECA_CO_RETURN_IF_ERROR(co_await check_no_leader());
    DODECA_CO_RETURN_IF_ERROR(survey_.check_witnesses(options_.trusts_disks));
    const Epoch epoch = (survey_.get_highest_epoch() / kEpochsPerRecovery + 1) * kEpochsPerRecovery;
    DODECA_CO_RETURN_IF_ERROR(make_state(epoch));
    co_return epoch;
  }

  Task<Result<RecoveryOutcome>> replace_monitors(Epoch epoch) {
    // Only the answers of sealed nodes are final.
    DODECA_CO_RETURN_IF_ERROR(co_await survey_.survey_nodes(epoch));
    DODECA_CO_RETURN_IF_ERROR(survey_.check_witnesses(options_.trusts_disks));
    if (survey_.get_highest_epoch() >= epoch) {
      co_return make_error(ErrorCode::kFailedPrecondition, "another recovery has reached epoch={}",
                           survey_.get_highest_epoch());
    }
    const Result<MonitorState> state = make_state(epoch);
    DODECA_CO_RETURN_IF_ERROR(state);
    DODECA_CO_RETURN_IF_ERROR(co_await restore_monitor_directory(
        runtime_, directory_, options_.credentials.cluster_id, *state));
    const std::size_t informed_node_count = co_await install_map(*state);
    if (informed_node_count == 0) {
      co_return make_error(ErrorCode::kUnavailable, "no node accepted the map of epoch={}", epoch);
    }
    // An old leader must have lost the confirmation of the nodes before the new one decides.
    co_await runtime_.sleep_for(HistoryVerifier::kConfirmationLifetime);
    co_return RecoveryOutcome{state->map.header.monitors.front().id,
                              survey_.get_map()->epoch,
                              epoch,
                              informed_node_count,
                              survey_.list_missing_nodes(),
                              state->map.header.rebalance_state == RebalanceState::kPaused};
  }

 private:
  // The map of a survivor may be uncommitted, so only its addresses are used.
  Task<Status> find_newest_map() {
    for (const auto* source : {&options_.backup, &options_.survivor}) {
      if (!*source) continue;
      for (const NodeInfo& node : (*source)->map.nodes) survey_.add_node_address(node.address);
    }
    for (const Address address : options_.node_addresses) survey_.add_node_address(address);
    if (options_.backup) DODECA_CO_RETURN_IF_ERROR(co_await add_backup_map(*options_.backup));
    DODECA_CO_RETURN_IF_ERROR(co_await survey_.survey_nodes(std::nullopt));

    // After the nodes, so that monitors which have started afresh do not decide the placement.
    const Epoch surveyed_epoch = survey_.get_map()->epoch;
    TaskScope fetches;
    std::vector<Future<Status>> results;
    for (const Address address : list_monitor_addresses()) {
      fetches.spawn(fetch_monitor_map(address, results.emplace_back()));
    }
    for (const Future<Status>& result : results) std::ignore = co_await result;
    if (survey_.get_map()->epoch == surveyed_epoch) co_return {};
    co_return co_await survey_.survey_nodes(std::nullopt);
  }

  // Without its own access keys, the map gets those that a recovery without the backup would have.
  Task<Status> add_backup_map(const MonitorState& backup) {
    ClusterMap map = backup.map;
    if (map.header.placement_id == kNoPlacement) co_return {};
    if (options_.backup_lacks_access_keys) {
      DODECA_CO_RETURN_IF_ERROR(co_await survey_.survey_nodes(std::nullopt));
      if (survey_.get_map()->header.placement_id != map.header.placement_id) co_return {};
      map.access_keys = survey_.get_map()->access_keys;
    }
    survey_.add_committed_map(std::move(map), backup.bucket_configurations);
    co_return {};
  }

  Task<> fetch_monitor_map(Address address, Future<Status> result) {
    result.set_value(co_await survey_.fetch_map(address));
  }

  std::set<Address> list_monitor_addresses() const {
    std::set<Address> addresses(options_.monitor_addresses.begin(),
                                options_.monitor_addresses.end());
    for (const MonitorInfo& monitor : survey_.get_map()->header.monitors) {
      addresses.insert(monitor.address);
    }
    return addresses;
  }

  // Returns the replies of the voters that answer.
  Task<std::map<Address, ProbeResponse>> probe_voters() {
    const MapPointer map = survey_.get_map();
    std::vector<std::pair<MonitorInfo, Future<Result<ProbeResponse>>>> calls;
    for (const MonitorInfo& monitor : map->header.monitors) {
      if (!monitor.is_voter) continue;
      calls.emplace_back(monitor,
                         rpc_client_.call(monitor.address, ProbeRequest{}, kMonitorTimeout));
    }
    std::map<Address, ProbeResponse> replies;
    for (const auto& [monitor, call] : calls) {
      const Result<ProbeResponse> reply = co_await call;
      if (reply && reply->monitor == monitor.id) replies[monitor.address] = *reply;
    }
    co_return replies;
  }

  // Returns whether a quorum of the monitors answers, and none of them claims to lead.
  Task<bool> is_election_pending() {
    const std::map<Address, ProbeResponse> replies = co_await probe_voters();
    int recovered_count = 0;
    for (const auto& [address, reply] : replies) {
      if (reply.leader == address) co_return false;
      recovered_count += reply.is_recovered;
    }
    const auto voter_count =
        std::ranges::count(survey_.get_map()->header.monitors, true, &MonitorInfo::is_voter);
    co_return !replies.empty() && is_monitor_quorum(voter_count, recovered_count, replies.size());
  }

  // Only the link from this machine to the leader may have failed.
  Future<Result<EpochResponse>> request_epoch_through(Address forwarder) {
    const ForwardToLeaderRequest request{get_map_identity(*survey_.get_map()), MethodId::kGetEpoch,
                                         Buffer(serialize(GetEpochRequest{})), kMonitorTimeout};
    Future<Result<EpochResponse>> result;
    rpc_client_.call(forwarder, request, kMonitorTimeout)
        .set_callback([result](const Result<ForwardToLeaderRequest::Response>& reply) {
          result.set_value(reply ? deserialize<EpochResponse>(reply->payload)
                                 : Failure(reply.error()));
        });
    return result;
  }

  // Safety does not depend on this check. It keeps a mistake from replacing a working group. A
  // leader that is behind the nodes has lost its state, and a sealed node never follows one.
  Task<Status> check_no_leader() {
    const TimePoint deadline = runtime_.get_time() + kMaxElectionDuration;
    while (runtime_.get_time() < deadline) {
      if (!co_await is_election_pending()) break;
      co_await runtime_.sleep_for(kElectionPollInterval);
    }
    std::multimap<Address, Future<Result<EpochResponse>>> calls;
    for (const MonitorInfo& monitor : survey_.get_map()->header.monitors) {
      calls.emplace(monitor.address,
                    rpc_client_.call(monitor.address, GetEpochRequest{}, kMonitorTimeout));
      calls.emplace(monitor.address, request_epoch_through(monitor.address));
    }
    for (const auto& [address, call] : calls) {
      const Result<EpochResponse> response = co_await call;
      if (!response || response->epoch < survey_.get_highest_epoch()) continue;
      co_return make_error(
          ErrorCode::kUnsafe,
          "the monitors have a majority: monitor={} has a leader at epoch={}; replace a lost "
          "monitor with `dodeca monitor add` and `dodeca monitor remove`",
          format_address(address), response->epoch);
    }
    co_return {};
  }

  Result<MonitorState> make_state(Epoch epoch) const {
    const MapPointer map = survey_.get_map();
    if (survey_.lacks_access_keys() && !options_.may_discard_access_keys) {
      return make_error(ErrorCode::kUnsafe,
                        "the nodes cannot decrypt the access keys of epoch={}: start them with the "
                        "cluster secret that they last ran with, or pass --discard-access-keys",
                        map->epoch);
    }
    MonitorState base;
    for (const auto* source : {&options_.backup, &options_.survivor}) {
      if (*source && (*source)->map.header.placement_id == map->header.placement_id &&
          (*source)->map.epoch > base.map.epoch) {
        base = **source;
      }
    }
    base.bucket_configurations = survey_.get_configurations();
    const Epoch base_epoch = base.map.epoch;
    Result<MonitorState> state =
        make_recovered_state(std::move(base), *map, epoch, options_.monitor);
    if (state) record_recovery_event(base_epoch, runtime_.get_wall_time(), options_.origin, *state);
    return state;
  }

  // The other nodes and the gateways fetch the map from these nodes.
  Task<std::size_t> install_map(const MonitorState& state) {
    const InstallMapRequest request{{.snapshot = Buffer(serialize(state.map)),
                                     .placement_id = state.map.header.placement_id,
                                     .configurations = state.bucket_configurations}};
    std::vector<Future<Result<EmptyResponse>>> calls;
    for (const Address address : survey_.list_witness_addresses()) {
      calls.push_back(rpc_client_.call(address, request, kInstallTimeout));
    }
    std::size_t success_count = 0;
    for (const auto& call : calls) success_count += (co_await call).has_value();
    co_return success_count;
  }

  Runtime& runtime_;
  Directory& directory_;
  const RecoveryOptions options_;
  RpcClient rpc_client_;
  NodeSurvey survey_;
};

}  // namespace

Task<Result<RecoveryOutcome>> recover_monitors(Runtime& runtime, Directory& directory,
                                               RecoveryOptions options) {
  Recovery recovery(runtime, directory, std::move(options));
  const Result<Epoch> epoch = co_await recovery.check_preconditions();
  DODECA_CO_RETURN_IF_ERROR(epoch);
  const Result<RecoveryOutcome> outcome = co_await recovery.replace_monitors(*epoch);
  if (outcome) co_return outcome;
  co_return make_error(outcome.error().code,
                       "{}. Nodes may now refuse the old monitors: repeat the recovery with an "
                       "empty directory",
                       outcome.error().message);
}

}  // namespace dodeca
