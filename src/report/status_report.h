#pragma once

#include "protocol/admin_protocol.h"
#include "report/report.h"

namespace dodeca {

Report make_status_report(const ClusterStatus& status);

// The parts that the dashboard shares with the CLI.

std::string format_capacity(const ClusterStatus& status);
// Names the nodes that wait for a rebalance, or returns the empty string.
std::string format_empty_nodes(const ClusterStatus& status);
// Returns the state, and for a leased node also whether it is down or catching up.
std::string format_node_state(const NodeStatus& node);
// For a list that an operator needs even while too few nodes confirm the monitors.
void add_confirmation(Report& report, bool is_confirmed);
std::string format_next_action(const HealthCheck& check, WallTime now);
// Returns "4.2ms", or "-" for no latency.
std::string format_latency(std::optional<Duration> latency);
// Returns the empty string while background work has its configured rates.
std::string format_slowdown(const ClusterStatus& status);
std::string get_actor_name(const ClusterEvent& event);
std::string format_event_subjects(const ClusterEvent& event);

}  // namespace dodeca
