#include "command/command.h"

namespace dodeca {

Commands make_all_commands() {
  Commands commands;
  for (const auto make_commands :
       {make_status_commands,     make_monitoring_commands, make_maintenance_commands,
        make_rebalance_commands,  make_secret_commands,     make_node_setup_commands,
        make_service_commands,    make_gateway_commands,    make_membership_commands,
        make_roll_commands,       make_recovery_commands,   make_setting_commands,
        make_key_commands,        make_user_commands,       make_bucket_commands,
        make_inspection_commands, make_restore_commands,    make_cluster_commands,
        make_local_commands,      make_reference_commands}) {
    std::ranges::move(make_commands(), std::back_inserter(commands));
  }
  return commands;
}

std::vector<Parameter> list_parameters(const Command& command) {
  std::vector<Parameter> parameters = command.parameters;
  if (command.has_config_file) {
    parameters.insert(
        parameters.begin(),
        {"config", ValueType::kPath, "TOML file whose keys are the other flags, with '_' for '-'"});
    parameters.push_back(
        {"check-config", ValueType::kFlag, "Only check the keys and values, and print them"});
  }
  return parameters;
}

std::string get_example(const Command& command) {
  return fmt::format("dodeca {}{}{}", command.path, command.example.empty() ? "" : " ",
                     command.example);
}

}  // namespace dodeca
