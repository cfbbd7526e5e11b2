#include "cli/lease_request.h"

#include "command/admin_client.h"

namespace dodeca {
namespace {

Status validate_min_pieces(const std::string& text) {
  if (text == "10" || text == "11") return {};
  return make_error(ErrorCode::kInvalidArgument, "\"{}\" must be 10 or 11", text);
}

}  // namespace

Task<> send_renewals(ClusterConnection& connection, RenewMaintenanceRequest request) {
  Runtime& runtime = connection.get_runtime();
  while (true) {
    co_await runtime.sleep_for(kRenewalInterval);
    std::ignore = co_await connection.call_leader(request, runtime.get_time() + 1s);
  }
}

Parameter make_min_pieces_parameter(int default_count) {
  return {.name = "min-pieces",
          .type = ValueType::kCount,
          .description = "Pieces that stay available: 10, or 11 for a spare one",
          .default_value = std::to_string(default_count),
          .validate = validate_min_pieces};
}

Parameter make_ignore_lost_objects_parameter() {
  return {"ignore-lost-objects", ValueType::kFlag,
          "Also lease nodes with pieces of lost objects that are still restorable"};
}

std::string format_selector(const NodeSelector& selector) {
  std::string flags;
  for (const std::string& rack : selector.racks) flags += " --rack " + rack;
  for (const std::string& node : selector.nodes) flags += " --node " + node;
  if (selector.is_process_only) flags += " --process-only";
  return flags.substr(1);
}

Task<Result<MaintenanceResponse>> request_leases(ClusterConnection& connection,
                                                 RequestMaintenanceRequest request,
                                                 TimePoint deadline) {
  Runtime& runtime = connection.get_runtime();
  TaskScope renewals;
  request.renewal_id = runtime.generate_random() | 1;
  renewals.spawn(send_renewals(connection, {request.renewal_id}));
  const TimePoint decision_deadline = runtime.get_time() + request.timeout;
  const auto update_timeout = [&](RequestMaintenanceRequest& attempt) {
    attempt.timeout = std::max<Duration>(decision_deadline - runtime.get_time(), 0s);
  };
  while (true) {
    Result<MaintenanceResponse> response =
        co_await connection.call_leader(request, deadline, update_timeout);
    if (response) print_durability_warning(response->durability_warning);
    // After a cold start, the leader queues no request until enough nodes run.
    if (!request.should_wait || !has_error_code(response, ErrorCode::kUnavailable) ||
        runtime.get_time() + kRenewalInterval >= decision_deadline) {
      co_return response;
    }
    co_await runtime.sleep_for(kRenewalInterval);
  }
}

}  // namespace dodeca
