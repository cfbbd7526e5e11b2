#pragma once

// The cluster-wide settings. MapHeader::settings holds the values that differ from the defaults.

#include <span>

#include "common/result.h"
#include "map/cluster_map.h"

namespace dodeca {

struct Settings {
  Duration heartbeat_timeout{};
  Duration down_out_timeout{};
  Duration urgent_down_out_timeout{};
  Duration rack_down_out_timeout{};
  Duration lease_grace_period{};
  Duration max_lease_duration{};
  Duration barrier_timeout{};
  Duration max_write_duration{};
  Duration abandoned_upload_timeout{};
  std::uint64_t rebuild_bytes_per_second = 0;
  Duration scrub_period{};
  std::uint64_t scrub_bytes_per_second = 0;
  Duration client_latency_target{};
  Duration lifecycle_day_length{};
  Duration reencode_delay{};
  std::uint64_t reencode_bytes_per_second = 0;
  // Reopens a group all of whose owners have rebuilt their indexes. Off, because deleted keys can
  // reappear; see journal/garbage-collection.md.
  bool accept_unverified_indexes = false;
};

struct SettingDefinition {
  std::string_view name;
  std::string_view default_value;
  std::string_view description;
  // Validates `value` and stores it in `settings`.
  Status (*parse_value)(std::string_view value, Settings& settings);
};

std::span<const SettingDefinition> get_setting_definitions();
// Returns kNotFound, with the valid names, for an unknown name.
Result<SettingDefinition> find_setting_definition(std::string_view name);
Status validate_setting(std::string_view name, std::string_view value);

std::string_view get_setting_value(const MapHeader& header, const SettingDefinition& definition);
Settings parse_settings(const MapHeader& header);

}  // namespace dodeca
