#pragma once

// The one section that feature version 3 has. It is stored in Bucket::cors_rules there.

#include "bucket/configuration.h"

namespace dodeca {

struct CorsSection {
  using Value = std::vector<CorsRule>;
  static constexpr std::string_view kName = "cors";
  static constexpr std::size_t kMaxSize = 16 << 10;
};

// Empty `rules` delete the section.
SectionChange make_cors_change(std::string bucket_name, BucketId bucket_id,
                               const std::vector<CorsRule>& rules);
// The inverse. Returns kFailedPrecondition for a change of any other section.
Result<std::vector<CorsRule>> convert_to_version3_rules(const SectionChange& change);
// Moves every Bucket::cors_rules into its section. It is a step of the upgrade to version 4.
void migrate_cors_rules(ClusterMap& map, BucketConfigurations& configurations);

}  // namespace dodeca
