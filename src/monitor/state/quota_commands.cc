#include "monitor/state/command_handlers.h"

namespace dodeca {

Status execute_command(CommandContext context, const command::SetBucketQuota& command) {
  const auto entry = context.map.buckets.find(command.name);
  if (entry == context.map.buckets.end()) {
    return make_error(ErrorCode::kNotFound, "bucket={} does not exist", command.name);
  }
  Bucket& bucket = entry->second;
  const BucketQuota quota{command.max_bytes.value_or(bucket.quota.max_bytes),
                          command.max_object_count.value_or(bucket.quota.max_object_count)};
  // An incomplete survey never reopens a bucket, so a higher limit must do that.
  bucket.is_full &= quota.max_bytes <= bucket.quota.max_bytes &&
                    quota.max_object_count <= bucket.quota.max_object_count;
  bucket.quota = quota;
  return {};
}

Status execute_command(CommandContext context, const command::SetBucketFullness& command) {
  const auto entry = context.map.buckets.find(command.name);
  if (entry != context.map.buckets.end() && entry->second.quota == command.quota) {
    entry->second.is_full = command.is_full;
  }
  return {};
}

}  // namespace dodeca
