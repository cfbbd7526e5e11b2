#pragma once

#include <functional>

#include "cluster/cluster_connection.h"
#include "command/command.h"
#include "protocol/cluster_event.h"
#include "runtime/linux/linux_runtime.h"

namespace dodeca {

// Prints nothing if `warning` is empty.
void print_durability_warning(const std::string& warning);

// Blocking access to a cluster, with one deadline for all calls.
class AdminClient {
 public:
  // Returns what is still missing in the map, such as "3 nodes are down", or the empty string.
  using MapCondition = std::function<Result<std::string>(const ClusterMap&)>;

  // `reason` is recorded with the changes that this client requests.
  AdminClient(ConnectionOptions options, Duration timeout, std::string reason = "");

  template <class Request>
  Result<typename Request::Response> call_leader(Request request) {
    if constexpr (requires { request.origin; }) request.origin = origin_;
    auto response = run_task(connection_.call_leader(std::move(request), deadline_));
    if constexpr (requires { response->durability_warning; }) {
      if (response) print_durability_warning(response->durability_warning);
    }
    return response;
  }
  template <class T>
  T run_task(Task<T> task) {
    return runtime_->run_task(std::move(task));
  }

  // Returns a map that includes every change committed before the call.
  Result<MapPointer> fetch_map();
  // Evaluates `condition` at each new map and every 100 ms. Returns its error, or kTimeout with
  // what is missing.
  Status wait_for_map(const MapCondition& condition);

  ClusterConnection& get_connection() { return connection_; }
  Runtime& get_runtime() { return *runtime_; }
  // call_leader sets it in a request; a caller that uses the connection must do that itself.
  const ChangeOrigin& get_origin() const { return origin_; }
  TimePoint get_deadline() const { return deadline_; }
  Duration get_remaining_duration() const { return deadline_ - runtime_->get_time(); }

 private:
  std::unique_ptr<LinuxRuntime> runtime_ = LinuxRuntime::create();
  ClusterConnection connection_;
  Duration timeout_;
  TimePoint deadline_;
  ChangeOrigin origin_;
};

// Returns the value of --config, or else of DODECA_CONFIG, or else the empty path.
std::filesystem::path get_admin_file_path(const Arguments& arguments);

std::string get_host_name();
// Returns "USER@HOST". Under sudo, the user is the one who ran it.
std::string get_operator_name();

using AdminHandler = std::function<Result<Report>(AdminClient&, const Arguments&)>;

// Returns a command that also takes --config and --timeout, and connects before it runs `handler`.
Command make_admin_command(std::string path, std::string summary, std::string example,
                           std::vector<Parameter> parameters, AdminHandler handler);

// For a command that changes the cluster.
Parameter make_reason_parameter();

}  // namespace dodeca
