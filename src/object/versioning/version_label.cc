#include "object/versioning/version_label.h"

namespace dodeca {
namespace {

WallTime add_retention_period(WallTime time, const DefaultRetention& retention) {
  using std::chrono::days, std::chrono::sys_days, std::chrono::year_month_day, std::chrono::years;
  if (!retention.is_in_years) return time + days(retention.period);
  const sys_days day = std::chrono::floor<days>(time);
  return time + (sys_days(year_month_day(day) + years(retention.period)) - day);
}

}  // namespace

VersionId derive_history_id(const Version* base, const WriteId& unique_id,
                            std::optional<VersionId> min_base_id) {
  std::optional<VersionId> id = std::max(find_history_id(base), min_base_id);
  if (!id) return {.write_id = unique_id};
  id->write_id = advance_id(id->write_id, (mix_bits(unique_id.random) >> 24) + 1);
  return *id;
}

void label_version(const ClusterMap& map, const ObjectKey& key, Version& version,
                   std::optional<VersionId> derived_id) {
  const BucketVersioning* versioning = map.find_versioning(key.bucket);
  if (versioning == nullptr || key.kind != KeyKind::kObject || !is_unversioned(version)) return;
  const VersionId history_id =
      version.kind == WriteKind::kUnconditional ? get_history_id(version) : derived_id.value();
  version.extension =
      VersionExtension{.history_id = history_id,
                       .is_null_version = !versioning->is_enabled,
                       .is_delete_marker = std::exchange(version.is_tombstone, false)};
  ObjectAttributes& attributes = version.attributes;
  const DefaultRetention& retention = versioning->default_retention;
  if (retention.mode == RetentionMode::kNone || version.extension->is_delete_marker ||
      attributes.lock->retention.mode != RetentionMode::kNone) {
    return;
  }
  attributes.lock.modify_value().retention = {
      retention.mode, add_retention_period(attributes.modification_time, retention)};
}

bool needs_head_refresh(const ClusterMap& map, const WriteRecord& record, const Tag& highest_tag) {
  if (map.find_versioning(record.key.bucket) == nullptr || !find_version_key(record)) return false;
  // A deletion from before the versioning can supersede a conditional write from after it.
  return highest_tag > record.version->tag ||
         (record.version->is_tombstone && record.version->kind != WriteKind::kGuard);
}

}  // namespace dodeca
