#include "monitor/services/owner_share.h"

#include "bucket/quota_section.h"

namespace dodeca {
namespace {

Status check_bucket_share(const command::CreateBucket& creation, const ClusterMap& map) {
  if (creation.owner.empty() || map.buckets.contains(creation.name)) return {};
  const std::size_t owned_count = std::ranges::count_if(
      map.buckets, [&](const auto& entry) { return entry.second.owner == creation.owner; });
  if (owned_count + map.buckets.size() < kMaxBucketCount) return {};
  return make_error(
      ErrorCode::kFailedPrecondition,
      "user={} has bucket_count={}, and as many of max_bucket_count={} must stay free",
      creation.owner, owned_count, kMaxBucketCount);
}

// Only an operator sets a quota.
Status check_settings_share(const SectionChange& change, const MonitorState& state) {
  const auto target = state.map.buckets.find(change.bucket_name);
  if (!change.document || change.section_name == QuotaSection::kName ||
      target == state.map.buckets.end() || target->second.owner.empty()) {
    return {};
  }
  const std::string& owner = target->second.owner;
  std::size_t owned_size = 0;
  std::size_t total_size = 0;
  std::size_t growth = change.section_name.size() + change.document->size();
  for (const auto& [name, bucket] : state.map.buckets) {
    const auto entry = state.bucket_configurations.find(get_configuration_id(bucket));
    if (entry == state.bucket_configurations.end()) continue;
    const std::size_t size = get_configuration_size(entry->second);
    total_size += size;
    if (bucket.owner == owner) owned_size += size;
    const auto section = entry->second.find(change.section_name);
    if (name == change.bucket_name && section != entry->second.end())
      growth -= std::min(growth, section->first.size() + section->second.size());
  }
  if (growth == 0 || owned_size + total_size + 2 * growth <= kMaxTotalConfigurationSize) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the settings of the buckets of user={} would have size={}, and as much of "
                    "max_size={} for all buckets must stay free",
                    owner, owned_size + growth, kMaxTotalConfigurationSize);
}

}  // namespace

Status check_owner_share(const Command& command, const MonitorState& state) {
  if (const auto* creation = std::get_if<command::CreateBucket>(&command))
    return check_bucket_share(*creation, state.map);
  if (const auto* setting = std::get_if<command::SetBucketConfiguration>(&command))
    return check_settings_share(setting->change, state);
  return {};
}

}  // namespace dodeca
