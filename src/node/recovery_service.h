#pragma once

#include "client/recovery_protocol.h"
#include "node/map_journal.h"

namespace dodeca {

// Serves the requests of client/recovery_protocol.h.
class RecoveryService {
 public:
  RecoveryService(RpcServer& server, MapHistory& history, MapJournal& journal, std::string name,
                  DiskId disk_id);

 private:
  Task<Result<SurveyResponse>> handle_request(SurveyNodeRequest request);
  Task<Result<EmptyResponse>> handle_request(InstallMapRequest request);

  MapHistory& history_;
  MapJournal& journal_;
  std::string name_;
  DiskId disk_id_;
  TaskScope tasks_;
};

}  // namespace dodeca
