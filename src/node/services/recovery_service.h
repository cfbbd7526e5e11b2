#pragma once

#include "node/map_archive.h"
#include "protocol/recovery_protocol.h"

namespace dodeca {

// Serves the requests of protocol/recovery_protocol.h.
class RecoveryService {
 public:
  RecoveryService(RpcServer& server, MapHistory& history, MapArchive& map_archive, std::string name,
                  DiskId disk_id);

 private:
  Task<Result<SurveyResponse>> handle_request(SurveyNodeRequest request);
  Task<Result<EmptyResponse>> handle_request(InstallMapRequest request);

  MapHistory& history_;
  MapArchive& map_archive_;
  std::string name_;
  DiskId disk_id_;
  TaskScope tasks_;
};

}  // namespace dodeca
