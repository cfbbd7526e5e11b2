#include "s3/limits/quota_enforcer.h"

#include "bucket/quota_section.h"

namespace dodeca::s3 {
namespace {

constexpr S3ErrorCode kQuotaExceeded{403, "QuotaExceeded"};
// An upload waits for the leader instead of using an older usage.
constexpr Duration kMaxUsageAge = 3s;
constexpr Duration kFetchTimeout = 1500ms;

struct Quota {
  Quota() = default;
  explicit Quota(const Limits& limits)
      : max_size(get_limit(limits, kSizeLimit)), max_objects(get_limit(limits, kObjectLimit)) {}

  bool is_set() const { return max_size > 0 || max_objects > 0; }

  std::uint64_t max_size = 0;
  std::uint64_t max_objects = 0;
};

// `kind` is "bucket" or "user".
S3Status check_quota(const Quota& quota, std::string_view kind, const std::string& name,
                     const std::map<std::string, BucketUsage>& usages, std::uint64_t size) {
  const auto entry = usages.find(name);
  const BucketUsage usage = entry == usages.end() ? BucketUsage() : entry->second;
  if (quota.max_size > 0 &&
      (usage.size_bytes >= quota.max_size || size > quota.max_size - usage.size_bytes)) {
    return make_s3_error(kQuotaExceeded,
                         "{}={} has size_bytes={}, and the upload would exceed {}={}", kind, name,
                         usage.size_bytes, kSizeLimit, quota.max_size);
  }
  if (quota.max_objects > 0 && usage.object_count >= quota.max_objects) {
    return make_s3_error(kQuotaExceeded, "{}={} has reached {}={}", kind, name, kObjectLimit,
                         quota.max_objects);
  }
  return {};
}

}  // namespace

struct QuotaEnforcer::Quotas {
  Quota bucket;
  Quota user;
  std::string user_name;
};

QuotaEnforcer::Quotas QuotaEnforcer::find_quotas(const std::string& bucket) const {
  Quotas quotas;
  const MapPointer map = backend_.get_map();
  const auto entry = map->buckets.find(bucket);
  if (entry == map->buckets.end()) return quotas;
  if (const auto limits = backend_.find_section<QuotaSection>(bucket).value_or(nullptr))
    quotas.bucket = Quota(*limits);
  quotas.user_name = entry->second.owner;
  if (quotas.user_name.empty()) return quotas;
  const auto user = map->identities.find(make_user_identity(quotas.user_name));
  if (user != map->identities.end()) quotas.user = Quota(user->second.limits);
  return quotas;
}

bool QuotaEnforcer::has_quota(const std::string& bucket) const {
  const Quotas quotas = find_quotas(bucket);
  return quotas.bucket.is_set() || quotas.user.is_set();
}

Task<S3Status> QuotaEnforcer::admit_upload(const std::string& bucket, std::uint64_t size) {
  if (entries_.size() > kMaxBucketCount) entries_.clear();
  std::shared_ptr<Entry>& slot = entries_[bucket];
  if (!slot) slot = std::make_shared<Entry>();
  const std::shared_ptr<Entry> entry = slot;
  const TimePoint now = connection_.get_runtime().get_time();
  if (entry->request_time + kUsageInterval <= now && !std::exchange(entry->is_fetching, true))
    fetches_.spawn(fetch_usage(bucket, entry));
  if (entry->request_time + kMaxUsageAge <= now && entry->is_fetching)
    co_await entry->fetched.wait();
  const Quotas quotas = find_quotas(bucket);
  DODECA_CO_RETURN_IF_ERROR(
      check_quota(quotas.bucket, "bucket", bucket, entry->report.buckets, size));
  co_return check_quota(quotas.user, "user", quotas.user_name, entry->report.users, size);
}

Task<> QuotaEnforcer::fetch_usage(std::string bucket, std::shared_ptr<Entry> entry) {
  const TimePoint start_time = connection_.get_runtime().get_time();
  Result<UsageReport> report = co_await connection_.call_leader(
      GetBucketUsageRequest{std::move(bucket)}, start_time + kFetchTimeout);
  if (report) entry->report = std::move(*report);
  // After a failure, uploads do not wait for the next attempt either.
  entry->request_time = report ? start_time : connection_.get_runtime().get_time();
  entry->is_fetching = false;
  entry->fetched.notify_all();
}

}  // namespace dodeca::s3
