#pragma once

#include "protocol/list_protocol.h"
#include "protocol/monitor_protocol.h"
#include "protocol/node_protocol.h"
#include "protocol/time_protocol.h"
#include "rpc/rpc.h"
#include "support/simulator.h"

namespace dodeca {

// A storage node in memory, which always has the latest map and never reconciles by itself.
class FakeNode {
 public:
  FakeNode(Simulator& simulator, const ClusterMap& map, NodeId id);

  // Starts a new process with the same data.
  void start_process();
  void kill_process() { process->crash(CrashMode::kKill); }

  const WriteRecord* find_highest_version(const ObjectKey& key) const;
  void merge_record(const WriteRecord& record);
  bool has_pieces(const WriteRecord& record) const;
  template <class Request>
  int count_requests() {
    return request_counts[Request::kMethod];
  }

  std::optional<SimulatedProcess> process;
  std::map<ObjectKey, std::map<WriteId, WriteRecord>> records;
  std::map<BlobId, std::map<RowIndex, Block>> blobs;

  bool is_synced = true;
  Duration delay{};                  // Of every request but a read of the clock.
  std::optional<Error> error;        // Returned for the same requests.
  std::optional<Error> write_error;  // Returned for every PutWriteRequest.
  // Each runs after the delay and before the fence.
  std::function<void(const PutWriteRequest&)> before_put_write;
  std::function<void(const GetBlocksRequest&)> before_get_blocks;

  std::map<MethodId, int> request_counts;
  std::uint64_t sent_block_count = 0;
  std::uint64_t scanned_key_count = 0;

 private:
  template <class... Requests>
  void register_handlers(RpcServer& server, TaskScope& scope);
  template <class Request>
  Task<Result<typename Request::Response>> serve_request(Request request);
  Status check_fence(const ShardHeader& header, bool is_fenced = true) const;
  void store_blocks(const BlobId& blob, const std::vector<Block>& blocks);
  std::vector<Block> read_blocks(const BlobId& blob, RowIndex first_row, RowIndex row_count);

  Result<MapUpdate> handle_request(const GetMapRequest& request);
  Result<EmptyResponse> handle_request(const PutBlocksRequest& request);
  Result<PutWriteResponse> handle_request(const PutWriteRequest& request);
  Result<GetTagResponse> handle_request(const GetTagRequest& request);
  Result<ReadResponse> handle_request(const ReadRequest& request);
  Result<GetBlocksResponse> handle_request(const GetBlocksRequest& request);
  Result<LocateResponse> handle_request(const LocateRequest& request);
  Result<AuditResponse> handle_request(const AuditRequest& request);
  Result<ListResponse> handle_request(const ListRequest& request);
  Result<GetWallTimeRequest::Response> handle_request(const GetWallTimeRequest& request);

  Simulator& simulator_;
  const ClusterMap& map_;
  NodeId id_;
};

}  // namespace dodeca
