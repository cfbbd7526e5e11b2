#pragma once

#include "node/reconciliation/record_puller.h"
#include "node/repair/piece_repairer.h"
#include "node/services/service_context.h"

namespace dodeca {

// Stores the blocks and the records that gateways send: stages, commits, write-backs and notices.
class WriteService {
 public:
  WriteService(const ServiceContext& node, RecordPuller& puller, PieceRepairer& repairer);

 private:
  Task<Result<EmptyResponse>> handle_request(PutBlocksRequest request);
  // The server keeps the request until the handler ends, so the frequent handlers take a reference:
  // under load, every byte of a suspended frame is a cache miss.
  Task<Result<PutWriteResponse>> handle_request(PutWriteRequest&& request);
  // Sets has_pieces and repair_outcome of `response`.
  Task<> repair_for_writer(ShardId id, WriteRecord&& record, PutWriteResponse& response);

  const ServiceContext node_;
  RecordPuller& puller_;
  PieceRepairer& repairer_;
  TaskScope tasks_;
};

}  // namespace dodeca
