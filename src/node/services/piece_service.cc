#include "node/services/piece_service.h"

#include "common/rare_path.h"
#include "map/availability.h"
#include "node/background/lost_objects.h"
#include "node/reconciliation/piece_verification.h"
#include "node/services/date_correction.h"
#include "node/services/list_service.h"
#include "node/services/multipart_service.h"
#include "node/services/request_validation.h"
#include "rpc/handler_registration.h"
#include "runtime/disk.h"
#include "runtime/work_scheduler.h"

namespace dodeca {
namespace {

constexpr Duration kAuditArrivalTimeout = 3s;
// Leaves time for the disk's read and for the transfer of the request and the response.
constexpr Duration kMaxReadDelay = kReadRequestTimeout - 1s;

struct FirstRows : BlockRange {
  // The range is small and lies in other slots, so a read from this disk would probably be wasted.
  bool is_optional = false;
};

bool is_small_range_of_other_slots(const BlobReference& blob, ByteInterval interval, int slot) {
  // Only whole rows have blocks of kMaxBlockSize.
  if (interval.end - interval.begin > 2 * kMaxBlockSize ||
      interval.end > blob.size / kRowSize * kRowSize) {
    return false;
  }
  for (auto block = interval.begin / kMaxBlockSize; block * kMaxBlockSize < interval.end; ++block) {
    if (std::cmp_equal(block % kDataSlotCount, slot)) return false;
  }
  return true;
}

// Returns the rows that hold the start of `range`, within one blob of `record`.
std::optional<FirstRows> find_first_rows(const WriteRecord& record, const ReadRequest& request) {
  ByteInterval interval = resolve_range(request.range, record.get_object_size());
  if (interval.begin == interval.end || request.max_row_count == 0) return std::nullopt;
  for (const BlobReference& blob : record.blobs) {
    if (interval.begin < blob.size) {
      const RowIndex first_row = interval.begin / kRowSize;
      const RowIndex end_row = get_row_count(std::min(interval.end, blob.size));
      return FirstRows{
          {blob, first_row,
           std::min({end_row - first_row, request.max_row_count, kMaxBlocksPerMessage})},
          is_small_range_of_other_slots(blob, interval, request.header.shard.slot)};
    }
    interval = {interval.begin - blob.size, interval.end - blob.size};
  }
  return std::nullopt;
}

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

PieceService::PieceService(RpcServer& server, ClusterConnection& connection, Store& store,
                           ShardTable& table, RecordPuller& puller, PieceRepairer& repairer)
    : connection_(connection), store_(store), table_(table), puller_(puller), repairer_(repairer) {
  register_handlers<PutBlocksRequest, PutWriteRequest, GetTagRequest, ReadRequest, GetBlocksRequest,
                    LocateRequest, AuditRequest, PingRequest, ListRequest, ListPartsRequest>(
      server, tasks_, [this]<class Request>(Request&& request) {
        if constexpr (!std::is_same_v<Request, AuditRequest> &&
                      !std::is_same_v<Request, PingRequest>) {
          connection_.get_runtime().get_scheduler().record_client_request();
        }
        return handle_request(std::forward<Request>(request));
      });
}

Task<Result<bool>> PieceService::pull_for_audit(const AuditRequest& request) {
  const ShardId id = request.header.shard;
  SlotSet slots = request.allows_missing_sources ? get_up_slots(*connection_.get_map(), id.group)
                                                 : SlotSet::make_full();
  slots.erase(id.slot);
  const Status status = co_await puller_.pull_from_all(id, slots, {.ignores_refused_stages = true});
  if (!request.allows_missing_sources || has_error_code(status, ErrorCode::kStaleEpoch)) {
    DODECA_CO_RETURN_IF_ERROR(status);
  }
  co_return status&& slots.size() == kSlotCount - 1;
}

Task<Result<EmptyResponse>> PieceService::handle_request(PingRequest /*request*/) {
  co_return EmptyResponse{};
}

Task<Result<EmptyResponse>> PieceService::handle_request(PutBlocksRequest request) {
  const ShardId id = request.header.shard;
  const Result<ShardState*> admitted = co_await table_.admit_request(request.header);
  if (!admitted && !table_.is_owner(id)) co_return Failure(admitted.error());
  DODECA_CO_RETURN_IF_ERROR(
      check_write_horizon(*connection_.get_map(), id.group, request.begin_epoch));
  DODECA_CO_RETURN_IF_ERROR(validate_blocks(request.blob, id.slot, request.blocks));
  // A short block ends its blob, so no later blocks can share its sync.
  const bool may_continue =
      !request.blocks.empty() && request.blocks.back().data.size() == kMaxBlockSize;
  const WriteOptions options{.sync = may_continue ? SyncPolicy::kStreamed : SyncPolicy::kImmediate};
  const Epoch begin_epoch = request.is_superseded ? kSupersededBlobEpoch : request.begin_epoch;
  DODECA_CO_RETURN_IF_ERROR(co_await store_.put_blocks(id, request.blob, std::move(request.blocks),
                                                       {options, begin_epoch}));
  co_return EmptyResponse{};
}

Task<Result<PutWriteResponse>> PieceService::handle_request(PutWriteRequest&& request) {
  if (MapArchive& map_archive = table_.get_map_archive();
      !map_archive.covers_write(request.record)) {
    DODECA_CO_RETURN_IF_ERROR(co_await table_.admit_request(request.header));
    DODECA_CO_RETURN_IF_ERROR(co_await map_archive.cover_write(request.record));
  }
  const ShardId id = request.header.shard;
  DODECA_CO_RETURN_IF_ERROR(co_await table_.fetch_sender_epoch(request.header.changed_epoch));
  const auto derive_correction = [&] {
    return derive_date_correction(*connection_.get_map(), store_, id, request.record,
                                  proposals_.find_last_revision(request));
  };
  std::optional<WriteRecord> date_correction;
  std::optional<KeyState> confirmed_state = co_await store_.run_lookups([&] {
    date_correction = derive_correction();
    store_.look_up_write_effects(id, request.record);
    return request.is_repeated ? confirm_write(store_, id, request.record) : std::nullopt;
  });
  const Result<ShardState*> shard = table_.check_fence(request.header);
  DODECA_CO_RETURN_IF_ERROR(shard);
  DODECA_CO_RETURN_IF_ERROR(validate_write_request(*connection_.get_map(), request));
  DODECA_CO_RETURN_IF_ERROR(check_write_allowed(*connection_.get_map(), request));
  if (date_correction) {
    count_rare_path("owner corrects a date");
    DODECA_CO_RETURN_IF_ERROR(
        co_await store_.put_write(id, std::move(*date_correction), {}, WriteOptions{}));
    co_return co_await handle_request(std::move(request));
  }
  // Sampled first: a sync that completes meanwhile may not be reflected in highest_tag.
  const bool is_synced = (*shard)->is_synced();
  const ProposalTable::Update proposal_update = proposals_.begin_update(
      request, connection_.get_runtime().get_time(), connection_.get_map()->header.feature_version);
  if (confirmed_state) {
    count_rare_path("owner confirms a repeated write without a sync");
    const bool has_other_versions = true;  // At worst, this costs a needless "saved" notice.
    co_return PutWriteResponse{is_synced,
                               true,
                               std::move(confirmed_state->highest_tag),
                               has_other_versions,
                               RepairOutcome::kNoProgress,
                               proposal_update.concurrent_proposal};
  }
  puller_.observe_write(request.record);
  const bool is_notice = request.record.is_saved && !request.is_write_back;
  WriteOptions options{.sync = is_notice ? SyncPolicy::kDeferred : SyncPolicy::kImmediate};
  if (request.is_key_stored && request.blocks.empty())
    options = {.space_limit = SpaceLimit::kReplacement};
  const bool is_revision = request.record.version && !request.record.version->tag.revisions.empty();
  // In the expression that suspends, the arguments would be part of the frame.
  Task<Result<PutWriteResult>> write = store_.put_write(
      id, request.should_repair || is_revision ? request.record : std::move(request.record),
      std::move(request.blocks), options);
  Result<PutWriteResult> result = co_await write;
  DODECA_CO_RETURN_IF_ERROR(result);
  PutWriteResponse response{is_synced, result->has_pieces || result->is_superseded,
                            std::move(result->highest_tag), result->has_other_versions};
  response.concurrent_proposal = proposal_update.concurrent_proposal;
  proposals_.finish_update(proposal_update);
  // A delayed commit may have been queued directly before this one.
  if (is_revision && response.highest_tag > request.record.version->tag &&
      co_await store_.run_lookups(derive_correction)) {
    request.blocks.clear();
    co_return co_await handle_request(std::move(request));
  }
  if (!response.has_pieces && request.should_repair) {
    co_await repair_for_writer(id, std::move(request.record), response);
  }
  // A pull under a newer map may have run before this write became visible, and missed it.
  DODECA_CO_RETURN_IF_ERROR(table_.check_fence(request.header));
  co_return response;
}

Task<> PieceService::repair_for_writer(ShardId id, WriteRecord&& record,
                                       PutWriteResponse& response) {
  if (!has_linked_blobs(record)) {
    response.has_pieces =
        (co_await repairer_.repair_write_now(id, std::move(record))).value_or(false);
    co_return;
  }
  const std::optional<RepairOutcome> outcome = co_await repair_linked_blobs(
      connection_.get_runtime(), store_, repairer_, id, std::move(record));
  response.has_pieces = !outcome;
  response.repair_outcome = outcome.value_or(RepairOutcome::kNoProgress);
}

Task<Result<GetTagResponse>> PieceService::handle_request(const GetTagRequest& request) {
  Runtime& runtime = connection_.get_runtime();
  const TimePoint deadline = runtime.get_time() + kMaxReadDelay;
  DODECA_CO_RETURN_IF_ERROR(co_await table_.fetch_sender_epoch(request.header.changed_epoch));
  Result<KeyState> state = co_await store_.run_lookups_before(
      runtime, deadline, [&] { return store_.find_key_state(request.header.shard, request.key); });
  const Result<ShardState*> shard = table_.check_fence(request.header);
  DODECA_CO_RETURN_IF_ERROR(shard);
  DODECA_CO_RETURN_IF_ERROR(state);
  co_return GetTagResponse{(*shard)->is_synced(), std::move(state->highest_tag),
                           state->has_staged_writes || table_.may_lack_stages(**shard)};
}

Task<Result<ReadResponse>> PieceService::handle_request(const ReadRequest& request) {
  Runtime& runtime = connection_.get_runtime();
  const TimePoint deadline = runtime.get_time() + kMaxReadDelay;
  DODECA_CO_RETURN_IF_ERROR(co_await table_.fetch_sender_epoch(request.header.changed_epoch));
  auto write = co_await store_.run_lookups_before(runtime, deadline, [&] {
    return store_.find_highest_version(request.header.shard, request.key);
  });
  const Result<ShardState*> shard = table_.check_fence(request.header);
  DODECA_CO_RETURN_IF_ERROR(shard);
  DODECA_CO_RETURN_IF_ERROR(write);
  ReadResponse response{.is_synced = (*shard)->is_synced()};
  if (!*write) co_return response;
  response.has_pieces = (*write)->has_pieces;
  response.record = std::move((*write)->record);
  const std::optional<FirstRows> rows = find_first_rows(*response.record, request);
  if (rows && request.accepts_stored_runs && get_piece_size(rows->blob.size) >= kMinMappedSize) {
    response.stored_runs = store_.map_cached_blocks(request.header.shard, rows->blob.id,
                                                    rows->first_row, rows->row_count);
  }
  if (rows && !rows->is_optional && response.stored_runs.empty()) {
    auto blocks = co_await store_.read_blocks(request.header.shard, rows->blob.id, rows->first_row,
                                              rows->row_count, deadline);
    if (has_error_code(blocks, ErrorCode::kOverloaded)) co_return Failure(blocks.error());
    if (blocks) response.blocks = std::move(*blocks);
    if (response.blocks.size() < rows->row_count) response.has_pieces = false;
  }
  response.omits_blob_list = response.record->blobs.size() > request.max_blob_count;
  if (response.omits_blob_list) response.record->blobs.clear();
  co_return response;
}

Task<Result<GetBlocksResponse>> PieceService::handle_request(GetBlocksRequest request) {
  const TimePoint deadline = connection_.get_runtime().get_time() + kMaxReadDelay;
  if (request.row_count > kMaxBlocksPerMessage) {
    co_return make_error(ErrorCode::kInvalidArgument, "row_count={} exceeds {}", request.row_count,
                         kMaxBlocksPerMessage);
  }
  DODECA_CO_RETURN_IF_ERROR(co_await table_.fetch_sender_epoch(request.header.changed_epoch));
  DODECA_CO_RETURN_IF_ERROR(table_.check_holder(request.header, /*is_fenced=*/false));
  if (request.accepts_stored_runs) {
    std::vector<StoredRun> runs = store_.map_cached_blocks(request.header.shard, request.blob,
                                                           request.first_row, request.row_count);
    if (!runs.empty()) co_return GetBlocksResponse{.stored_runs = std::move(runs)};
  }
  auto blocks = co_await store_.read_blocks(request.header.shard, request.blob, request.first_row,
                                            request.row_count, deadline);
  DODECA_CO_RETURN_IF_ERROR(blocks);
  co_return GetBlocksResponse{std::move(*blocks)};
}

Task<Result<LocateResponse>> PieceService::handle_request(LocateRequest request) {
  DODECA_CO_RETURN_IF_ERROR(co_await table_.fetch_sender_epoch(request.header.changed_epoch));
  auto write = co_await store_.fetch_highest_version(request.header.shard, request.key);
  const Result<ShardState*> shard = table_.check_fence(request.header);
  DODECA_CO_RETURN_IF_ERROR(shard);
  DODECA_CO_RETURN_IF_ERROR(write);
  LocateResponse response{.is_synced = (*shard)->is_synced()};
  if (!*write) co_return response;
  response.record = std::move((*write)->record);
  const Result<bool> is_intact =
      co_await verify_pieces(store_, request.header.shard, *response.record);
  DODECA_CO_RETURN_IF_ERROR(is_intact);
  response.has_verified_pieces = *is_intact;
  co_return response;
}

Task<Result<AuditResponse>> PieceService::handle_request(AuditRequest request) {
  const ShardId id = request.header.shard;
  const Result<ShardState*> shard = co_await table_.admit_request(request.header);
  DODECA_CO_RETURN_IF_ERROR(shard);
  if (!(*shard)->is_synced()) {
    co_return make_error(ErrorCode::kUnavailable, "group={} slot={} is syncing",
                         to_integer(id.group), id.slot);
  }
  const Epoch ownership_epoch = (*shard)->ownership_epoch;
  Result<bool> has_all_sources = true;
  if (!request.cursor) has_all_sources = co_await pull_for_audit(request);
  DODECA_CO_RETURN_IF_ERROR(has_all_sources);
  Result<AuditResponse> response = co_await verify_shard_page(
      connection_.get_runtime(), store_, id, request.cursor.value_or(WriteId{}),
      kAuditArrivalTimeout, request.lists_objects);
  if (response) {
    response->has_missing_sources = !*has_all_sources;
    response->lost_keys =
        co_await select_lost_keys(table_, store_, repairer_, id, response->damaged_keys);
  }
  // A page can take minutes, and only the loss of the shard or of its records voids it.
  const ShardState* state = table_.find_state(id.group);
  if (state == nullptr || state->id != id || state->ownership_epoch != ownership_epoch ||
      !state->is_synced())
    DODECA_CO_RETURN_IF_ERROR(table_.check_fence(request.header));
  co_return response;
}

Task<Result<ListPartsResponse>> PieceService::handle_request(ListPartsRequest request) {
  DODECA_CO_RETURN_IF_ERROR(co_await table_.fetch_sender_epoch(request.header.changed_epoch));
  auto parts = co_await store_.run_lookups([&] { return list_local_parts(store_, request); });
  const Result<ShardState*> shard = table_.check_fence(request.header);
  DODECA_CO_RETURN_IF_ERROR(shard);
  DODECA_CO_RETURN_IF_ERROR(parts);
  co_return ListPartsResponse{(*shard)->is_synced(), std::move(*parts)};
}

Task<Result<ListResponse>> PieceService::handle_request(ListRequest request) {
  DODECA_CO_RETURN_IF_ERROR(co_await table_.fetch_sender_epoch(request.epoch));
  co_return co_await list_local_versions(connection_, store_, table_, running_scans_,
                                         std::move(request));
}

}  // namespace dodeca
