#include "bucket/section_cache.h"

namespace dodeca {

Result<SectionCache::AnyValue> SectionCache::find_value(
    const BucketConfigurations& configurations, const Key& key,
    Result<AnyValue> (*decode)(const Buffer& document)) {
  const auto& [id, section_name] = key;
  if (id.revision == 0) return nullptr;
  if (const auto entry = values_.find(key); entry != values_.end()) return entry->second;
  const auto configuration = configurations.find(id);
  // An unknown configuration is not an empty one, which could grant more.
  if (configuration == configurations.end()) {
    return make_error(ErrorCode::kUnavailable, "revision={} of bucket_id={} has not been received",
                      id.revision, to_integer(id.bucket));
  }
  const auto document = configuration->second.find(std::string(section_name));
  Result<AnyValue> value =
      document == configuration->second.end() ? AnyValue() : decode(document->second);
  DODECA_RETURN_IF_ERROR(value);
  if (values_.size() >= eviction_threshold_) {
    std::erase_if(values_,
                  [&](const auto& entry) { return !configurations.contains(entry.first.first); });
    eviction_threshold_ = 2 * values_.size();
  }
  values_[key] = *value;
  return value;
}

}  // namespace dodeca
