#include "monitor/commands.h"

#include "common/serialization.h"
#include "map/settings.h"
#include "monitor/command_handlers.h"
#include "monitor/event_history.h"

namespace dodeca {
namespace {

// Every process holds the whole map in memory.
constexpr std::size_t kMaxBucketCount = 10'000;
constexpr std::size_t kMaxKeyCount = 10'000;
constexpr std::size_t kMaxTextSize = 255;
constexpr std::size_t kMaxBucketsPerKey = 100;
constexpr std::size_t kMaxCorsSize = 16 << 10;
constexpr std::size_t kMaxTotalCorsSize = 2 << 20;

Status check_size(std::string_view parameter, std::size_t size, std::size_t min_size) {
  if (size >= min_size && size <= kMaxTextSize) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} has size={}, which must be in [{}, {}]",
                    parameter, size, min_size, kMaxTextSize);
}

Status execute_command(CommandContext context, const command::CreateBucket& command) {
  DODECA_RETURN_IF_ERROR(check_size("the bucket name", command.name.size(), 1));
  // A delayed repetition must not reuse the id.
  if (context.map.deleted_buckets.contains(command.id)) return {};
  for (const auto& [name, bucket] : context.map.buckets) {
    if (name == command.name && bucket.id == command.id) return {};
    if (name == command.name || bucket.id == command.id) {
      return make_error(ErrorCode::kAlreadyExists, "bucket={} exists with id={}", name,
                        to_integer(bucket.id));
    }
  }
  if (context.map.buckets.size() >= kMaxBucketCount) {
    return make_error(ErrorCode::kFailedPrecondition, "the cluster has max_bucket_count={} buckets",
                      kMaxBucketCount);
  }
  context.map.buckets[command.name] = {command.id, context.time};
  return {};
}

std::size_t get_cors_size(const std::vector<CorsRule>& rules) {
  return rules.empty() ? 0 : serialize(rules).size();
}

Status execute_command(CommandContext context, const command::SetBucketCors& command) {
  const auto entry = context.map.buckets.find(command.name);
  if (entry == context.map.buckets.end() || entry->second.id != command.id) {
    return make_error(ErrorCode::kNotFound, "bucket={} does not exist", command.name);
  }
  const std::size_t size = get_cors_size(command.rules);
  std::size_t total_size = size;
  for (const auto& [name, bucket] : context.map.buckets) {
    if (name != command.name) total_size += get_cors_size(bucket.cors_rules);
  }
  if (size > kMaxCorsSize || total_size > kMaxTotalCorsSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the CORS rules have size={}, which must be at most {}, and those of all "
                      "buckets size={}, which must be at most {}",
                      size, kMaxCorsSize, total_size, kMaxTotalCorsSize);
  }
  entry->second.cors_rules = command.rules;
  return {};
}

Status execute_command(CommandContext context, const command::CreateKey& command) {
  if (command.scope.buckets.size() > kMaxBucketsPerKey) {
    return make_error(ErrorCode::kInvalidArgument, "bucket_count={} of a key exceeds max_count={}",
                      command.scope.buckets.size(), kMaxBucketsPerKey);
  }
  for (const std::string& name : command.scope.buckets) {
    DODECA_RETURN_IF_ERROR(check_size("the bucket name", name.size(), 1));
  }
  DODECA_RETURN_IF_ERROR(check_size("the key description", command.description.size(), 0));
  if (context.map.access_keys.contains(command.access_key)) return {};
  if (context.map.access_keys.size() >= kMaxKeyCount) {
    return make_error(ErrorCode::kFailedPrecondition, "the cluster has max_key_count={} keys",
                      kMaxKeyCount);
  }
  context.map.access_keys[command.access_key] = {command.secret, command.description, context.time,
                                                 command.scope};
  return {};
}

Status execute_command(CommandContext context, const command::RevokeKey& command) {
  context.map.access_keys.erase(command.access_key);
  return {};
}

Status execute_command(CommandContext context, const command::SetSetting& command) {
  DODECA_RETURN_IF_ERROR(check_size("the setting value", command.value.size(), 0));
  DODECA_RETURN_IF_ERROR(validate_setting(command.name, command.value));
  if (command.value == find_setting_definition(command.name)->default_value) {
    context.map.header.settings.erase(command.name);
  } else {
    context.map.header.settings[command.name] = command.value;
  }
  return {};
}

Status execute_command(CommandContext context, const command::AnnounceMonitorChange& command) {
  context.state.monitor_change = {context.time, command.origin};
  return {};
}

}  // namespace

BatchResult apply_batch(MonitorState& state, const CommandBatch& batch) {
  // Comparing with a copy costs under a millisecond, and no handler can forget to advance the
  // epoch.
  ++state.map.epoch;
  const ClusterMap unchanged_map = state.map;
  const std::uint64_t previous_throttle = state.throttle_bytes_per_second;
  const CommandContext context{state, state.map, batch.time};
  Status status;
  for (const Command& command : batch.commands) {
    status =
        std::visit([&](const auto& value) { return execute_command(context, value); }, command);
  }
  advance_placement(state);
  if (state.map == unchanged_map) --state.map.epoch;
  record_batch_events(unchanged_map, previous_throttle, batch, state);
  return {state.map.epoch, status ? std::nullopt : std::optional(status.error())};
}

}  // namespace dodeca
