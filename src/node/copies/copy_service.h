#pragma once

#include "common/metrics_writer.h"
#include "node/copies/copy_store.h"
#include "node/copies/copy_table.h"
#include "node/services/service_context.h"

namespace dodeca {

// Makes a node the home of read copies.
class CopyService {
 public:
  // Without a fast directory, it keeps the copies only in memory.
  CopyService(const ServiceContext& node, std::size_t memory_bytes, CopyStoreOptions store_options);

  void write_metrics(MetricsWriter& writer) const;

 private:
  // The server keeps the request until the handler ends.
  Task<Result<GetCopyResponse>> handle_request(const GetCopyRequest& request);
  Task<Result<PutCopyResponse>> handle_request(const PutCopyRequest& request);
  void pass_on_request(PutCopyRequest request);
  // Returns whether the key has missed recently.
  bool record_miss(std::uint64_t key_hash);
  Task<> follow_feeds();
  Task<> poll_monitor(MonitorInfo monitor);

  const ServiceContext node_;
  CopyTable table_;
  std::optional<CopyStore> store_;
  std::vector<KeyHash> missed_keys_;
  bool is_following_ = false;
  std::set<MonitorId> polled_monitors_;  // Those with a pending poll or a pause.
  std::map<MonitorId, TimePoint> response_times_;
  TaskScope tasks_;
};

}  // namespace dodeca
