#pragma once

// The settings of the buckets, such as CORS rules and tags. The map holds only the revision of each
// bucket's configuration. Monitors and nodes store the documents without interpreting them.

#include <concepts>

#include "common/buffer.h"
#include "common/result.h"
#include "map/cluster_map.h"

namespace dodeca {

// Describes one setting: the serializable type `Value`, the name `kName` under which it is stored,
// in lowercase, and the limit `kMaxSize` of its serialized form.
template <class Section>
concept ConfigurationSection = requires {
  typename Section::Value;
  { Section::kName } -> std::convertible_to<std::string_view>;
  { Section::kMaxSize } -> std::convertible_to<std::size_t>;
};

// The serialized values of one bucket's sections, by section name.
using BucketConfiguration = std::map<std::string, Buffer>;

// Identifies one immutable state of a bucket's configuration.
struct ConfigurationId {
  Epoch revision = 0;  // Bucket::configuration_revision.
  BucketId bucket{};

  auto operator<=>(const ConfigurationId&) const = default;
};

// The configurations to which one map refers, by ascending revision.
using BucketConfigurations = std::map<ConfigurationId, BucketConfiguration>;

inline ConfigurationId get_configuration_id(const Bucket& bucket) {
  return {bucket.configuration_revision, bucket.id};
}

// A change of one section.
struct SectionChange {
  std::string bucket_name;
  BucketId bucket_id{};
  std::string section_name;
  std::optional<Buffer> document;  // Absent to delete the section.
};

// Every process holds all documents in memory.
inline constexpr std::size_t kMaxConfigurationSize = 256 << 10;
inline constexpr std::size_t kMaxTotalConfigurationSize = 8 << 20;

// Returns the size to which those limits apply.
std::size_t get_configuration_size(const BucketConfiguration& configuration);

// Gives the bucket the revision map.epoch, unless `change` has no effect. Returns kNotFound unless
// the bucket has that name and id, and kInvalidArgument above a size limit.
Status apply_section_change(const SectionChange& change, ClusterMap& map,
                            BucketConfigurations& configurations);

// Returns the configurations that a holder of those of `known_epoch` lacks.
BucketConfigurations select_configurations_after(const BucketConfigurations& configurations,
                                                 Epoch known_epoch);
// Adds copies of `received`, and removes the configurations to which `map` does not refer.
void merge_configurations(const BucketConfigurations& received, const ClusterMap& map,
                          BucketConfigurations& configurations);

}  // namespace dodeca
