#pragma once

#include "bucket/cors_section.h"
#include "common/serialization.h"

namespace dodeca {

// Decodes each section of a bucket once per revision, with its decode_document if it has one.
class SectionCache {
 public:
  template <ConfigurationSection Section>
  using Pointer = std::shared_ptr<const typename Section::Value>;

  // Returns null if `map` has no such bucket, or the bucket no such section. `configurations` are
  // those of `map`.
  template <ConfigurationSection Section>
  Result<Pointer<Section>> find_section(const MapPointer& map,
                                        const BucketConfigurations& configurations,
                                        const std::string& bucket_name) {
    using Value = typename Section::Value;
    const auto entry = map->buckets.find(bucket_name);
    if (entry == map->buckets.end()) return nullptr;
    const Bucket& bucket = entry->second;
    if constexpr (std::same_as<Section, CorsSection>) {  // For feature version 3.
      if (!bucket.cors_rules.empty()) return Pointer<Section>(map, &bucket.cors_rules);
    }
    const auto decode = [](const Buffer& document) -> Result<AnyValue> {
      return decode_document<Section>(document).map(
          [](Value value) { return AnyValue(std::make_shared<Value>(std::move(value))); });
    };
    return find_value(configurations, {get_configuration_id(bucket), Section::kName}, decode)
        .map([](const AnyValue& value) { return std::static_pointer_cast<const Value>(value); });
  }

  std::size_t get_entry_count() const { return values_.size(); }

 private:
  using AnyValue = std::shared_ptr<const void>;
  using Key = std::pair<ConfigurationId, std::string_view>;

  template <ConfigurationSection Section>
  static Result<typename Section::Value> decode_document(const Buffer& document) {
    if constexpr (requires { Section::decode_document(document); }) {
      return Section::decode_document(document);
    } else {
      return deserialize<typename Section::Value>(document);
    }
  }

  Result<AnyValue> find_value(const BucketConfigurations& configurations, const Key& key,
                              Result<AnyValue> (*decode)(const Buffer& document));

  std::map<Key, AnyValue> values_;
  std::size_t eviction_threshold_ = 0;  // The entry count at which old revisions are removed.
};

}  // namespace dodeca
