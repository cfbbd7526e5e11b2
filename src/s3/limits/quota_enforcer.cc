#include "s3/limits/quota_enforcer.h"

#include "bucket/quota_section.h"
#include "record/version_history.h"

namespace dodeca::s3 {
namespace {

constexpr S3ErrorCode kQuotaExceeded{403, "QuotaExceeded"};
// A write waits for the leader instead of using an older usage.
constexpr Duration kMaxUsageAge = 3s;
constexpr Duration kFetchTimeout = 1500ms;
// The leader reuses a report for kUsageInterval, and has asked the nodes before that.
constexpr Duration kMaxReportLag = kUsageInterval + 500ms;
// A write that has ended is part of a report by then.
constexpr Duration kReportWaitTimeout = kMaxReportLag + 2 * kUsageInterval;
constexpr Duration kReportPollInterval = 100ms;

// Each member stops at 0.
BucketUsage subtract_usage(const BucketUsage& usage, const BucketUsage& other) {
  return {usage.object_count - std::min(usage.object_count, other.object_count),
          usage.size_bytes - std::min(usage.size_bytes, other.size_bytes)};
}

template <class Value>
std::shared_ptr<Value> get_entry(std::map<std::string, std::shared_ptr<Value>>& entries,
                                 const std::string& name) {
  if (entries.size() > 2 * kMaxBucketCount) entries.clear();
  std::shared_ptr<Value>& entry = entries[name];
  if (!entry) entry = std::make_shared<Value>();
  return entry;
}

}  // namespace

void QuotaEnforcer::Ledger::apply_report(const BucketUsage* usage, TimePoint request_time) {
  if (request_time < report_time) return;
  report_time = request_time;
  if (usage != nullptr) reported_usage = *usage;
  while (!finished_writes.empty() &&
         finished_writes.front().first + kMaxReportLag <= request_time) {
    pending_growth = subtract_usage(pending_growth, finished_writes.front().second);
    finished_writes.pop_front();
  }
}

void QuotaEnforcer::Ledger::merge_finished_writes() {
  for (; finished_writes.size() > 1; finished_writes.pop_front())
    finished_writes[1].second += finished_writes[0].second;
}

std::vector<QuotaEnforcer::Quota> QuotaEnforcer::find_quotas(const std::string& bucket) {
  std::vector<Quota> quotas;
  const auto add_quota = [&](std::string_view kind, std::string_view name, const Limits& limits) {
    const BucketUsage limit{get_limit(limits, kObjectLimit), get_limit(limits, kSizeLimit)};
    if (limit == BucketUsage()) return;
    const std::string quota_name = fmt::format("{}={}", kind, name);
    quotas.push_back({quota_name, limit, get_entry(ledgers_, quota_name)});
  };
  const MapPointer map = backend_.get_map();
  const auto entry = map->buckets.find(bucket);
  if (entry == map->buckets.end()) return quotas;
  if (const auto limits = backend_.find_section<QuotaSection>(bucket).value_or(nullptr))
    add_quota("bucket", bucket, *limits);
  const std::string& owner = entry->second.owner;
  if (owner.empty()) return quotas;
  const auto user = map->identities.find(make_user_identity(owner));
  if (user != map->identities.end()) add_quota("user", owner, user->second.limits);
  return quotas;
}

Task<> QuotaEnforcer::wait_for_recent_usage(const std::string& bucket) {
  const std::shared_ptr<Fetch> fetch = get_entry(fetches_, bucket);
  const TimePoint now = runtime_.get_time();
  if (fetch->request_time + kUsageInterval <= now && !std::exchange(fetch->is_running, true))
    tasks_.spawn(fetch_usage(bucket, fetch));
  if (fetch->request_time + kMaxUsageAge <= now && fetch->is_running)
    co_await fetch->finished.wait();
}

Task<> QuotaEnforcer::fetch_usage(std::string bucket, std::shared_ptr<Fetch> fetch) {
  const TimePoint start_time = runtime_.get_time();
  const Result<UsageReport> report = co_await fetch_report_(bucket, start_time + kFetchTimeout);
  if (report) {
    // Also without a quota, because one can be set before the next report.
    for (const auto& [name, usage] : report->buckets)
      get_entry(ledgers_, "bucket=" + name)->apply_report(&usage, start_time);
    for (const auto& [name, usage] : report->users)
      get_entry(ledgers_, "user=" + name)->apply_report(&usage, start_time);
  }
  for (const Quota& quota : find_quotas(bucket)) {
    if (report) {
      quota.ledger->apply_report(nullptr, start_time);
    } else {
      quota.ledger->merge_finished_writes();
    }
  }
  // After a failure, writes do not wait for the next attempt either.
  fetch->request_time = report ? start_time : runtime_.get_time();
  fetch->is_running = false;
  fetch->finished.notify_all();
}

QuotaReservation::~QuotaReservation() {
  if (growth_ == BucketUsage()) return;
  for (const QuotaEnforcer::Quota& quota : quotas_)
    quota.ledger->finished_writes.emplace_back(enforcer_->runtime_.get_time(), growth_);
}

// An empty object or part needs one free byte, so that a full bucket gets no further keys.
Task<S3Status> QuotaReservation::reserve_write(ObjectKey key, std::uint64_t size) {
  const BucketUsage growth{key.kind == KeyKind::kObject ? 1U : 0U,
                           std::max<std::uint64_t>(size, 1)};
  return reserve_growth(std::move(key), growth);
}

void QuotaReservation::cancel() {
  for (const QuotaEnforcer::Quota& quota : quotas_)
    quota.ledger->pending_growth = subtract_usage(quota.ledger->pending_growth, growth_);
  growth_ = {};
}

Task<S3Status> QuotaReservation::reserve_growth(ObjectKey key, BucketUsage growth) {
  if (enforcer_ == nullptr) co_return {};
  if (quotas_.empty()) quotas_ = enforcer_->find_quotas(bucket_);
  if (quotas_.empty()) co_return {};
  Runtime& runtime = enforcer_->runtime_;
  const TimePoint deadline = runtime.get_time() + kReportWaitTimeout;
  std::shared_ptr<int> waiter_token;
  const auto has_waiter = [](const QuotaEnforcer::Quota& quota) {
    return quota.ledger->waiter_token.use_count() > 1;
  };
  for (bool has_read_key = false;;) {
    co_await enforcer_->wait_for_recent_usage(bucket_);
    // A write that has its reservation waits for no later one.
    const bool is_reserved = subtract_usage(growth, growth_) == BucketUsage();
    const auto* exceeded_quota = find_exceeded_quota(growth, /*includes_pending=*/!is_reserved);
    // Beside a waiting write, an overwrite must reserve only what it adds.
    const bool needs_key =
        !has_read_key && !is_reserved && std::ranges::any_of(quotas_, has_waiter);
    if (exceeded_quota == nullptr && !needs_key) break;
    if (!std::exchange(has_read_key, true)) {
      const Result<BucketUsage> replaced_usage = co_await read_replaced_usage(key);
      DODECA_CO_RETURN_IF_ERROR(replaced_usage);
      growth = subtract_usage(growth, *replaced_usage);
      continue;
    }
    if (const auto* quota = find_exceeded_quota(growth, /*includes_pending=*/false)) {
      cancel();
      const BucketUsage& usage = quota->ledger->reported_usage;
      const bool is_count = growth.object_count > 0 && quota->limit.object_count > 0 &&
                            usage.object_count >= quota->limit.object_count;
      co_return make_s3_error(
          kQuotaExceeded,
          "{} has object_count={} and size_bytes={}, and the write would exceed {}={}", quota->name,
          usage.object_count, usage.size_bytes, is_count ? kObjectLimit : kSizeLimit,
          is_count ? quota->limit.object_count : quota->limit.size_bytes);
    }
    if (runtime.get_time() >= deadline) {
      cancel();
      co_return make_s3_error(
          kSlowDown,
          "writes that no usage report includes yet have reserved the free quota of bucket={}",
          bucket_);
    }
    waiter_token = exceeded_quota->ledger->waiter_token;
    co_await runtime.sleep_for(kReportPollInterval);
  }
  cancel();
  growth_ = growth;
  for (const QuotaEnforcer::Quota& quota : quotas_) quota.ledger->pending_growth += growth_;
  co_return {};
}

const QuotaEnforcer::Quota* QuotaReservation::find_exceeded_quota(const BucketUsage& growth,
                                                                  bool includes_pending) const {
  for (const QuotaEnforcer::Quota& quota : quotas_) {
    BucketUsage usage = quota.ledger->reported_usage;
    if (includes_pending) usage += subtract_usage(quota.ledger->pending_growth, growth_);
    const BucketUsage excess = subtract_usage(growth, subtract_usage(quota.limit, usage));
    if ((quota.limit.object_count > 0 && excess.object_count > 0) ||
        (quota.limit.size_bytes > 0 && excess.size_bytes > 0)) {
      return &quota;
    }
  }
  return nullptr;
}

Task<Result<BucketUsage>> QuotaReservation::read_replaced_usage(ObjectKey key) const {
  Backend& backend = enforcer_->backend_;
  const MapPointer map = backend.get_map();
  if (const BucketVersioning* versioning = map->find_versioning(key.bucket);
      versioning != nullptr && key.kind == KeyKind::kObject) {
    if (versioning->is_enabled) co_return BucketUsage();
    key = make_version_key(key, kNullVersionId);
  }
  const Result<WriteRecord> record = co_await backend.get_object_client().get_record(key);
  if (has_error_code(record, ErrorCode::kNotFound)) co_return BucketUsage();
  DODECA_CO_RETURN_IF_ERROR(record);
  if (is_deleted(*record->version)) co_return BucketUsage();
  co_return BucketUsage{1, std::max<std::uint64_t>(record->get_object_size(), 1)};
}

}  // namespace dodeca::s3
