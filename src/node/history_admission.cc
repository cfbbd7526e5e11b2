#include "node/history_admission.h"

namespace dodeca {
namespace {

constexpr Duration kSearchInterval = 1s;

// The subscription searches only after every monitor has failed a poll. If those polls time out,
// that takes longer than a temporary connection lives.
Task<> run_map_searches(ClusterConnection& connection) {
  while (true) {
    co_await connection.get_runtime().sleep_for(kSearchInterval);
    connection.search_newer_map();
  }
}

}  // namespace

ConnectionOptions make_connection_options(const NodeOptions& options) {
  return {.credentials = options.credentials,
          .monitor_addresses = options.monitor_addresses,
          .source_host = options.listen_address.host,
          .defers_subscription = true};
}

Task<Status> request_admission(ClusterConnection& connection, std::string name, Duration timeout) {
  DODECA_CO_RETURN_IF_ERROR(
      co_await connection.call_leader(GetEpochRequest{.starting_node = std::move(name)},
                                      connection.get_runtime().get_time() + timeout));
  co_return {};
}

Task<Status> discover_leader_and_request_admission(ClusterConnection& connection,
                                                   ConnectionOptions options, std::string name,
                                                   Duration timeout) {
  ClusterConnection temporary(connection.get_runtime(), std::move(options));
  temporary.get_map_history().publish_map(*connection.get_map());
  temporary.get_map_history().set_seal_epoch(connection.get_map_history().get_seal_epoch());
  temporary.start_subscription();
  TaskScope searches;
  searches.spawn(run_map_searches(temporary));
  co_return co_await request_admission(temporary, std::move(name), timeout);
}

}  // namespace dodeca
