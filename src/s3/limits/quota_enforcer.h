#pragma once

#include "cluster/cluster_connection.h"
#include "protocol/usage_protocol.h"
#include "s3/backend.h"
#include "s3/request/s3_request.h"

namespace dodeca::s3 {

// Refuses uploads beyond the quota of a bucket or of its owner, by the usage that the leader last
// reported. It asks only for buckets that have a quota and get uploads.
class QuotaEnforcer {
 public:
  // The references must outlive it.
  QuotaEnforcer(Backend& backend, ClusterConnection& connection)
      : backend_(backend), connection_(connection) {}

  bool has_quota(const std::string& bucket) const;
  // `size` is 0 if it is not known. While the leader reports no usage, the last one applies, or
  // none.
  Task<S3Status> admit_upload(const std::string& bucket, std::uint64_t size);

 private:
  struct Quotas;
  struct Entry {
    UsageReport report;
    TimePoint request_time = TimePoint::min();  // Of the last finished fetch.
    bool is_fetching = false;
    Notifier fetched;
  };

  Quotas find_quotas(const std::string& bucket) const;
  Task<> fetch_usage(std::string bucket, std::shared_ptr<Entry> entry);

  Backend& backend_;
  ClusterConnection& connection_;
  std::map<std::string, std::shared_ptr<Entry>> entries_;  // By bucket.
  TaskScope fetches_;
};

}  // namespace dodeca::s3
