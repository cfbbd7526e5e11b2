#include "cli/lease_request.h"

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
  co_return co_await connection.call_leader(
      std::move(request), deadline, [&](RequestMaintenanceRequest& attempt) {
        attempt.timeout = std::max<Duration>(decision_deadline - runtime.get_time(), 0s);
      });
}

}  // namespace dodeca
