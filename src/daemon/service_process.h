#pragma once

// Runs a monitor or a storage node on the calling thread, until SIGTERM, SIGINT or its failure.

#include "daemon/monitoring/monitoring_server.h"
#include "monitor/monitor.h"
#include "node/storage_node.h"

namespace dodeca {

Status run_monitor_process(const std::filesystem::path& data_directory,
                           const MonitorOptions& options, const MonitoringOptions& monitoring);
// A node whose index is corrupt starts again to rebuild it, at most once per hour.
// `fast_directory` is empty if the node has none.
Status run_node_process(const std::filesystem::path& data_directory,
                        const std::filesystem::path& fast_directory, NodeOptions options,
                        const MonitoringOptions& monitoring);

}  // namespace dodeca
