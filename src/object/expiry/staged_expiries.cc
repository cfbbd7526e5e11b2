#include "object/expiry/staged_expiries.h"

#include "cluster/owner_round.h"
#include "common/rare_path.h"
#include "object/consensus/commands/withdrawal.h"
#include "protocol/expiry_protocol.h"
#include "record/version_history.h"

namespace dodeca {
namespace {

constexpr int kConcurrentGroupCount = 64;

using StageMap = std::map<WriteId, WriteRecord>;

// 6 of the 8 owners have had each complete stage. If none still has it, every read sees its commit.
Task<Result<StageMap>> list_staged_expiries(ClusterConnection& connection, GroupId group,
                                            BucketId bucket) {
  StageMap stages;
  if (connection.get_map()->header.feature_version < kFeatureVersion5) co_return stages;
  Status status;
  do {
    const GroupRoute route = make_route(*connection.get_map(), group);
    const auto send = [&](HolderIndex slot) {
      return connection.get_rpc_client().prepare_call(
          route.holders[slot].address, ListStagedExpiriesRequest{route.make_header(slot), bucket},
          kReadRequestTimeout);
    };
    const auto handle = [&](HolderIndex /*slot*/, const StagedExpiriesResponse& response) {
      for (const WriteRecord& stage : response.stages) stages.emplace(stage.id, stage);
      return response.is_synced ? ReplyOutcome::kAccepted : ReplyOutcome::kRetry;
    };
    const TimePoint deadline = connection.get_runtime().get_time() + kRetryTimeout;
    status =
        co_await run_owner_round(connection, route, {.retry_deadline = deadline}, send, handle);
  } while (has_error_code(status, ErrorCode::kStaleEpoch));
  DODECA_CO_RETURN_IF_ERROR(status);
  co_return stages;
}

Task<Status> end_expiries(ReadContext& context, GroupId group, BucketId bucket,
                          std::function<bool(const ObjectKey&)> is_selected) {
  ClusterConnection& connection = context.connection;
  const Result<StageMap> stages = co_await list_staged_expiries(connection, group, bucket);
  DODECA_CO_RETURN_IF_ERROR(stages);
  for (const auto& [id, stage] : *stages) {
    if (!is_selected(stage.key)) continue;
    count_rare_path("staged expiry is finished or made void");
    DODECA_CO_RETURN_IF_ERROR(co_await connection.fetch_epoch(
        stage.begin_epoch, connection.get_runtime().get_time() + kRetryTimeout));
    // The instance of an upload's name orders its abort.
    ObjectKey key = stage.key.kind == KeyKind::kUpload ? make_head_key(stage.key) : stage.key;
    DODECA_CO_RETURN_IF_ERROR(
        co_await finish_or_void_write(context, std::move(key), {id, stage.begin_epoch}));
  }
  co_return Status{};
}

// All workers share `next_group` and `status`.
Task<> run_group_worker(ReadContext& context, BucketId bucket, std::uint32_t& next_group,
                        Status& status) {
  while (status && next_group < context.connection.get_map()->groups.size()) {
    Status result = co_await end_expiries(context, GroupId(next_group++), bucket,
                                          [](const ObjectKey&) { return true; });
    if (!result) status = std::move(result);
  }
}

}  // namespace

Task<Status> end_version_expiries(ReadContext& context, ObjectKey key) {
  const auto is_other_version = [&](const ObjectKey& other) {
    return other.kind == KeyKind::kVersion && other.name == key.name && other != key;
  };
  co_return co_await end_expiries(context, get_group_of_key(*context.connection.get_map(), key),
                                  key.bucket, is_other_version);
}

Task<Status> end_bucket_expiries(ClusterConnection& connection, BucketId bucket) {
  ReadContext context{connection};
  std::uint32_t next_group = 0;
  Status status;
  TaskScope workers;
  for (int count = 0; count < kConcurrentGroupCount; ++count)
    workers.spawn(run_group_worker(context, bucket, next_group, status));
  co_await workers.join_all();
  co_return status;
}

}  // namespace dodeca
