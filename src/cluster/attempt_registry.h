#pragma once

#include "cluster/cluster_connection.h"
#include "protocol/attempt_protocol.h"

namespace dodeca {

// The client of the monitors' AttemptService. Concurrent calls share a request.
class AttemptRegistry {
 public:
  explicit AttemptRegistry(ClusterConnection& connection) : connection_(connection) {}

  // Returns whether a later attempt is recorded. Waits only briefly for a majority of the voters,
  // so false is no proof.
  Task<bool> record_attempt(RequestAttempt attempt);

 private:
  struct Batch {
    RecordAttemptsRequest request;
    std::vector<std::uint64_t> highest_numbers;
    int reply_count = 0;
    Notifier replied;
    Notifier finished;
  };

  Task<> send_batches();
  Task<> send_batch(std::shared_ptr<Batch> batch);

  ClusterConnection& connection_;
  std::shared_ptr<Batch> next_batch_;
  TaskScope scope_;
};

}  // namespace dodeca
