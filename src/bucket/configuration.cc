#include "bucket/configuration.h"

namespace dodeca {
namespace {

// `configuration` replaces the one with `id`.
Status check_size_limits(const BucketConfiguration& configuration, ConfigurationId id,
                         const BucketConfigurations& configurations) {
  const std::size_t size = get_configuration_size(configuration);
  std::size_t total_size = size;
  for (const auto& [other_id, other] : configurations) {
    if (other_id != id) total_size += get_configuration_size(other);
  }
  if (size <= kMaxConfigurationSize && total_size <= kMaxTotalConfigurationSize) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the settings of the bucket would have size={}, which must be at most {}, and "
                    "those of all buckets size={}, which must be at most {}",
                    size, kMaxConfigurationSize, total_size, kMaxTotalConfigurationSize);
}

}  // namespace

std::size_t get_configuration_size(const BucketConfiguration& configuration) {
  std::size_t size = 0;
  for (const auto& [name, document] : configuration) size += name.size() + document.size();
  return size;
}

Status apply_section_change(const SectionChange& change, ClusterMap& map,
                            BucketConfigurations& configurations) {
  const auto entry = map.buckets.find(change.bucket_name);
  if (entry == map.buckets.end() || entry->second.id != change.bucket_id) {
    return make_error(ErrorCode::kNotFound, "bucket={} does not exist", change.bucket_name);
  }
  Bucket& bucket = entry->second;
  const ConfigurationId previous_id = get_configuration_id(bucket);
  const BucketConfiguration previous =
      configurations.contains(previous_id) ? configurations.at(previous_id) : BucketConfiguration();
  BucketConfiguration configuration = previous;
  if (change.document) {
    configuration[change.section_name] = *change.document;
    DODECA_RETURN_IF_ERROR(check_size_limits(configuration, previous_id, configurations));
  } else {
    configuration.erase(change.section_name);
  }
  if (configuration == previous) return {};
  configurations.erase(previous_id);
  bucket.configuration_revision = configuration.empty() ? 0 : map.epoch;
  if (!configuration.empty())
    configurations[get_configuration_id(bucket)] = std::move(configuration);
  return {};
}

BucketConfigurations select_configurations_after(const BucketConfigurations& configurations,
                                                 Epoch known_epoch) {
  return {configurations.lower_bound({known_epoch + 1, BucketId{}}), configurations.end()};
}

void merge_configurations(const BucketConfigurations& received, const ClusterMap& map,
                          BucketConfigurations& configurations) {
  BucketConfigurations merged;
  for (const auto& [name, bucket] : map.buckets) {
    const ConfigurationId id = get_configuration_id(bucket);
    if (const auto entry = received.find(id); entry != received.end()) {
      // A slice would keep the whole receive buffer allocated.
      for (const auto& [section_name, document] : entry->second) {
        merged[id][section_name] = Buffer::copy_from(document.get_view());
      }
    } else {
      merged.insert(configurations.extract(id));
    }
  }
  configurations = std::move(merged);
}

}  // namespace dodeca
