#include <boost/algorithm/string/case_conv.hpp>

#include "command/admin_client.h"
#include "config/cluster_file.h"
#include "report/admin_reports.h"
#include "report/status_report.h"

namespace dodeca {
namespace {

Json convert_event(const ClusterEvent& event) {
  return {{"epoch", event.epoch},
          {"time", format_timestamp(event.time)},
          {"code", event.code},
          {"actor", get_actor_name(event)},
          {"subjects", event.subjects},
          {"detail", event.detail},
          {"slot_count", event.slot_count},
          {"reason", event.origin.reason}};
}

Result<Report> run_events(AdminClient& client, const Arguments& arguments) {
  const auto response =
      client.call_leader(ListEventsRequest{arguments.get_count("limit"), arguments.get_text("name"),
                                           boost::to_upper_copy(arguments.get_text("code"))});
  DODECA_RETURN_IF_ERROR(response);
  Report report{.json = {{"epoch", response->epoch},
                         {"truncated", response->is_truncated},
                         {"events", convert_list_to_json(response->events, convert_event)}}};
  add_confirmation(report, !response->is_unconfirmed);
  TableRows rows;
  for (const ClusterEvent& event : response->events) {
    rows.push_back({format_timestamp(event.time), std::to_string(event.epoch), event.code,
                    get_actor_name(event), format_event_subjects(event), event.origin.reason});
  }
  if (rows.empty()) report.add_line("No event matches.");
  if (response->is_truncated) report.add_line("A higher --limit shows earlier events.");
  report.add_table({"TIME", "MAP", "EVENT", "WHO", "WHAT", "WHY"}, std::move(rows));
  return report;
}

Result<Report> run_viewer_token(AdminClient& /*client*/, const Arguments& arguments) {
  const Result<ClusterFile> cluster = load_admin_file(get_admin_file_path(arguments));
  DODECA_RETURN_IF_ERROR(cluster);
  Report report{.json = {{"viewer_token", cluster->viewer_tokens.front()}}};
  report.add_text_line(cluster->viewer_tokens.front());
  return report;
}

}  // namespace

Commands make_monitoring_commands() {
  return {
      make_admin_command(
          "events", "Show the history of map changes: who, what and why",
          "--name r03n07 --code LEASE",
          {{"limit", ValueType::kCount, "Show this many of the latest events",
            Occurrence::kOptional, "50"},
           {"name", ValueType::kText, "Only those of this node, monitor, bucket, key or setting"},
           {"code", ValueType::kName, "Only those whose code starts with this text"}},
          run_events),
      make_admin_command("viewer-token",
                         "Print the read-only password of the dashboard and the metrics",
                         "--config cluster/admin.toml", {}, run_viewer_token)};
}

}  // namespace dodeca
