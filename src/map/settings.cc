#include "map/settings.h"

#include "common/check.h"
#include "common/units.h"

namespace dodeca {
namespace {

// Keeps every sum of a time point and a few durations far from overflow.
constexpr Duration kMaxDuration = 365 * 24h;

template <Duration Settings::* kField, int kMinSeconds>
Status parse_duration_setting(std::string_view value, Settings& settings) {
  const Result<Duration> duration = parse_duration(value);
  DODECA_RETURN_IF_ERROR(duration);
  if (*duration < std::chrono::seconds(kMinSeconds) || *duration > kMaxDuration) {
    return make_error(ErrorCode::kInvalidArgument, "duration={} must be in [{}s, {}]", value,
                      kMinSeconds, format_duration(kMaxDuration));
  }
  settings.*kField = *duration;
  return {};
}

template <std::uint64_t Settings::* kField>
Status parse_rate_setting(std::string_view value, Settings& settings) {
  const Result<std::uint64_t> rate = parse_rate(value);
  DODECA_RETURN_IF_ERROR(rate);
  if (*rate == 0) return make_error(ErrorCode::kInvalidArgument, "rate={} must be positive", value);
  settings.*kField = *rate;
  return {};
}

template <bool Settings::* kField>
Status parse_boolean_setting(std::string_view value, Settings& settings) {
  if (value != "true" && value != "false") {
    return make_error(ErrorCode::kInvalidArgument, "value=\"{}\" must be true or false", value);
  }
  settings.*kField = value == "true";
  return {};
}

constexpr SettingDefinition kDefinitions[] = {
    {"abandoned_upload_timeout", "7d",
     "Time without a new part after which a multipart upload is aborted.",
     parse_duration_setting<&Settings::abandoned_upload_timeout, 1>},
    {"accept_unverified_indexes", "false",
     "Reopens groups in which no owner has an intact index. Deleted keys can reappear.",
     parse_boolean_setting<&Settings::accept_unverified_indexes>},
    {"barrier_timeout", "15s", "Time after which a pending lease is withdrawn.",
     parse_duration_setting<&Settings::barrier_timeout, 1>},
    {"client_latency_target", "100ms",
     "Latency of small requests (p99) above which rebalance and rebuild slow down.",
     parse_duration_setting<&Settings::client_latency_target, 0>},
    {"down_out_timeout", "30m", "Time for which a node is down before it is rebuilt elsewhere.",
     parse_duration_setting<&Settings::down_out_timeout, 1>},
    {"heartbeat_timeout", "3s", "Time without heartbeats after which a node is marked down.",
     parse_duration_setting<&Settings::heartbeat_timeout, 1>},
    {"lease_grace_period", "15m", "Time after the end of a lease in which its node is not rebuilt.",
     parse_duration_setting<&Settings::lease_grace_period, 0>},
    {"lifecycle_day_length", "1d",
     "Length of a day in lifecycle rules. Only for test clusters: a shorter one deletes data "
     "early.",
     parse_duration_setting<&Settings::lifecycle_day_length, 1>},
    {"max_lease_duration", "7d", "Longest duration of one lease request or extension.",
     parse_duration_setting<&Settings::max_lease_duration, 1>},
    {"max_write_duration", "6h",
     "Time that an upload may take. Garbage is collected after once to twice this time.",
     parse_duration_setting<&Settings::max_write_duration, 2>},
    {"rack_down_out_timeout", "6h", "Like down_out_timeout, if more than half of a rack is down.",
     parse_duration_setting<&Settings::rack_down_out_timeout, 1>},
    {"rebuild_bytes_per_second", "1GiB/s", "Cluster-wide rate of piece bytes written by rebuilds.",
     parse_rate_setting<&Settings::rebuild_bytes_per_second>},
    {"reencode_bytes_per_second", "8MiB/s",
     "Highest rate at which one node re-encodes large objects into long runs.",
     parse_rate_setting<&Settings::reencode_bytes_per_second>},
    {"reencode_delay", "1h", "Age at which a large object with short runs is re-encoded.",
     parse_duration_setting<&Settings::reencode_delay, 1>},
    {"scrub_bytes_per_second", "32MiB/s", "Highest rate at which one node's scrub reads.",
     parse_rate_setting<&Settings::scrub_bytes_per_second>},
    {"scrub_period", "30d", "Time in which each node reads and verifies all of its pieces.",
     parse_duration_setting<&Settings::scrub_period, 1>},
    {"urgent_down_out_timeout", "5m",
     "Like down_out_timeout, for the placement groups with 9 or fewer available pieces.",
     parse_duration_setting<&Settings::urgent_down_out_timeout, 1>},
};

}  // namespace

std::span<const SettingDefinition> get_setting_definitions() { return kDefinitions; }

Result<SettingDefinition> find_setting_definition(std::string_view name) {
  std::string names;
  for (const SettingDefinition& definition : kDefinitions) {
    if (definition.name == name) return definition;
    names += fmt::format("{}{}", names.empty() ? "" : ", ", definition.name);
  }
  return make_error(ErrorCode::kNotFound, "unknown setting name=\"{}\"; the settings are {}", name,
                    names);
}

Status validate_setting(std::string_view name, std::string_view value) {
  const Result<SettingDefinition> definition = find_setting_definition(name);
  DODECA_RETURN_IF_ERROR(definition);
  Settings settings;
  if (const Status status = definition->parse_value(value, settings); !status) {
    return make_error(ErrorCode::kInvalidArgument, "setting {}: {}", name, status.error().message);
  }
  return {};
}

std::string_view get_setting_value(const MapHeader& header, const SettingDefinition& definition) {
  const auto entry = header.settings.find(std::string(definition.name));
  return entry == header.settings.end() ? definition.default_value : entry->second;
}

Settings parse_settings(const MapHeader& header) {
  Settings settings;
  for (const SettingDefinition& definition : kDefinitions) {
    if (!definition.parse_value(get_setting_value(header, definition), settings)) {
      DODECA_CHECK(definition.parse_value(definition.default_value, settings));
    }
  }
  return settings;
}

}  // namespace dodeca
