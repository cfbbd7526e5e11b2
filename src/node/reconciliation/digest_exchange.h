#pragma once

// Owners compare hashes through a collector: a node that all of them derive from the map and the
// round. A node then sends one request per round, where direct comparisons would wake every one of
// its peers. Whatever a round leaves open is compared directly, so no guarantee needs the
// collector.

#include <boost/container/small_vector.hpp>

#include "cluster/cluster_connection.h"
#include "protocol/reconciliation_protocol.h"

namespace dodeca {

// Round n of anti-entropy begins at n times this on the wall clock. A node whose clock is wrong
// misses the rounds, and compares directly.
inline constexpr Duration kRoundInterval = 2s;

// Returns how long a node waits before its request, and again after the response. Both steps visit
// every shard, and all nodes at once would stall the clients of a machine that they share.
Duration draw_exchange_delay(ClusterConnection& connection);

// Returns, for each of `digests`, what the owners of its group have sent in `round` under the same
// changed_epoch.
Task<Result<std::vector<DigestClasses>>> exchange_digests(ClusterConnection& connection,
                                                          NodeId self, ExchangeRound round,
                                                          std::vector<ShardDigest> digests);

// Serves ExchangeDigestsRequest.
class DigestCollector {
 public:
  DigestCollector(RpcServer& server, ClusterConnection& connection);

 private:
  struct Entry {
    Epoch changed_epoch = 0;
    DigestClass digests;
  };
  struct Round {
    TimePoint reply_time;
    std::set<NodeId> awaited_nodes;
    std::vector<boost::container::small_vector<Entry, 1>> entries_by_group;
    Notifier completed;
  };

  Task<Result<std::vector<DigestClasses>>> handle_request(ExchangeDigestsRequest request);
  Result<std::shared_ptr<Round>> open_round(ExchangeRound id);
  static Status add_digest(Round& round, const ShardDigest& digest);

  ClusterConnection& connection_;
  Runtime& runtime_;
  std::map<ExchangeRound, std::shared_ptr<Round>> rounds_;
  TaskScope tasks_;
};

}  // namespace dodeca
