#include "common/serialization.h"
#include "map/map_changes.h"
#include "monitor/state/command_handlers.h"
#include "monitor/state/version1_settings.h"

namespace dodeca {
namespace {

// Every process holds the whole map in memory.
constexpr std::size_t kMaxKeyCount = 10'000;
constexpr std::size_t kMaxTextSize = 255;
constexpr std::size_t kMaxBucketsPerKey = 100;
constexpr std::size_t kMaxRulesSize = 16 << 10;
constexpr std::size_t kMaxTotalRulesSize = 2 << 20;
// A disk that misses more deletions keeps the open uploads of the oldest ones, which nothing reads.
constexpr std::size_t kMaxDeletedBucketCount = 4096;

Status check_size(std::string_view parameter, std::size_t size, std::size_t min_size) {
  if (size >= min_size && size <= kMaxTextSize) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} has size={}, which must be in [{}, {}]",
                    parameter, size, min_size, kMaxTextSize);
}

Status check_bucket_exists(const ClusterMap& map, const std::string& name, BucketId id) {
  const auto entry = map.buckets.find(name);
  if (entry != map.buckets.end() && entry->second.id == id) return {};
  return make_error(ErrorCode::kNotFound, "bucket={} does not exist", name);
}

template <class Rules>
Status replace_rules(ClusterMap& map, const std::string& bucket_name, std::string_view kind,
                     Rules Bucket::* member, const Rules& new_rules) {
  const auto get_size = [](const Rules& rules) {
    return rules.empty() ? 0 : serialize(rules).size();
  };
  const std::size_t size = get_size(new_rules);
  std::size_t total_size = size;
  for (const auto& [name, bucket] : map.buckets) {
    if (name != bucket_name) total_size += get_size(bucket.*member);
  }
  if (size > kMaxRulesSize || total_size > kMaxTotalRulesSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the {} rules have size={}, which must be at most {}, and those of all "
                      "buckets size={}, which must be at most {}",
                      kind, size, kMaxRulesSize, total_size, kMaxTotalRulesSize);
  }
  map.buckets.at(bucket_name).*member = new_rules;
  return {};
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
  context.map.buckets[command.name] = {command.id, context.time};
  if (command.has_object_lock) {
    context.map.header.versioned_buckets[command.id] = {VersioningState::kEnabled,
                                                        context.map.epoch, true};
  }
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
    map.buckets.erase(bucket);
    map.header.versioned_buckets.erase(id);
    record_deleted_bucket(map, id);
  }
  return {};
}

Status execute_command(CommandContext context, const command::SetBucketCors& command) {
  DODECA_RETURN_IF_ERROR(check_bucket_exists(context.map, command.name, command.id));
  return replace_rules(context.map, command.name, "CORS", &Bucket::cors_rules, command.rules);
}

Status execute_command(CommandContext context, const command::ConfigureVersioning& command) {
  ClusterMap& map = context.map;
  const ConfigureVersioningRequest& request = command.request;
  DODECA_RETURN_IF_ERROR(check_bucket_exists(map, request.name, request.bucket_id));
  const BucketVersioning previous = map.header.get_versioning(request.bucket_id);
  BucketVersioning versioning = previous;
  if (request.is_enabled) {
    versioning.state =
        *request.is_enabled ? VersioningState::kEnabled : VersioningState::kSuspended;
  }
  if (request.default_retention) {
    versioning.has_object_lock = true;
    versioning.default_retention = *request.default_retention;
  }
  if (versioning.has_object_lock && versioning.state != VersioningState::kEnabled) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "object lock requires that the versioning of bucket={} is and stays enabled",
                      request.name);
  }
  if (request.lifecycle_rules) {
    DODECA_RETURN_IF_ERROR(replace_rules(map, request.name, "lifecycle", &Bucket::lifecycle_rules,
                                         *request.lifecycle_rules));
  }
  if (versioning == previous) return {};
  versioning.epoch = map.epoch;
  map.header.versioned_buckets[request.bucket_id] = versioning;
  advance_witness_epoch(map);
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
