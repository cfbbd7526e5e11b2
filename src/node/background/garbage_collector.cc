#include "node/background/garbage_collector.h"

#include "common/log.h"
#include "map/deleted_buckets.h"
#include "node/background/acceptance_scan.h"

namespace dodeca {
namespace {

constexpr Duration kCollectionWaitTimeout = 1s;
// For which the removal of deleted buckets waits for the catch-up of this node.
constexpr Duration kCatchUpTimeout = 10min;
constexpr Duration kRetryDelay = 1s;
constexpr Duration kMapRefreshTimeout = 5s;

GroupCheckpoint get_checkpoint(const ClusterConnection& connection, const ShardState& shard) {
  return connection.get_map()->get_group(shard.id.group).checkpoint;
}

Epoch get_blob_horizon(const ClusterConnection& connection, const ShardState& shard) {
  return std::max(get_write_horizon(*connection.get_map(), shard.id.group), kDownloadBlobEpoch + 1);
}

Task<Status> restore_mark(Store& store, ShardTable& table, RecordPuller& puller, ShardId shard,
                          GroupCheckpoint checkpoint) {
  DODECA_CO_RETURN_IF_ERROR(co_await puller.verify_rebuilt_records(shard, checkpoint.horizon));
  const Result<ShardStatus> status = table.get_stored_status(shard);
  DODECA_CO_RETURN_IF_ERROR(status);
  ShardMarks marks = status->marks;
  marks.checkpoint_epoch = checkpoint.epoch;
  marks.unverified_checkpoint_epoch = 0;
  co_return co_await store.set_marks(shard, marks);
}

// Returns the stored buckets that the map names neither as existing nor as deleted.
Task<Result<std::set<BucketId>>> find_forgotten_buckets(ClusterConnection& connection,
                                                        StoreMaintenance& store) {
  Result<std::set<BucketId>> buckets = co_await store.list_buckets();
  DODECA_CO_RETURN_IF_ERROR(buckets);
  // A pull can have stored a record of a bucket that is newer than this node's map.
  DODECA_CO_RETURN_IF_ERROR(
      co_await connection.refresh_map(connection.get_runtime().get_time() + kMapRefreshTimeout));
  const MapPointer map = connection.get_map();
  const std::set<BucketId> existing_buckets = list_existing_buckets(*map);
  std::erase_if(*buckets, [&](BucketId bucket) {
    return existing_buckets.contains(bucket) || map->deleted_buckets.contains(bucket);
  });
  co_return buckets;
}

}  // namespace

Task<Status> discard_unmarked_records(ClusterConnection& connection, Store& store,
                                      ShardTable& table, RecordPuller& puller, ShardState& shard) {
  const GroupCheckpoint checkpoint = get_checkpoint(connection, shard);
  const Epoch checkpoint_epoch = checkpoint.epoch;
  if (checkpoint_epoch == 0) co_return {};
  co_await store.wait_for_mutations();
  const Result<ShardStatus> status = table.get_stored_status(shard.id);
  DODECA_CO_RETURN_IF_ERROR(status);
  if (status->marks.checkpoint_epoch >= checkpoint_epoch) co_return {};
  shard.discard_records();
  if (status->write_count > 0) {
    DODECA_CO_RETURN_IF_ERROR(
        co_await table.get_map_archive().persist_epoch(connection.get_map()->epoch));
  }
  if (shard.role == ShardRole::kOwner &&
      status->marks.unverified_checkpoint_epoch >= checkpoint_epoch) {
    co_return co_await restore_mark(store, table, puller, shard.id, checkpoint);
  }
  if (status->write_count > 0) {
    // The records are kept for as long as the other owners cannot replace them.
    DODECA_CO_RETURN_IF_ERROR(co_await puller.check_sync_sources(
        shard.id, shard.role == ShardRole::kOwner ? SlotSet::make_all_except(shard.id.slot)
                                                  : SlotSet::make_full()));
    log_info("discarding write_count={} records of group={}: mark={} is below checkpoint_epoch={}",
             status->write_count, to_integer(shard.id.group), status->marks.checkpoint_epoch,
             checkpoint_epoch);
  }
  // An empty shard can be the result of a discard that is not durable yet.
  if (store.find_shard(shard.id.group) != nullptr) {
    DODECA_CO_RETURN_IF_ERROR(co_await store.discard_records(shard.id));
  }
  ShardMarks marks = status->marks;
  marks.synced_ownership_epoch = 0;
  marks.checkpoint_epoch = checkpoint_epoch;
  marks.unverified_checkpoint_epoch = 0;
  co_return co_await store.set_marks(shard.id, marks);
}

bool GarbageCollector::has_due_records(const ShardState& shard) const {
  const ShardStatus* status = store_.find_shard(shard.id.group);
  return status != nullptr &&
         status->garbage_records.has_items_before(get_checkpoint(connection_, shard).horizon) &&
         table_.has_synced_as_owner(shard);
}

// A synced owner links every blob that a quorum has counted, so these need no checkpoint.
bool GarbageCollector::has_due_blobs(const ShardState& shard) const {
  const ShardStatus* status = store_.find_shard(shard.id.group);
  return status != nullptr && shard.is_synced() &&
         status->unlinked_blobs.has_items_before(get_blob_horizon(connection_, shard)) &&
         table_.has_synced_as_owner(shard);
}

void GarbageCollector::start_removals() {
  for (const auto& [group, shard] : table_.get_states()) start_collection(*shard);
  start_bucket_drops();
}

void GarbageCollector::handle_role_update(const RoleUpdate& update) {
  for (ShardState* shard : update.affected_states) start_collection(*shard);
  start_bucket_drops();
}

void GarbageCollector::start_bucket_drops() {
  const MapPointer map = connection_.get_map();
  if (bucket_tasks_.empty() && dropped_bucket_epoch_ < map->epoch) {
    bucket_tasks_.spawn(drop_deleted_buckets());
  }
}

void GarbageCollector::start_collection(ShardState& shard) {
  if (shard.collection.is_collecting() || !(has_due_records(shard) || has_due_blobs(shard))) return;
  shard.collection.start_collection();
  shard.tasks.spawn(collect_shard(shard));
}

Task<> GarbageCollector::collect_shard(ShardState& shard) {
  Runtime& runtime = connection_.get_runtime();
  co_await runtime.yield_to_event_loop();  // Leaves the map observer.
  // A recovery of the monitors must find the horizons under which something was removed.
  const Epoch record_horizon = get_checkpoint(connection_, shard).horizon;
  const Epoch blob_horizon = get_blob_horizon(connection_, shard);
  Status status = co_await table_.get_map_archive().persist_epoch(connection_.get_map()->epoch);
  if (status && has_due_records(shard)) {
    log_info("removing the garbage records of group={}: checkpoint with horizon={}",
             to_integer(shard.id.group), record_horizon);
    status = co_await renew_due_tombstones(runtime, store_, shard.id, record_horizon);
    if (status) status = co_await store_.collect_records(shard.id, record_horizon);
  } else if (status && has_due_blobs(shard)) {
    log_info("removing the unlinked blobs of group={}: begun before write_horizon={}",
             to_integer(shard.id.group), blob_horizon);
    status = co_await store_.collect_unlinked_blobs(shard.id, blob_horizon);
  }
  if (!status) {
    log_warning("cannot collect group={}: {}", to_integer(shard.id.group), status.error().message);
    co_await runtime.sleep_for(kRetryDelay);
  }
  shard.collection.finish_collection();
  collection_finished_.notify_all();
}

// A copy that this node has missed may link the blobs of a deleted bucket, which it would have to
// decode again after their removal. The links are records, so it waits for no piece.
// A full node may need their space for its catch-up.
Task<> GarbageCollector::wait_for_catch_up() {
  Runtime& runtime = connection_.get_runtime();
  const auto is_behind = [this](const auto& entry) {
    const ShardState& shard = *entry.second;
    const NodeInfo& node = connection_.get_map()->get_node(table_.get_node_id());
    return table_.has_synced_as_owner(shard) &&
           (!node.is_up || (shard.is_catch_up_due() &&
                            shard.pulled_epoch < std::max<Epoch>(node.catch_up_epoch, 1)));
  };
  const TimePoint deadline = runtime.get_time() + kCatchUpTimeout;
  while (runtime.get_time() < deadline && !store_.get_usage().is_full &&
         std::ranges::any_of(table_.get_states(), is_behind)) {
    co_await runtime.sleep_for(kRetryDelay);
  }
}

Task<> GarbageCollector::drop_deleted_buckets() {
  const Epoch epoch = connection_.get_map()->epoch;
  std::vector<BucketId> buckets;
  for (const auto& [bucket, deletion_epoch] : connection_.get_map()->deleted_buckets) {
    if (deletion_epoch > dropped_bucket_epoch_) buckets.push_back(bucket);
  }
  if (dropped_bucket_epoch_ < get_forgotten_deletion_epoch(*connection_.get_map())) {
    const auto forgotten_buckets = co_await find_forgotten_buckets(connection_, store_);
    if (!forgotten_buckets) co_return;
    buckets.insert(buckets.begin(), forgotten_buckets->begin(), forgotten_buckets->end());
  }
  if (!buckets.empty()) {
    co_await wait_for_catch_up();
    log_info("removing any records of bucket_count={} buckets: deleted at or before epoch={}",
             buckets.size(), epoch);
  }
  for (const BucketId bucket : buckets) {
    co_await connection_.get_runtime().yield_to_event_loop();
    if (!co_await table_.get_map_archive().persist_epoch(epoch) ||
        !co_await store_.drop_bucket(bucket))
      co_return;
  }
  dropped_bucket_epoch_ = epoch;
}

GarbageReport GarbageCollector::make_report() const {
  GarbageReport report{.is_out_of_space = store_.get_usage().full_duration >= kOutOfSpaceDuration};
  for (const auto& [group, shard] : table_.get_states()) {
    const ShardStatus* status = store_.find_shard(group);
    if (status == nullptr || !shard->is_synced()) continue;
    const GroupCheckpoint checkpoint = get_checkpoint(connection_, *shard);
    report.item_count += status->garbage_records.count + status->unlinked_blobs.count;
    const Epoch write_horizon = get_write_horizon(*connection_.get_map(), group);
    // An omitted stage waits for a checkpoint too.
    const GarbageSummary omitted_stages{table_.may_lack_stages(*shard), shard->omitted_stage_epoch,
                                        shard->omitted_stage_epoch};
    if (status->garbage_records.has_items_from(write_horizon) ||
        omitted_stages.has_items_from(write_horizon) ||
        status->unlinked_blobs.has_items_from(write_horizon)) {
      report.needs_horizon = true;
      if (report.is_out_of_space) report.early_horizon_groups.push_back(group);
    }
    if ((status->garbage_records.has_items_before(write_horizon) ||
         omitted_stages.has_items_before(write_horizon)) &&
        checkpoint.horizon < write_horizon) {
      report.checkpoint_groups.push_back(group);
    }
    const Epoch marked_epoch = shard->collection.get_marked_checkpoint_epoch();
    if (marked_epoch >= std::max<Epoch>(shard->get_changed_epoch(), 1)) {
      report.marked_attempts.push_back({group, marked_epoch});
    }
  }
  return report;
}

void GarbageCollector::start_attempts(const std::vector<CheckpointAttempt>& attempts) {
  for (const auto& [group, epoch] : attempts) {
    ShardState* shard = table_.find_state(group);
    // A full owner may lack pieces until the checkpoint has freed space.
    if (shard == nullptr || !shard->is_synced() || !shard->collection.can_start_checkpoint(epoch)) {
      continue;
    }
    shard->collection.start_checkpoint(epoch);
    shard->tasks.spawn(run_attempt(*shard, epoch));
  }
}

// After a failure, the next heartbeat starts the attempt again if the leader still lists it.
Task<> GarbageCollector::run_attempt(ShardState& shard, Epoch epoch) {
  const Status status = co_await store_checkpoint(shard, epoch);
  if (!status) {
    log_debug("checkpoint of group={} failed: {}", to_integer(shard.id.group),
              status.error().message);
  }
  shard.collection.finish_checkpoint(status.has_value());
}

Task<Status> GarbageCollector::store_checkpoint(ShardState& shard, Epoch epoch) {
  const auto check_attempt = [&]() -> Status {
    if (get_changed_epoch(*connection_.get_map(), shard.id.group) <= epoch &&
        table_.has_synced_as_owner(shard)) {
      return {};
    }
    return make_error(ErrorCode::kStaleEpoch, "the attempt of epoch={} is superseded", epoch);
  };
  DODECA_CO_RETURN_IF_ERROR(co_await table_.fetch_sender_epoch(epoch));
  DODECA_CO_RETURN_IF_ERROR(check_attempt());
  // No removal depends on another owner's staged write.
  const PullOptions options{.checkpoint_epoch = epoch,
                            .ignores_refused_stages = true,
                            .space_limit = SpaceLimit::kFileSystem};
  DODECA_CO_RETURN_IF_ERROR(
      co_await puller_.pull_from_all(shard.id, SlotSet::make_all_except(shard.id.slot), options));
  co_await store_.wait_for_mutations();
  DODECA_CO_RETURN_IF_ERROR(
      co_await close_completed_uploads(connection_.get_runtime(), store_, shard.id,
                                       get_write_horizon(*connection_.get_map(), shard.id.group)));
  DODECA_CO_RETURN_IF_ERROR(co_await store_.flush_index());
  const Semaphore::Permit permit = co_await shard.marks_mutex.acquire();
  DODECA_CO_RETURN_IF_ERROR(check_attempt());
  ShardMarks marks = store_.find_shard(shard.id.group)->marks;
  marks.checkpoint_epoch = std::max(marks.checkpoint_epoch, epoch);
  co_return co_await store_.set_marks(shard.id, marks);
}

Task<Status> GarbageCollector::prepare_summary(const GetSummaryRequest& request) {
  if (request.checkpoint_epoch > 0) {
    DODECA_CO_RETURN_IF_ERROR(co_await table_.fetch_sender_epoch(request.checkpoint_epoch));
    co_await store_.wait_for_mutations();
  }
  Runtime& runtime = connection_.get_runtime();
  const TimePoint deadline = runtime.get_time() + kCollectionWaitTimeout;
  do {
    const Result<ShardState*> shard = co_await table_.admit_request(request.header);
    DODECA_CO_RETURN_IF_ERROR(shard);
    // A pull is not atomic: it could copy a version, and miss the tombstone above it.
    if (!has_due_records(**shard)) co_return {};
    start_collection(**shard);
  } while (co_await collection_finished_.wait_until(runtime, deadline));
  co_return make_error(ErrorCode::kUnavailable, "group={} is collecting garbage",
                       to_integer(request.header.shard.group));
}

}  // namespace dodeca
