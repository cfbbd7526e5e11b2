#include "cli/roll/wave_lease.h"

#include "cli/lease_request.h"
#include "map/id_ranges.h"
#include "map/wave_planner.h"
#include "report/admin_reports.h"

namespace dodeca {
namespace {

// A request that the leader refuses after this time is repeated.
constexpr Duration kMaxQueueDuration = 12h;
constexpr Duration kReplyTimeout = 5s;
constexpr Duration kReviewInterval = 500ms;

// A lost slot is normally rebuilt inside its rack.
std::set<std::string> find_rebuilding_racks(const ClusterMap& map) {
  std::set<std::string> racks;
  for (const ShardId shard : get_shard_ids(map)) {
    const SlotAssignment& slot = map.get_slot(shard);
    const NodeInfo& owner = map.get_node(slot.owner);
    if (slot.is_rebuild || owner.membership == NodeMembership::kOut) racks.insert(owner.rack);
  }
  return racks;
}

class WaveLease {
 public:
  WaveLease(RollContext& context, const NodeSet& nodes)
      : context_(context),
        operation_(context.operation),
        options_(context.options),
        nodes_(nodes) {}

  Result<bool> wait_for_grant() {
    operation_.begin_wait();
    while (true) {
      DODECA_RETURN_IF_ERROR(check_interrupts());
      const Result<MapPointer> map = operation_.fetch_map();
      DODECA_RETURN_IF_ERROR(map);
      const Result<std::string> obstacle = find_obstacle(**map);
      DODECA_RETURN_IF_ERROR(obstacle);
      if (!is_plan_valid(**map)) return false;
      if (!obstacle->empty()) {
        // Also drops a lease that was granted together with another operator's.
        DODECA_RETURN_IF_ERROR(withdraw_request());
        if (operation_.is_progress_due()) print_cause(*obstacle);
        if (const Status status = operation_.check_timeout(*obstacle); !status) {
          return make_error(ErrorCode::kUnsafe, "{}", status.error().message);
        }
      } else if (response_ && *response_ && !(*response_)->refusal && owns_all_leases_) {
        return true;
      } else {
        DODECA_RETURN_IF_ERROR(continue_request(make_wave_selector(**map, options_, nodes_)));
      }
      const TimePoint review_time = operation_.get_time() + kReviewInterval;
      do {
        operation_.sleep_for(kRollPollInterval / 5);
      } while (!response_ && operation_.get_time() < review_time);
    }
  }

  // The lease can have been granted just before its request ends.
  Status withdraw_request() {
    if (!std::exchange(has_requested_, false)) return {};
    request_scope_.cancel_all();
    response_.reset();
    NodeSet untouched_nodes = nodes_;
    const MapPointer map = operation_.get_client().get_connection().get_map();
    std::erase_if(untouched_nodes,
                  [&](NodeId id) { return context_.state.nodes.contains(map->get_node(id).name); });
    return context_.release_leases(untouched_nodes);
  }

 private:
  bool is_plan_valid(const ClusterMap& map) const {
    return get_min_wave_count(map, nodes_, options_.min_piece_count) == 1 &&
           std::ranges::none_of(nodes_,
                                [&](NodeId id) { return is_skipped(options_, map.get_node(id)); });
  }

  // Returns why a node of the wave itself must not get the lease yet, or the empty string.
  Result<std::string> find_obstacle(const ClusterMap& map) {
    const std::set<std::string> rebuilding_racks = find_rebuilding_racks(map);
    const auto progress_by_node = context_.fetch_progress(nodes_);
    DODECA_RETURN_IF_ERROR(progress_by_node);
    owns_all_leases_ = true;
    for (const auto& [id, progress] : *progress_by_node) {
      const NodeInfo& node = progress.info;
      if (context_.state.owns_lease(node)) continue;
      owns_all_leases_ = false;
      if (node.lease) {
        const std::string& reason = node.lease->reason;
        return node.name + " has another lease" + (reason.empty() ? "" : " (" + reason + ")");
      }
      // In the other cases a lease would postpone a repair.
      if (node.is_up && progress.is_refilling) return node.name + " is refilling a new disk";
      if (options_.names_node(node.name) || context_.state.nodes.contains(node.name)) continue;
      if (rebuilding_racks.contains(node.rack)) return "a rebuild runs in rack " + node.rack;
      if (!node.is_up) {
        return fmt::format("{0} is down; start it, or skip it with: dodeca node declare-lost {0}",
                           node.name);
      }
    }
    return "";
  }

  Status continue_request(const NodeSelector& selector) {
    if (response_) {
      const Result<MaintenanceResponse> response = *std::exchange(response_, std::nullopt);
      if (!response && !LongOperation::is_transient(response.error())) {
        return Failure(response.error());
      }
      if (const Status status = operation_.check_timeout("the lease was not granted"); !status) {
        DODECA_RETURN_IF_ERROR(response);
        if (response->refusal) context_.refusal = *response;
        return make_error(ErrorCode::kUnsafe, "{}", status.error().message);
      }
      if (response && response->refusal) print_cause(response->refusal->message);
      operation_.sleep_for(kReviewInterval);
    }
    if (request_scope_.empty()) {
      has_requested_ = true;
      request_scope_.spawn(send_request(selector));
    }
    return operation_.is_progress_due() ? print_blockers(selector) : Status{};
  }

  Task<> send_request(NodeSelector selector) {
    const std::optional<Duration> limit = operation_.get_timeout();
    const Duration timeout =
        limit ? std::clamp<Duration>(*limit - operation_.get_wait_duration(), 1s, kMaxQueueDuration)
              : kMaxQueueDuration;
    RequestMaintenanceRequest request{
        .selector = std::move(selector),
        .duration = options_.lease_duration,
        .reason = context_.state.get_lease_tag() +
                  (options_.reason.empty() ? "" : ": " + options_.reason),
        .should_wait = true,
        .timeout = timeout,
        .origin = operation_.get_client().get_origin(),
        .min_piece_count = static_cast<std::uint32_t>(options_.min_piece_count)};
    response_ =
        co_await request_leases(operation_.get_client().get_connection(), std::move(request),
                                operation_.get_time() + timeout + kReplyTimeout);
  }

  Status print_blockers(const NodeSelector& selector) {
    const Result<MaintenanceResponse> check = operation_.call_leader(CheckMaintenanceRequest{
        selector, options_.lease_duration, static_cast<std::uint32_t>(options_.min_piece_count)});
    DODECA_RETURN_IF_ERROR(check);
    print_cause(check->refusal ? format_blockers(*check->refusal)
                               : "it is safe, and needs its turn in the queue and the barrier");
    return {};
  }

  void print_cause(std::string_view cause) {
    operation_.print_line("{}: waiting for the lease: {}", context_.step_label, cause);
  }

  RollContext& context_;
  LongOperation& operation_;
  const RollOptions& options_;
  const NodeSet& nodes_;
  bool has_requested_ = false;
  bool owns_all_leases_ = false;
  std::optional<Result<MaintenanceResponse>> response_;
  TaskScope request_scope_;
};

}  // namespace

bool is_skipped(const RollOptions& options, const NodeInfo& node) {
  return node.membership == NodeMembership::kRemoved ||
         (node.membership == NodeMembership::kOut && !options.names_node(node.name));
}

Result<bool> acquire_wave_lease(RollContext& context, const NodeSet& nodes) {
  if (nodes.empty()) return true;
  WaveLease lease(context, nodes);
  Result<bool> is_granted = lease.wait_for_grant();
  if (is_granted.value_or(false)) return true;
  // Without a monitor majority a release fails too, and the lease is left to expire.
  if (has_error_code(is_granted, ErrorCode::kNoMajority)) return is_granted;
  const Status status = lease.withdraw_request();
  if (is_granted) DODECA_RETURN_IF_ERROR(status);
  return is_granted;
}

}  // namespace dodeca
