#pragma once

#include "node/background/rate_limiter.h"
#include "node/shard_table.h"
#include "protocol/reconciliation_protocol.h"

namespace dodeca {

// Serves the block reads of other nodes' repairs and copies.
class PieceSource {
 public:
  // Of a requester's call. The source starts no read that it expects to finish later.
  static constexpr Duration kRequestTimeout = 5s;

  PieceSource(RpcServer& server, Runtime& runtime, Store& store, ShardTable& table);

  // A rebuild reads from one source at most what it writes, so no source serves more than the
  // cluster's budget, whatever shares the destinations believe that they have.
  void set_rebuild_rate(std::uint64_t bytes_per_second) {
    rebuild_limiter_.set_rate(bytes_per_second);
  }

 private:
  Task<Result<GetPiecesResponse>> handle_request(GetPiecesRequest request);
  Task<Result<std::vector<UnlinkedBlob>>> handle_request(ListUnlinkedBlobsRequest request);
  Task<Result<std::vector<SupersededBlob>>> handle_request(ListSupersededBlobsRequest request);
  Task<Status> wait_for_rebuild_budget(std::uint64_t byte_count);

  Runtime& runtime_;
  Store& store_;
  ShardTable& table_;
  RateLimiter rebuild_limiter_{runtime_};
  TaskScope tasks_;
};

}  // namespace dodeca
