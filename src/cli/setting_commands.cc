#include "command/admin_client.h"
#include "report/admin_reports.h"

namespace dodeca {
namespace {

Json convert_setting(const SettingStatus& setting) {
  return {{"name", setting.name},
          {"value", setting.value},
          {"default", setting.default_value},
          {"description", setting.description}};
}

// For one setting, the JSON also has its fields at the top level.
Report make_settings_report(const SettingsResponse& response) {
  Report report;
  if (response.settings.size() == 1) report.json = convert_setting(response.settings.front());
  report.json["epoch"] = response.epoch;
  report.json["settings"] = convert_list_to_json(response.settings, convert_setting);
  return report;
}

Result<Report> run_get(AdminClient& client, const Arguments& arguments) {
  const auto response = client.call_leader(GetSettingsRequest{arguments.get_text("key")});
  DODECA_RETURN_IF_ERROR(response);
  Report report = make_settings_report(*response);
  TableRows rows;
  for (const SettingStatus& setting : response->settings) {
    if (arguments.is_specified("key")) {
      report.add_text_line(setting.value);
    } else {
      rows.push_back({setting.name, setting.value, setting.default_value, setting.description});
    }
  }
  report.add_table({"KEY", "VALUE", "DEFAULT", "DESCRIPTION"}, std::move(rows));
  return report;
}

Result<Report> run_set(AdminClient& client, const Arguments& arguments) {
  const auto response =
      client.call_leader(SetSettingRequest{arguments.get_text("key"), arguments.get_text("value")});
  DODECA_RETURN_IF_ERROR(response);
  Report report = make_settings_report(*response);
  for (const SettingStatus& setting : response->settings) {
    report.add_line("{} is {} (default {}).", setting.name, setting.value, setting.default_value);
  }
  return report;
}

}  // namespace

Commands make_setting_commands() {
  return {
      make_admin_command("config get", "Show one setting, or all", "down_out_timeout",
                         {make_positional_parameter("key", ValueType::kName, "The setting",
                                                    Occurrence::kOptional)},
                         run_get),
      make_admin_command("config set", "Change a setting", "down_out_timeout 1h",
                         {make_positional_parameter("key", ValueType::kName, "The setting"),
                          make_positional_parameter("value", ValueType::kText, "With its unit"),
                          make_reason_parameter()},
                         run_set),
  };
}

}  // namespace dodeca
