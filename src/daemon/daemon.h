#pragma once

// What the commands `monitor run`, `node run` and `gateway run` share.

#include "command/command.h"
#include "config/cluster_file.h"
#include "daemon/monitoring/monitoring_server.h"

namespace dodeca {

// Returns a command with a config file, and with the parameters of the following functions.
Command make_daemon_command(std::string path, std::string summary, std::string example,
                            std::vector<Parameter> parameters,
                            Result<Report> (*run)(const Arguments&));

// Applies the process-wide parameters, and loads the cluster file. Call it before starting a
// thread.
Result<ClusterFile> prepare_daemon(const Arguments& arguments);
Result<MonitoringOptions> make_monitoring_options(const Arguments& arguments,
                                                  const ClusterFile& cluster, std::string role,
                                                  std::string name);
// Whatever its cause, a daemon's failure has exit status 1.
Result<Report> report_exit(const std::string& label, const Status& status);

}  // namespace dodeca
