#pragma once

#include "node/reconciliation/piece_repairer.h"
#include "node/reconciliation/record_puller.h"
#include "node/services/list_service.h"
#include "node/services/proposal_table.h"
#include "protocol/list_protocol.h"
#include "protocol/multipart_protocol.h"

namespace dodeca {

// Serves the requests of protocol/node_protocol.h and protocol/list_protocol.h.
class PieceService {
 public:
  PieceService(RpcServer& server, ClusterConnection& connection, Store& store, ShardTable& table,
               RecordPuller& puller, PieceRepairer& repairer);

 private:
  // Returns whether it has pulled from all other owners.
  Task<Result<bool>> pull_for_audit(const AuditRequest& request);
  // Sets has_pieces and repair_outcome of `response`.
  Task<> repair_for_writer(ShardId id, WriteRecord&& record, PutWriteResponse& response);

  // The server keeps the request until the handler ends, so the frequent handlers take a reference:
  // under load, every byte of a suspended frame is a cache miss.
  Task<Result<EmptyResponse>> handle_request(PutBlocksRequest request);
  Task<Result<PutWriteResponse>> handle_request(PutWriteRequest&& request);
  Task<Result<GetTagResponse>> handle_request(const GetTagRequest& request);
  Task<Result<ReadResponse>> handle_request(const ReadRequest& request);
  Task<Result<GetBlocksResponse>> handle_request(GetBlocksRequest request);
  Task<Result<LocateResponse>> handle_request(LocateRequest request);
  Task<Result<AuditResponse>> handle_request(AuditRequest request);
  Task<Result<ListPartsResponse>> handle_request(ListPartsRequest request);
  Task<Result<EmptyResponse>> handle_request(PingRequest request);
  Task<Result<ListResponse>> handle_request(ListRequest request);

  ClusterConnection& connection_;
  Store& store_;
  ShardTable& table_;
  RecordPuller& puller_;
  PieceRepairer& repairer_;
  Semaphore running_scans_{kMaxRunningScanCount};
  ProposalTable proposals_;
  TaskScope tasks_;
};

}  // namespace dodeca
