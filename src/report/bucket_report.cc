#include "report/bucket_report.h"

#include "common/units.h"
#include "report/admin_reports.h"

namespace dodeca {
namespace {

Json convert_limit(std::uint64_t limit) {
  return limit == BucketQuota::kUnlimited ? Json() : Json(limit);
}

Json convert_bucket(const BucketStatus& bucket) {
  return {{"name", bucket.name},
          {"objects", bucket.usage.object_count},
          {"bytes", bucket.usage.get_total_bytes()},
          {"open_uploads", bucket.usage.upload_count},
          {"part_bytes", bucket.usage.part_bytes},
          {"max_objects", convert_limit(bucket.quota.max_object_count)},
          {"max_bytes", convert_limit(bucket.quota.max_bytes)},
          {"full", bucket.is_full}};
}

}  // namespace

std::string format_quota(const BucketQuota& quota) {
  std::vector<std::string> limits;
  if (quota.max_bytes != BucketQuota::kUnlimited) limits.push_back(format_size(quota.max_bytes));
  if (quota.max_object_count != BucketQuota::kUnlimited) {
    limits.push_back(format_count(quota.max_object_count, "object"));
  }
  return limits.empty() ? "none" : fmt::to_string(fmt::join(limits, ", "));
}

std::string describe_missing_usage(const BucketList& list) {
  if (list.missing_group_count == 0) return "";
  return fmt::format("The usage omits {}, whose owners are down or still migrate their indexes.",
                     format_count(list.missing_group_count, "placement group"));
}

Report make_bucket_report(const BucketList& list) {
  Report report{.json = {{"buckets", convert_list_to_json(list.buckets, convert_bucket)},
                         {"missing_groups", list.missing_group_count}}};
  TableRows rows;
  for (const auto& [name, usage, quota, is_full] : list.buckets) {
    rows.push_back({name, std::to_string(usage.object_count), format_size(usage.get_total_bytes()),
                    fmt::format("{} ({})", usage.upload_count, format_size(usage.part_bytes)),
                    format_quota(quota), is_full ? "full" : "writable"});
  }
  if (rows.empty()) report.add_line("There is no bucket.");
  if (list.missing_group_count > 0) report.add_text_line(describe_missing_usage(list));
  report.add_table({"BUCKET", "OBJECTS", "SIZE", "OPEN UPLOADS", "QUOTA", "STATE"},
                   std::move(rows));
  return report;
}

}  // namespace dodeca
