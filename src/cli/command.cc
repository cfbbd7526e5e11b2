#include "cli/command.h"

namespace dodeca {

Commands make_all_commands() {
  Commands commands;
  for (const auto make_commands :
       {make_status_commands, make_monitoring_commands, make_maintenance_commands,
        make_rebalance_commands, make_daemon_commands, make_membership_commands, make_roll_commands,
        make_recovery_commands, make_setting_commands, make_key_commands, make_inspection_commands,
        make_cluster_commands, make_local_commands}) {
    std::ranges::move(make_commands(), std::back_inserter(commands));
  }
  return commands;
}

}  // namespace dodeca
