#include "node/services/write_service.h"

#include "common/prefetch.h"
#include "common/rare_path.h"
#include "node/services/lost_version_link.h"
#include "node/services/multipart_service.h"
#include "node/services/request_validation.h"
#include "node/services/stalled_write_lookup.h"
#include "record/rebase.h"
#include "record/version_history.h"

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

// A synced owner has had each version from before the checkpoint's horizon, and another one pulls
// it together with its removal. So a write-back of one that the store lacks could only restore it.
std::optional<KeyState> confirm_dropped_version(const ClusterMap& map, Store& store, ShardId shard,
                                                const WriteRecord& record) {
  if (record.begin_epoch >= map.get_group(shard.group).checkpoint.horizon ||
      map.find_versioning(record.key.bucket) == nullptr || !find_version_key(record)) {
    return std::nullopt;
  }
  const auto write = store.find_write(shard, record.id);
  if (!write || *write) return std::nullopt;
  Result<KeyState> state = store.find_key_state(shard, record.key);
  return state ? std::optional(std::move(*state)) : std::nullopt;
}

std::optional<ObjectKey> find_disputable_key(const ClusterMap& map, const WriteRecord& record) {
  if (record.key.kind != KeyKind::kObject || !record.version ||
      record.version->kind == WriteKind::kWithdrawal || !is_disputable(&record)) {
    return std::nullopt;
  }
  if (map.find_versioning(record.key.bucket) == nullptr) return record.key;
  return find_version_key(record);
}

// `key` is the result of find_disputable_key.
Result<bool> is_commit_disputed(Store& store, ShardId shard, const ObjectKey& key, const Tag& tag) {
  Result<bool> is_disputed = is_below_rebase(store, shard, key, tag);
  if (is_disputed != false || key.kind == KeyKind::kObject) return is_disputed;
  return is_below_rebase(store, shard, make_head_key(key), tag);
}

}  // namespace

WriteService::WriteService(const ServiceContext& node, RecordPuller& puller,
                           PieceRepairer& repairer)
    : node_(node), puller_(puller), repairer_(repairer) {
  node_.register_client_handlers<PutBlocksRequest>(
      tasks_, [this](PutBlocksRequest&& request) { return handle_request(std::move(request)); });
  node_.server.register_inline_handler<PutWriteRequest>(
      std::bind_front(&WriteService::handle_write, this));
  tasks_.spawn(finish_writes());
}

Task<Result<EmptyResponse>> WriteService::handle_request(PutBlocksRequest request) {
  const ShardId id = request.header.shard;
  const Result<ShardState*> admitted = co_await node_.table.admit_request(request.header);
  if (!admitted && !node_.table.is_owner(id)) co_return Failure(admitted.error());
  DODECA_CO_RETURN_IF_ERROR(
      check_write_horizon(*node_.connection.get_map(), id.group, request.begin_epoch));
  DODECA_CO_RETURN_IF_ERROR(validate_blocks(request.blob, id.slot, request.blocks));
  if (request.reencoded_size > 0) {
    DODECA_CO_RETURN_IF_ERROR(reencoding_space_.reserve_bytes(
        request.blob, request.reencoded_size, node_.store.get_usage(),
        node_.connection.get_runtime().get_time()));
  }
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

void WriteService::handle_write(PutWriteRequest&& request, WriteResponder responder) {
  node_.connection.get_runtime().get_scheduler().record_client_request();
  const GroupId group = request.header.shard.group;
  prefetch_object(node_.table.find_state(group));
  prefetch_object(node_.store.find_shard(group));
  Result<WriteLookup> lookup;
  const auto step = [&] {
    lookup = node_.table.check_fence(request.header).and_then([&](const ShardState* shard) {
      return look_up_write(*shard, request);
    });
  };
  if (!node_.table.is_write_prepared(request.header, request.record) ||
      !node_.store.try_lookups(std::ref(step))) {
    return tasks_.spawn(handle_delayed_write(std::move(request), std::move(responder)));
  }
  const Status status = submit_write(std::move(request), std::move(lookup), responder);
  if (!status) responder.send_error(status.error());
}

Task<> WriteService::handle_delayed_write(PutWriteRequest request, WriteResponder responder) {
  Status status;
  if (!node_.table.is_write_prepared(request.header, request.record))
    status = co_await node_.table.prepare_write(request.header, request.record);
  if (status) {
    Result<WriteLookup> lookup = co_await node_.run_fenced_lookup(
        request.header, [&](const ShardState& shard) { return look_up_write(shard, request); });
    status = submit_write(std::move(request), std::move(lookup), responder);
  }
  if (!status) responder.send_error(status.error());
}

Result<WriteService::WriteLookup> WriteService::look_up_write(const ShardState& shard,
                                                              const PutWriteRequest& request) {
  node_.store.look_up_write_effects(shard.id, request.record);
  std::optional<KeyState> state =
      confirm_dropped_version(*node_.connection.get_map(), node_.store, shard.id, request.record);
  if (!state && request.is_repeated) state = confirm_write(node_.store, shard.id, request.record);
  const auto stored_state =
      look_up_stored_state(node_, shard, request.record.key, request.queue_entry);
  DODECA_RETURN_IF_ERROR(stored_state);
  Result<bool> is_disputed = false;
  if (state) {
    if (const auto key = find_disputable_key(*node_.connection.get_map(), request.record))
      is_disputed = is_commit_disputed(node_.store, shard.id, *key, request.record.version->tag);
    DODECA_RETURN_IF_ERROR(is_disputed);
  }
  return WriteLookup{shard.is_synced(), node_.table.may_lack_stages(shard), *stored_state,
                     std::move(state), *is_disputed};
}

Status WriteService::submit_write(PutWriteRequest&& request, Result<WriteLookup>&& lookup,
                                  WriteResponder& responder) {
  DODECA_RETURN_IF_ERROR(lookup);
  const MapPointer& map = node_.connection.get_map();
  DODECA_RETURN_IF_ERROR(validate_write_request(*map, request));
  DODECA_RETURN_IF_ERROR(check_write_allowed(*map, request));
  const TimePoint now = node_.connection.get_runtime().get_time();
  const std::optional<KeyHistoryTable::Stage> stage =
      node_.key_histories.add_stage(request, lookup->stored_state, now);
  const std::optional<KeyHistoryTable::Commit> commit =
      KeyHistoryTable::prepare_commit(request, now);
  PutWriteResponse response{.is_synced = lookup->is_synced};
  if (!request.record.version && map->header.feature_version >= kFeatureVersion4)
    response.wall_time = node_.connection.get_runtime().get_wall_time();
  if (lookup->confirmed_state) {
    count_rare_path("owner confirms a repeated write without a sync");
    response.has_pieces = true;
    response.highest_tag = std::move(lookup->confirmed_state->highest_tag);
    response.has_other_versions = true;  // At worst, this costs a needless "saved" notice.
    response.is_disputed = lookup->is_disputed;
    update_key_history(stage, commit, response);
    responder.send_reply(response);
    return {};
  }
  if (commit) DODECA_RETURN_IF_ERROR(node_.key_histories.admit_commit(*commit));
  puller_.observe_write(request.record);
  node_.audit_watches.observe_write(request.header.shard.group, request.record);
  response.is_free_of_stages = !lookup->may_lack_stages;
  const bool is_notice = request.record.is_saved && !request.is_write_back;
  WriteOptions options{.sync = is_notice ? SyncPolicy::kDeferred : SyncPolicy::kImmediate};
  if (request.is_key_stored && request.blocks.empty())
    options = {.space_limit = SpaceLimit::kReplacement};
  PendingWrite write{
      std::move(responder),
      request.header,
      request.record.version && !is_notice,
      stage,
      commit,
      std::move(response),
      find_disputable_key(*map, request.record),
      request.is_write_back,
      request.should_repair ? std::make_unique<WriteRecord>(request.record) : nullptr,
      node_.store.submit_write(request.header.shard, std::move(request.record), request.blocks,
                               options)};
  if (write.mutation.is_ready()) {
    // A refusal must not wait for the disk.
    write.mutation.set_callback(
        [&](Result<MutationResult> result) { finish_write(write, std::move(result)); });
    return {};
  }
  pending_writes_.push_back(std::move(write));
  write_submitted_.notify_all();
  return {};
}

// The store completes writes in their order, so this resumes once per batch of the log.
Task<> WriteService::finish_writes() {
  for (std::vector<PendingWrite> writes;; writes.clear()) {
    while (pending_writes_.empty()) co_await write_submitted_.wait();
    writes.swap(pending_writes_);
    for (PendingWrite& write : writes) finish_write(write, co_await write.mutation);
  }
}

void WriteService::finish_write(PendingWrite& write, Result<MutationResult>&& result) {
  if (!result) {
    if (write.is_commit && result.error().code == ErrorCode::kNoSpace)
      puller_.observe_refused_commit(write.header.shard);
    return write.responder.send_error(result.error());
  }
  PutWriteResponse& response = write.response;
  response.has_pieces = result->write.has_pieces || result->write.is_superseded;
  response.highest_tag = std::move(result->write.highest_tag);
  response.has_other_versions = result->write.has_other_versions;
  response.is_free_of_stages &= !result->write.has_staged_writes;
  update_key_history(write.stage, write.commit, response);
  if (!response.has_pieces && write.record_to_repair) {
    return tasks_.spawn(repair_for_writer(std::move(write)));
  }
  complete_response(write);
}

void WriteService::update_key_history(const std::optional<KeyHistoryTable::Stage>& stage,
                                      const std::optional<KeyHistoryTable::Commit>& commit,
                                      PutWriteResponse& response) {
  if (stage)
    node_.key_histories.finish_stage(*stage, node_.connection.get_runtime().get_time(), response);
  if (commit) node_.key_histories.add_commit(*commit, response.highest_tag);
}

Task<> WriteService::repair_for_writer(PendingWrite write) {
  const ShardId id = write.header.shard;
  WriteRecord& record = *write.record_to_repair;
  if (has_linked_blobs(record)) {
    std::optional<RepairOutcome> outcome = co_await repair_linked_blobs(
        node_.connection.get_runtime(), node_.store, repairer_, id, record);
    if (outcome == RepairOutcome::kBlobLost && co_await node_.store.run_lookups([&] {
          return repeats_stored_version(node_.store, id, record);
        }) == true) {
      count_rare_path("owner accepts a link or revision of a lost version");
      outcome.reset();
    }
    write.response.has_pieces = !outcome;
    write.response.repair_outcome = outcome.value_or(RepairOutcome::kNoProgress);
  } else {
    write.response.has_pieces =
        (co_await repairer_.repair_write_now(id, std::move(record))).value_or(false);
  }
  complete_response(write);
}

void WriteService::complete_response(PendingWrite& write) {
  const PutWriteResponse& response = write.response;
  Result<bool> is_disputed = false;
  // A rebase is staged or above the commit. That of a version key follows one of the head.
  const bool needs_lookup =
      write.disputable_key &&
      (write.is_write_back || !response.is_free_of_stages || !response.highest_tag ||
       response.highest_tag->get_record_id() != write.commit->tag.id);
  if (needs_lookup && !node_.store.try_lookups([&] { is_disputed = look_up_dispute(write); }))
    return tasks_.spawn(complete_delayed_response(std::move(write)));
  send_response(write, is_disputed);
}

Task<> WriteService::complete_delayed_response(PendingWrite write) {
  send_response(write, co_await node_.store.run_lookups([&] { return look_up_dispute(write); }));
}

Result<bool> WriteService::look_up_dispute(const PendingWrite& write) {
  const Ticket& tag = write.commit->tag;
  return is_commit_disputed(node_.store, write.header.shard, *write.disputable_key,
                            {tag.epoch, tag.counter, tag.id});
}

// A pull under a newer map may have run before the write became visible, and missed it.
void WriteService::send_response(PendingWrite& write, const Result<bool>& is_disputed) {
  if (!is_disputed) return write.responder.send_error(is_disputed.error());
  write.response.is_disputed = *is_disputed;
  write.responder.send_reply(node_.table.check_fence(write.header).map([&](ShardState* /*shard*/) {
    return std::move(write.response);
  }));
}

}  // namespace dodeca
