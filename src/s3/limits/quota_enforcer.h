#pragma once

#include <deque>

#include "protocol/usage_protocol.h"
#include "s3/backend.h"
#include "s3/request/s3_request.h"

namespace dodeca::s3 {

// Asks the leader for the usage of a bucket and of its owner.
using UsageSource =
    std::function<Task<Result<UsageReport>>(std::string bucket, TimePoint deadline)>;

// What one thread knows of the usage of the buckets that have a quota and get writes.
class QuotaEnforcer {
 public:
  // The references must outlive it.
  QuotaEnforcer(Runtime& runtime, Backend& backend, UsageSource fetch_report)
      : runtime_(runtime), backend_(backend), fetch_report_(std::move(fetch_report)) {}

 private:
  friend class QuotaReservation;

  // Of a bucket or a user.
  struct Ledger {
    // Without `usage`, the last reported one stays.
    void apply_report(const BucketUsage* usage, TimePoint request_time);
    // After a failed request for a report. The writes stay pending, in bounded memory.
    void merge_finished_writes();

    BucketUsage reported_usage;
    TimePoint report_time = TimePoint::min();
    // Of this thread's running writes and of `finished_writes`, which a report may lack.
    BucketUsage pending_growth;
    std::deque<std::pair<TimePoint, BucketUsage>> finished_writes;  // By end time.
    // Each write that waits for `pending_growth` to fall holds a copy.
    std::shared_ptr<int> waiter_token = std::make_shared<int>();
  };
  struct Quota {
    std::string name;   // "bucket=NAME" or "user=NAME"
    BucketUsage limit;  // A member is 0 for no limit.
    std::shared_ptr<Ledger> ledger;
  };
  struct Fetch {
    TimePoint request_time = TimePoint::min();  // Of the last finished one.
    bool is_running = false;
    Notifier finished;
  };

  std::vector<Quota> find_quotas(const std::string& bucket);
  Task<> wait_for_recent_usage(const std::string& bucket);
  Task<> fetch_usage(std::string bucket, std::shared_ptr<Fetch> fetch);

  Runtime& runtime_;
  Backend& backend_;
  UsageSource fetch_report_;
  std::map<std::string, std::shared_ptr<Ledger>> ledgers_;  // By Quota::name.
  std::map<std::string, std::shared_ptr<Fetch>> fetches_;   // By bucket.
  TaskScope tasks_;
};

// Admits the write of one request under the quotas of its bucket and of that bucket's owner. It
// refuses only a write that adds to a limited quantity. If the write fits the reported usage, but
// not together with the thread's recent writes, it waits for a report that includes those.
class QuotaReservation {
 public:
  // `enforcer` may be null. Both arguments must outlive the reservation.
  QuotaReservation(QuotaEnforcer* enforcer, const std::string& bucket)
      : enforcer_(enforcer), bucket_(bucket) {}
  QuotaReservation(const QuotaReservation&) = delete;
  ~QuotaReservation();

  // For the object or part `key`. A further call, with the final size, replaces the reservation.
  Task<S3Status> reserve_write(ObjectKey key, std::uint64_t size);
  // The usage already includes its parts.
  Task<S3Status> reserve_completion(ObjectKey key) {
    return reserve_growth(std::move(key), {1, 0});
  }
  // For a request that turns out to add nothing.
  void cancel();

 private:
  Task<S3Status> reserve_growth(ObjectKey key, BucketUsage growth);
  // Returns the first quota that `growth` would exceed, or null.
  const QuotaEnforcer::Quota* find_exceeded_quota(const BucketUsage& growth,
                                                  bool includes_pending) const;
  Task<Result<BucketUsage>> read_replaced_usage(ObjectKey key) const;

  QuotaEnforcer* enforcer_;
  const std::string& bucket_;
  std::vector<QuotaEnforcer::Quota> quotas_;
  BucketUsage growth_;  // It is pending in each of `quotas_`.
};

}  // namespace dodeca::s3
