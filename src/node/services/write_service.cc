#include "node/services/write_service.h"

#include "common/rare_path.h"
#include "node/services/multipart_service.h"
#include "node/services/request_validation.h"

namespace dodeca {
namespace {

Status validate_write_request(const ClusterMap& map, const PutWriteRequest& request) {
  const WriteRecord& record = request.record;
  DODECA_RETURN_IF_ERROR(validate_record(map, request.header.shard.group, record));
  const auto blob = std::ranges::find(record.blobs, record.id, &BlobReference::id);
  for (const Block& block : request.blocks) {
    if (blob == record.blobs.end() || !has_expected_size(*blob, block)) {
      return make_error(ErrorCode::kInvalidArgument, "the write has no block with row={} size={}",
                        block.row, block.data.size());
    }
  }
  return validate_blocks(record.id, request.header.shard.slot, request.blocks);
}

// Returns the state of the key if the store holds the complete write. It shows only what is
// durable.
std::optional<KeyState> confirm_write(Store& store, ShardId shard, const WriteRecord& record) {
  const auto write = store.find_write(shard, record.id);
  if (!write || !*write || !(*write)->has_pieces ||
      (*write)->record.get_state() < record.get_state()) {
    return std::nullopt;
  }
  Result<KeyState> state = store.find_key_state(shard, record.key);
  return state ? std::optional(std::move(*state)) : std::nullopt;
}

}  // namespace

WriteService::WriteService(const ServiceContext& node, RecordPuller& puller,
                           PieceRepairer& repairer)
    : node_(node), puller_(puller), repairer_(repairer) {
  node_.register_client_handlers<PutBlocksRequest, PutWriteRequest>(
      tasks_, [this]<class Request>(Request&& request) {
        return handle_request(std::forward<Request>(request));
      });
}

Task<Result<EmptyResponse>> WriteService::handle_request(PutBlocksRequest request) {
  const ShardId id = request.header.shard;
  const Result<ShardState*> admitted = co_await node_.table.admit_request(request.header);
  if (!admitted && !node_.table.is_owner(id)) co_return Failure(admitted.error());
  DODECA_CO_RETURN_IF_ERROR(
      check_write_horizon(*node_.connection.get_map(), id.group, request.begin_epoch));
  DODECA_CO_RETURN_IF_ERROR(validate_blocks(request.blob, id.slot, request.blocks));
  // A short block ends its blob, so no later blocks can share its sync.
  const bool may_continue =
      !request.blocks.empty() && request.blocks.back().data.size() == kMaxBlockSize;
  const WriteOptions options{.sync = may_continue ? SyncPolicy::kStreamed : SyncPolicy::kImmediate};
  DODECA_CO_RETURN_IF_ERROR(co_await node_.store.put_blocks(
      id, request.blob, std::move(request.blocks),
      {.write = options,
       .begin_epoch = request.begin_epoch,
       .purpose = request.is_superseded ? BlobPurpose::kDownload : BlobPurpose::kWrite,
       .placement_hash = request.placement_hash}));
  co_return EmptyResponse{};
}

Task<Result<PutWriteResponse>> WriteService::handle_request(PutWriteRequest&& request) {
  if (!node_.table.is_write_prepared(request.header, request.record))
    DODECA_CO_RETURN_IF_ERROR(co_await node_.table.prepare_write(request.header, request.record));
  const ShardId id = request.header.shard;
  std::optional<KeyState> confirmed_state;
  bool may_lack_stages = true;
  // Sampled first: a sync that completes meanwhile may not be reflected in highest_tag.
  const Result<bool> is_synced =
      co_await node_.run_fenced_lookup(request.header, [&](ShardState& shard) -> Result<bool> {
        node_.store.look_up_write_effects(id, request.record);
        if (request.is_repeated) confirmed_state = confirm_write(node_.store, id, request.record);
        may_lack_stages = node_.table.may_lack_stages(shard);
        return shard.is_synced();
      });
  DODECA_CO_RETURN_IF_ERROR(is_synced);
  DODECA_CO_RETURN_IF_ERROR(validate_write_request(*node_.connection.get_map(), request));
  DODECA_CO_RETURN_IF_ERROR(check_write_allowed(*node_.connection.get_map(), request));
  const TimePoint now = node_.connection.get_runtime().get_time();
  const KeyHistoryTable::EarlierWrites earlier_writes = node_.key_histories.add_stage(request, now);
  const std::optional<KeyHistoryTable::Commit> commit =
      KeyHistoryTable::prepare_commit(request, now);
  if (confirmed_state) {
    count_rare_path("owner confirms a repeated write without a sync");
    if (commit) node_.key_histories.add_commit(*commit, confirmed_state->highest_tag);
    const bool has_other_versions = true;  // At worst, this costs a needless "saved" notice.
    co_return PutWriteResponse{*is_synced,
                               true,
                               std::move(confirmed_state->highest_tag),
                               has_other_versions,
                               RepairOutcome::kNoProgress,
                               earlier_writes.proposal,
                               /*is_free_of_stages=*/false,
                               earlier_writes.has_predecessor};
  }
  if (commit) DODECA_CO_RETURN_IF_ERROR(node_.key_histories.admit_commit(*commit));
  puller_.observe_write(request.record);
  const bool is_notice = request.record.is_saved && !request.is_write_back;
  WriteOptions options{.sync = is_notice ? SyncPolicy::kDeferred : SyncPolicy::kImmediate};
  if (request.is_key_stored && request.blocks.empty())
    options = {.space_limit = SpaceLimit::kReplacement};
  const bool is_commit = request.record.version && !is_notice;
  // In the expression that suspends, the arguments would be part of the frame.
  Task<Result<PutWriteResult>> write =
      node_.store.put_write(id, request.should_repair ? request.record : std::move(request.record),
                            std::move(request.blocks), options);
  Result<PutWriteResult> result = co_await write;
  if (is_commit && has_error_code(result, ErrorCode::kNoSpace)) puller_.observe_refused_commit(id);
  DODECA_CO_RETURN_IF_ERROR(result);
  PutWriteResponse response{*is_synced, result->has_pieces || result->is_superseded,
                            std::move(result->highest_tag), result->has_other_versions};
  response.is_free_of_stages = !may_lack_stages && !result->has_staged_writes;
  response.concurrent_proposal = earlier_writes.proposal;
  response.has_earlier_write = earlier_writes.has_predecessor;
  if (commit) node_.key_histories.add_commit(*commit, response.highest_tag);
  if (!response.has_pieces && request.should_repair) {
    co_await repair_for_writer(id, std::move(request.record), response);
  }
  // A pull under a newer map may have run before this write became visible, and missed it.
  DODECA_CO_RETURN_IF_ERROR(node_.table.check_fence(request.header));
  co_return response;
}

Task<> WriteService::repair_for_writer(ShardId id, WriteRecord&& record,
                                       PutWriteResponse& response) {
  if (!has_linked_blobs(record)) {
    response.has_pieces =
        (co_await repairer_.repair_write_now(id, std::move(record))).value_or(false);
    co_return;
  }
  const std::optional<RepairOutcome> outcome = co_await repair_linked_blobs(
      node_.connection.get_runtime(), node_.store, repairer_, id, std::move(record));
  response.has_pieces = !outcome;
  response.repair_outcome = outcome.value_or(RepairOutcome::kNoProgress);
}

}  // namespace dodeca
