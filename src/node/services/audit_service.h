#pragma once

#include "node/reconciliation/record_puller.h"
#include "node/repair/piece_repairer.h"
#include "node/services/service_context.h"

namespace dodeca {

// Verifies pieces for the operator: those of one object, or of a whole shard.
class AuditService {
 public:
  AuditService(const ServiceContext& node, RecordPuller& puller, PieceRepairer& repairer);

 private:
  Task<Result<LocateResponse>> handle_request(LocateRequest request);
  Task<Result<AuditResponse>> handle_request(AuditRequest request);
  // Returns whether it has pulled from all other owners.
  Task<Result<bool>> pull_for_audit(const AuditRequest& request);

  const ServiceContext node_;
  RecordPuller& puller_;
  PieceRepairer& repairer_;
  TaskScope tasks_;
};

}  // namespace dodeca
