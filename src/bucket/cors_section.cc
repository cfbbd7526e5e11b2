#include "bucket/cors_section.h"

#include "common/serialization.h"

namespace dodeca {

SectionChange make_cors_change(std::string bucket_name, BucketId bucket_id,
                               const std::vector<CorsRule>& rules) {
  SectionChange change{std::move(bucket_name), bucket_id, std::string(CorsSection::kName)};
  if (!rules.empty()) change.document = Buffer(serialize(rules));
  return change;
}

Result<std::vector<CorsRule>> convert_to_version3_rules(const SectionChange& change) {
  if (change.section_name != CorsSection::kName) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the bucket setting {} needs feature_version=4; run `dodeca cluster upgrade`",
                      change.section_name);
  }
  if (!change.document) return {};
  return deserialize<std::vector<CorsRule>>(*change.document);
}

// The limits of version 3 are below those of apply_section_change.
void migrate_cors_rules(ClusterMap& map, BucketConfigurations& configurations) {
  for (auto& [name, bucket] : map.buckets) {
    if (bucket.cors_rules.empty()) continue;
    bucket.configuration_revision = map.epoch;
    configurations[get_configuration_id(bucket)][std::string(CorsSection::kName)] =
        Buffer(serialize(std::exchange(bucket.cors_rules, {})));
  }
}

}  // namespace dodeca
