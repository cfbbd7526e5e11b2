#pragma once

#include <functional>

#include "config/parameters.h"
#include "report/report.h"

namespace dodeca {

struct Command {
  std::string path;  // The words after "dodeca", such as "maintenance request".
  std::string summary;
  std::string example;  // The arguments after `path`.
  std::vector<Parameter> parameters;
  std::function<Result<Report>(const Arguments&)> run;
  // --config names a TOML file whose keys are `parameters`. Flags override it.
  bool has_config_file = false;
  // Checks a combination of values, also for --check-config.
  Status (*validate)(const Arguments& arguments) = nullptr;
};

using Commands = std::vector<Command>;

inline constexpr std::string_view kExitStatusSummary =
    "0 success, 1 failure, 2 usage error, 3 refused for safety, 4 no monitor majority";

// Returns `command.parameters`, and the flags that concern the config file if there is one.
std::vector<Parameter> list_parameters(const Command& command);
// Returns the whole command line of the example.
std::string get_example(const Command& command);

Commands make_status_commands();
Commands make_monitoring_commands();
Commands make_maintenance_commands();
Commands make_roll_commands();
Commands make_rebalance_commands();
Commands make_membership_commands();
Commands make_recovery_commands();
Commands make_setting_commands();
Commands make_key_commands();
Commands make_user_commands();
Commands make_bucket_commands();
Commands make_inspection_commands();
Commands make_restore_commands();
Commands make_cluster_commands();
Commands make_secret_commands();
Commands make_node_setup_commands();
Commands make_service_commands();
Commands make_gateway_commands();
Commands make_local_commands();
Commands make_reference_commands();

Commands make_all_commands();

}  // namespace dodeca
