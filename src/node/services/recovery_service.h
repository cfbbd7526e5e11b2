#pragma once

#include "node/map_archive.h"
#include "node/shard_table.h"
#include "protocol/recovery_protocol.h"
#include "protocol/witness_protocol.h"

namespace dodeca {

// Serves the requests of protocol/recovery_protocol.h, and the seal check.
class RecoveryService {
 public:
  RecoveryService(RpcServer& server, Runtime& runtime, MapHistory& history, MapArchive& map_archive,
                  ShardTable& table, std::string name, DiskId disk_id);

 private:
  Task<Result<SurveyResponse>> handle_request(SurveyNodeRequest request);
  Task<Result<EmptyResponse>> handle_request(InstallMapRequest request);
  Task<Result<CheckSealResponse>> handle_request(CheckSealRequest request);

  Runtime& runtime_;
  MapHistory& history_;
  MapArchive& map_archive_;
  ShardTable& table_;
  std::string name_;
  DiskId disk_id_;
  TaskScope tasks_;
};

}  // namespace dodeca
