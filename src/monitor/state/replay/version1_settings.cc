#include "monitor/state/replay/version1_settings.h"

#include <algorithm>

#include "common/units.h"

namespace dodeca {
namespace {

template <int kMinSeconds>
bool is_duration(std::string_view value) {
  const Result<Duration> duration = parse_duration(value);
  return duration && *duration >= std::chrono::seconds(kMinSeconds) && *duration <= 365 * 24h;
}

bool is_rate(std::string_view value) { return parse_rate(value).value_or(0) > 0; }
bool is_boolean(std::string_view value) { return value == "true" || value == "false"; }

struct SettingRule {
  std::string_view name;
  std::string_view default_value;
  bool (*is_valid)(std::string_view value);
};

constexpr SettingRule kRules[] = {
    {"abandoned_upload_timeout", "7d", is_duration<1>},
    {"accept_unverified_indexes", "false", is_boolean},
    {"barrier_timeout", "15s", is_duration<1>},
    {"client_latency_target", "100ms", is_duration<0>},
    {"down_out_timeout", "30m", is_duration<1>},
    {"heartbeat_timeout", "3s", is_duration<1>},
    {"lease_grace_period", "15m", is_duration<0>},
    {"max_lease_duration", "7d", is_duration<1>},
    {"max_write_duration", "6h", is_duration<2>},
    {"rack_down_out_timeout", "6h", is_duration<1>},
    {"rebuild_bytes_per_second", "1GiB/s", is_rate},
    {"scrub_bytes_per_second", "32MiB/s", is_rate},
    {"scrub_period", "30d", is_duration<1>},
    {"urgent_down_out_timeout", "5m", is_duration<1>},
};

}  // namespace

Result<bool> check_version1_setting(std::string_view name, std::string_view value) {
  const SettingRule* rule = std::ranges::find(kRules, name, &SettingRule::name);
  if (rule != std::end(kRules) && rule->is_valid(value)) return value == rule->default_value;
  return make_error(ErrorCode::kFailedPrecondition,
                    "feature version 1 does not permit setting {}={}; run: dodeca cluster upgrade",
                    name, value);
}

}  // namespace dodeca
