#include "bucket/cors_section.h"
#include "common/serialization.h"
#include "map/deleted_buckets.h"
#include "monitor/state/command_handlers.h"
#include "monitor/state/replay/version1_settings.h"

namespace dodeca {
namespace {

// Every process holds the whole map in memory.
constexpr std::size_t kMaxKeyCount = 10'000;
constexpr std::size_t kMaxTextSize = 255;
constexpr std::size_t kMaxBucketsPerKey = 100;
constexpr std::size_t kMaxTotalCorsSize = 2 << 20;  // At kFeatureVersion3.

Status check_size(std::string_view parameter, std::size_t size, std::size_t min_size) {
  if (size >= min_size && size <= kMaxTextSize) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} has size={}, which must be in [{}, {}]",
                    parameter, size, min_size, kMaxTextSize);
}

std::size_t get_cors_size(const std::vector<CorsRule>& rules) {
  return rules.empty() ? 0 : serialize(rules).size();
}

void record_deleted_bucket(ClusterMap& map, BucketId bucket) {
  map.deleted_buckets[bucket] = map.epoch;
  if (map.deleted_buckets.size() <= kMaxDeletedBucketCount) return;
  map.deleted_buckets.erase(std::ranges::min_element(
      map.deleted_buckets, {}, [](const auto& entry) { return entry.second; }));
}

}  // namespace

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
  Bucket& bucket = context.map.buckets[command.name] = {command.id, context.time};
  if (context.map.identities.contains(make_user_identity(command.owner)))
    bucket.owner = command.owner;
  return {};
}

Status execute_command(CommandContext context, const command::DeleteBucket& command) {
  ClusterMap& map = context.map;
  const auto& [id, step, mark_epoch, origin] = command.request;
  const auto bucket =
      std::ranges::find(map.buckets, id, [](const auto& entry) { return entry.second.id; });
  if (bucket == map.buckets.end()) return {};
  std::map<BucketId, Epoch>& marks = map.header.deleting_buckets;
  if (step == BucketDeletionStep::kMark) {
    if (marks.emplace(id, map.epoch).second) map.header.fence_epoch = map.epoch;
    return {};
  }
  const auto mark = marks.find(id);
  if (mark == marks.end() || mark->second != mark_epoch) {
    return make_error(ErrorCode::kUnavailable, "bucket={} has lost the deletion mark of epoch={}",
                      bucket->first, mark_epoch);
  }
  marks.erase(mark);
  if (step == BucketDeletionStep::kDelete) {
    context.state.bucket_configurations.erase(get_configuration_id(bucket->second));
    map.buckets.erase(bucket);
    map.versioned_buckets.erase(id);
    record_deleted_bucket(map, id);
  }
  return {};
}

Status execute_command(CommandContext context, const command::SetBucketConfiguration& command) {
  const auto bucket = context.map.buckets.find(command.change.bucket_name);
  if (command.base_revision && bucket != context.map.buckets.end() &&
      bucket->second.configuration_revision != command.base_revision) {
    return make_error(ErrorCode::kAlreadyExists,
                      "another request has changed bucket={} since base_revision={}", bucket->first,
                      *command.base_revision);
  }
  return apply_section_change(command.change, context.map, context.state.bucket_configurations);
}

Status execute_command(CommandContext context, const command::SetBucketVersioning& command) {
  ClusterMap& map = context.map;
  const auto bucket = std::ranges::find(map.buckets, command.bucket,
                                        [](const auto& entry) { return entry.second.id; });
  if (bucket == map.buckets.end()) {
    return make_error(ErrorCode::kNotFound, "bucket_id={} does not exist",
                      to_integer(command.bucket));
  }
  const BucketVersioning* previous = map.find_versioning(command.bucket);
  BucketVersioning versioning = previous != nullptr ? *previous : BucketVersioning();
  versioning.is_enabled = command.is_enabled.value_or(versioning.is_enabled);
  versioning.has_object_lock |= command.object_lock.has_value();
  versioning.default_retention = command.object_lock.value_or(versioning.default_retention);
  if (versioning.has_object_lock && !versioning.is_enabled) {
    return make_error(ErrorCode::kConditionFailed,
                      "object lock requires that the versioning of bucket={} is and stays enabled",
                      bucket->first);
  }
  if (previous != nullptr && *previous == versioning) return {};
  map.versioned_buckets[command.bucket] = versioning;
  map.header.fence_epoch = map.epoch;
  return {};
}

Status execute_command(CommandContext context, const command::SetBucketCors& command) {
  // The upgrade has overtaken the request.
  if (context.map.header.feature_version >= kFeatureVersion4) {
    return execute_command(context, command::SetBucketConfiguration{
                                        make_cors_change(command.name, command.id, command.rules)});
  }
  const auto entry = context.map.buckets.find(command.name);
  if (entry == context.map.buckets.end() || entry->second.id != command.id) {
    return make_error(ErrorCode::kNotFound, "bucket={} does not exist", command.name);
  }
  const std::size_t size = get_cors_size(command.rules);
  std::size_t total_size = size;
  for (const auto& [name, bucket] : context.map.buckets) {
    if (name != command.name) total_size += get_cors_size(bucket.cors_rules);
  }
  if (size > CorsSection::kMaxSize || total_size > kMaxTotalCorsSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the CORS rules have size={}, which must be at most {}, and those of all "
                      "buckets size={}, which must be at most {}",
                      size, CorsSection::kMaxSize, total_size, kMaxTotalCorsSize);
  }
  entry->second.cors_rules = command.rules;
  return {};
}

Status execute_command(CommandContext context, const command::ChangeIdentity& command) {
  return apply_identity_change(command.change, context.time, context.map);
}

Status execute_command(CommandContext context, const command::CreateKey& command) {
  if (!command.user.empty() && !context.map.identities.contains(make_user_identity(command.user)))
    return make_error(ErrorCode::kNotFound, "user={} does not exist", command.user);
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
  context.map.access_keys[command.access_key] = {
      command.secret, command.description, context.time,          command.scope,
      command.user,   command.expiry_time, command.session_secret};
  return {};
}

Status execute_command(CommandContext context, const command::RevokeKey& command) {
  context.map.access_keys.erase(command.access_key);
  return {};
}

Status execute_command(CommandContext context, const command::SetSetting& command) {
  DODECA_RETURN_IF_ERROR(check_size("the setting value", command.value.size(), 0));
  const Result<bool> is_default = command.is_default
                                      ? *command.is_default
                                      : check_version1_setting(command.name, command.value);
  DODECA_RETURN_IF_ERROR(is_default);
  if (*is_default) {
    context.map.header.settings.erase(command.name);
  } else {
    context.map.header.settings[command.name] = command.value;
  }
  return {};
}

}  // namespace dodeca
