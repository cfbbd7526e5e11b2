#include "cli/roll/disk_history.h"

#include "protocol/admin_protocol.h"

namespace dodeca {
namespace {

// It covers the copy back, which can take days, and a script that is repeated after it.
constexpr Duration kMaxReplacementAge = 30 * 24h;

// Returns an event of epoch 0 if the node has none with `code`.
Result<ClusterEvent> fetch_last_event(LongOperation& operation, const std::string& node_name,
                                      std::string code) {
  const auto response = operation.call_leader(ListEventsRequest{1, node_name, std::move(code)});
  DODECA_RETURN_IF_ERROR(response);
  return response->events.empty() ? ClusterEvent() : response->events.front();
}

}  // namespace

Result<std::optional<WallTime>> fetch_recent_replacement_time(LongOperation& operation,
                                                              const std::string& node_name) {
  const Result<ClusterEvent> replacement = fetch_last_event(operation, node_name, "DISK_REPLACED");
  DODECA_RETURN_IF_ERROR(replacement);
  if (operation.get_runtime().get_wall_time() > replacement->time + kMaxReplacementAge)
    return std::nullopt;
  const Result<ClusterEvent> drain = fetch_last_event(operation, node_name, "NODE_DRAINING");
  DODECA_RETURN_IF_ERROR(drain);
  if (drain->epoch > replacement->epoch) return std::nullopt;
  return replacement->time;
}

}  // namespace dodeca
