#include "node/reconciliation/record_puller.h"

#include <algorithm>
#include <boost/range/adaptor/reversed.hpp>

#include "common/rare_path.h"
#include "map/reopening.h"
#include "node/reconciliation/reply_queue.h"
#include "node/services/request_validation.h"
#include "record/upload_rules.h"
#include "record/version_history.h"
#include "runtime/work_scheduler.h"

namespace dodeca {
namespace {

// What the listings of a sync cost in the scheduler.
constexpr std::uint64_t kSyncCost = 16;
// A source that is silent for longer is replaced by an equal one, if the pull has yet to begin.
constexpr Duration kMaxSourceSilence = 100ms;

// A listing of the local writes would also visit every blob whose record a checkpoint has
// discarded.
std::vector<WriteId> find_newer_writes(Store& store, ShardId shard,
                                       const std::vector<WriteSummary>& remote_writes) {
  std::vector<WriteId> ids;
  for (const WriteSummary& remote : remote_writes) {
    const auto local = store.find_write(shard, remote.id);
    if (!local || !*local || is_write_outdated(summarize_write((*local)->record), remote))
      ids.push_back(remote.id);
  }
  return ids;
}

// Returns whether `record` is a plain version of an object that has a higher saved one in `store`.
bool has_saved_successor(Store& store, ShardId shard, const WriteRecord& record) {
  if (record.key.kind != KeyKind::kObject || !record.version || !is_unversioned(*record.version))
    return false;
  const auto saved = store.find_saved_version(shard, record.key);
  return saved && *saved && is_unversioned(*(*saved)->record.version) &&
         (*saved)->record.version->tag > record.version->tag;
}

// Returns whether `record` is a tombstone that frees a blob which is large enough for a linked
// copy.
bool frees_large_blob(Store& store, ShardId shard, const WriteRecord& record) {
  constexpr std::uint64_t kMinBlobSize = 1 << 20;
  if (!record.is_saved || !record.version || !record.version->is_tombstone) return false;
  const auto stored = store.find_highest_version(shard, record.key);
  return stored && *stored &&
         std::ranges::any_of((*stored)->record.blobs,
                             [](const BlobReference& blob) { return blob.size >= kMinBlobSize; });
}

const RangeSummary* find_summary(const std::vector<RangeSummary>& summaries, SummaryRange range) {
  const auto entry = std::ranges::lower_bound(summaries, range, {}, &RangeSummary::range);
  return entry != summaries.end() && entry->range == range ? &*entry : nullptr;
}

// Returns how many of the last `remote_children` one listing should cover. It takes the ranges that
// are empty here, and the differing leaves at both ends of them: the shape of an outage.
std::size_t count_listed_children(const std::vector<RangeSummary>& remote_children,
                                  const std::vector<RangeSummary>& local_children) {
  std::size_t count = 0;
  int shared_leaf_count = 0;
  for (const RangeSummary& child : boost::adaptors::reverse(remote_children)) {
    const RangeSummary* local = find_summary(local_children, child.range);
    if (local != nullptr &&
        (*local == child || child.range.level < kLeafLevel || ++shared_leaf_count > 2)) {
      break;
    }
    ++count;
  }
  return count;
}

// Decides PulledSources::has_remaining_records from the summaries of the remaining owners.
class RemainingOwners {
 public:
  RemainingOwners(const ClusterMap& map, GroupId group)
      : is_reopening_(map.header.reopening_groups.contains(group)),
        unanswered_slots_(get_remaining_slots(map, group)) {}

  void add_summary(SlotIndex slot, bool has_synced_as_owner, std::uint64_t write_count) {
    unanswered_slots_.erase(slot);
    has_source_ |= has_synced_as_owner;
    has_records_ |= write_count > 0;
  }
  // An owner with an unverified index is no source. If an empty owner synced from none, the other
  // would verify its records against that one, and discard them.
  bool has_remaining_records() const {
    return is_reopening_ && unanswered_slots_.empty() && (has_source_ || !has_records_);
  }

 private:
  bool is_reopening_;
  SlotSet unanswered_slots_;
  bool has_source_ = false;
  bool has_records_ = false;
};

}  // namespace

Result<std::vector<WriteSummary>> list_write_interval(Store& store, ShardId shard, WriteId first_id,
                                                      std::uint64_t last_timestamp_us,
                                                      std::size_t max_count) {
  const bool is_within_leaf = get_summary_range(first_id, kLeafLevel) ==
                              get_summary_range({last_timestamp_us, 0}, kLeafLevel);
  auto writes = is_within_leaf ? store.list_leaf_writes(shard, first_id, max_count)
                               : store.list_writes(shard, first_id, max_count);
  DODECA_RETURN_IF_ERROR(writes);
  std::erase_if(*writes, [&](const WriteSummary& write) {
    return write.id.timestamp_us > last_timestamp_us;
  });
  return writes;
}

std::uint64_t get_summary_write_count(const ShardStatus& status) {
  const bool is_synced_or_rebuilt =
      status.marks.synced_ownership_epoch > 0 || status.marks.unverified_checkpoint_epoch > 0;
  return is_synced_or_rebuilt ? status.write_count : 0;
}

bool is_sync_quorum(const PulledSources& sources) {
  return sources.has_remaining_records ||
         sources.slots.size() >=
             (sources.synced_slots.size() > kParitySlotCount ? kReadQuorum - 1 : kReadQuorum);
}

Task<Result<std::vector<RecordPuller::Source>>> RecordPuller::find_sources(
    ShardId shard, SlotSet slots, std::function<bool(const PulledSources&)> is_sufficient,
    Epoch checkpoint_epoch, bool requires_owner_sync) {
  const Result<ShardStatus> status = table_.get_stored_status(shard);
  DODECA_CO_RETURN_IF_ERROR(status);
  const GroupRoute route = make_route(*connection_.get_map(), shard.group);
  RemainingOwners remaining_owners(*connection_.get_map(), shard.group);
  if (const ShardState* state = table_.find_state(shard.group);
      state != nullptr && state->role == ShardRole::kOwner) {
    remaining_owners.add_summary(shard.slot, table_.has_synced_as_owner(*state),
                                 get_summary_write_count(*status));
  }
  ReplyQueue<SlotIndex, Result<ShardSummary>> replies;
  for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
    if (!slots.contains(slot)) continue;
    const GetSummaryRequest request{route.make_header(slot), std::nullopt, checkpoint_epoch};
    replies.add_call(slot, connection_.get_rpc_client().call_in_background(
                               route.holders[slot].address, request, kPullTimeout));
  }

  PulledSources pulled{.has_remaining_records = remaining_owners.has_remaining_records()};
  std::vector<Source> sources;
  std::uint64_t max_write_count = 0;
  while (!is_sufficient(pulled)) {
    const auto reply = co_await replies.receive_reply(connection_.get_runtime());
    if (!reply) {
      co_return make_error(ErrorCode::kUnavailable, "group={} has too few sources: count={}",
                           to_integer(shard.group), pulled.slots.size());
    }
    const auto& [slot, summary] = *reply;
    if (has_error_code(summary, ErrorCode::kStaleEpoch)) co_return Failure(summary.error());
    if (!summary) continue;
    remaining_owners.add_summary(slot, summary->has_synced_as_owner, summary->write_count);
    pulled.has_remaining_records = remaining_owners.has_remaining_records();
    if (requires_owner_sync && !summary->has_synced_as_owner) continue;
    pulled.slots.insert(slot);
    record_omitted_stage(shard, summary->omitted_stage_epoch);
    max_write_count = std::max(max_write_count, summary->write_count);
    auto source = std::ranges::find(sources, summary->root_hash, &Source::root_hash);
    if (source == sources.end()) {
      source = sources.insert(source,
                              {.address = route.holders[slot].address,
                               .header = route.make_header(slot),
                               .root_hash = summary->root_hash,
                               .fenced_hash = summary->fenced_hash.value_or(summary->root_hash)});
    }
    if (!summary->is_synced) continue;
    pulled.synced_slots.insert(slot);
    source->synced_slots.insert(slot);
  }
  if (pulled.slots != pulled.synced_slots) count_rare_path("sync uses an unsynced source");
  if (ShardState* state = table_.find_state(shard.group)) {
    state->backlog.set_source_write_count(max_write_count);
  }
  co_return sources;
}

Task<Status> RecordPuller::check_sync_sources(ShardId shard, SlotSet slots) {
  DODECA_CO_RETURN_IF_ERROR(co_await find_sources(shard, slots, is_sync_quorum, 0));
  co_return {};
}

Task<Status> RecordPuller::pull_records(ShardId shard, SlotSet slots,
                                        std::function<bool(const PulledSources&)> is_sufficient,
                                        PullOptions options) {
  Status status;
  do {
    const auto sources =
        co_await find_sources(shard, slots, is_sufficient, options.checkpoint_epoch);
    if (!status && has_error_code(sources, ErrorCode::kUnavailable)) break;
    DODECA_CO_RETURN_IF_ERROR(sources);
    for (Source source : *sources) {
      source.options = options;
      status = co_await pull_differences(shard, source);
      options.waits_for_turn = false;
      if (status) continue;
      // An owner can send its small summary and none of its records, so another one replaces it.
      slots.erase(source.header.shard.slot);
      break;
    }
  } while (slots.size() >= kReadQuorum && (has_error_code(status, ErrorCode::kTimeout) ||
                                           has_error_code(status, ErrorCode::kUnavailable)));
  co_return status;
}

// The summaries of all shards arrive together, so the fastest peer would be the source of all. It
// may also have frozen while this pull waited.
void RecordPuller::select_equal_source(Source& source) const {
  const GroupId group = source.header.shard.group;
  const GroupRoute route = make_route(*connection_.get_map(), group);
  const SlotSet slots =
      source.synced_slots & get_responsive_slots(connection_, route, kMaxSourceSilence);
  if (slots.empty()) return;
  auto position = static_cast<int>(mix_bits(to_integer(group)) % slots.size());
  for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
    if (!slots.contains(slot) || position-- != 0) continue;
    // The header keeps the epoch of the summary, so a new owner of that slot rejects it.
    source.header.shard.slot = slot;
    source.address = route.holders[slot].address;
  }
}

// Writes and leases may be waiting for the records of an owner without a lease.
WorkClass RecordPuller::get_work_class(ShardId shard) const {
  const MapPointer map = connection_.get_map();
  const NodeId self = table_.get_node_id();
  if (map->get_slot(shard).destination == self) return WorkClass::kMove;
  return map->get_node(self).lease ? WorkClass::kRepair : WorkClass::kUrgent;
}

Task<Status> RecordPuller::pull_from_quorum(ShardId shard, PullOptions options) {
  return pull_records(shard, SlotSet::make_all_except(shard.slot), is_sync_quorum, options);
}

// Writes may be waiting for an owner without a lease, so it gives up early on a source that has
// frozen during the pull. That source sends no summary in the second attempt; a slow one does.
Task<Status> RecordPuller::pull_for_sync(ShardId shard) {
  // A first sync needs every stage: it may link blobs that the former owner has acknowledged.
  const ShardState* state = table_.find_state(shard.group);
  const PullOptions options{
      .space_limit = SpaceLimit::kFileSystem,
      .omits_stages_if_full = state != nullptr && table_.has_synced_as_owner(*state),
      .waits_for_turn = true};
  if (!connection_.get_map()->get_node(table_.get_node_id()).lease) {
    PullOptions first_options = options;
    first_options.timeout = kFirstSyncTimeout;
    const Status status = co_await pull_from_quorum(shard, first_options);
    if (!has_error_code(status, ErrorCode::kTimeout)) co_return status;
    count_rare_path("sync replaces a silent source");
  }
  co_return co_await pull_from_quorum(shard, options);
}

Task<Status> RecordPuller::pull_from_all(ShardId shard, SlotSet slots, PullOptions options) {
  return pull_records(
      shard, slots, [slots](const PulledSources& pulled) { return pulled.synced_slots == slots; },
      options);
}

Task<Result<bool>> RecordPuller::offer_summary(ShardId shard, SlotIndex slot) {
  const Result<ShardStatus> status = table_.get_stored_status(shard);
  DODECA_CO_RETURN_IF_ERROR(status);
  const GroupRoute route = make_route(*connection_.get_map(), shard.group);
  const GetSummaryRequest request{route.make_header(slot), {{shard.slot, status->root_hash}}};
  const Result<ShardSummary> summary = co_await connection_.get_rpc_client().call_in_background(
      route.holders[slot].address, request, kPullTimeout);
  DODECA_CO_RETURN_IF_ERROR(summary);
  if (!summary->is_synced)
    co_return make_error(ErrorCode::kUnavailable, "slot={} is syncing", slot);
  if (summary->root_hash == status->root_hash) co_return true;
  Source source{route.holders[slot].address,
                request.header,
                summary->root_hash,
                {.skips_recent_commits = true}};
  DODECA_CO_RETURN_IF_ERROR(co_await pull_differences(shard, source));
  co_return false;
}

void RecordPuller::observe_write(const WriteRecord& record) {
  if (record.version) recent_commits_.add_write(record.id, connection_.get_runtime().get_time());
}

void RecordPuller::observe_refused_commit(ShardId shard) {
  if (!table_.is_owner(shard)) return;
  ShardState& state = *table_.find_state(shard.group);
  state.backlog.request_pull(connection_.get_runtime().get_time());
  state.contents_changed.notify_all();
}

Task<Status> RecordPuller::pull_differences(ShardId shard, Source& source) {
  const Result<ShardStatus> status = table_.get_stored_status(shard);
  DODECA_CO_RETURN_IF_ERROR(status);
  if (status->root_hash == source.root_hash) co_return {};
  // A returning node starts all of its syncs at once, so that their summaries share one message per
  // peer. A lower weight than that of their repairs spreads the rest over the whole catch-up.
  const bool is_paced =
      source.options.waits_for_turn && get_work_class(shard) == WorkClass::kRepair;
  if (is_paced)
    co_await connection_.get_runtime().get_scheduler().wait_for_turn(WorkClass::kMove, kSyncCost);
  const Semaphore::Permit permit = co_await concurrent_pulls_.acquire();
  if (is_paced) select_equal_source(source);
  co_return co_await pull_tree(shard, source);
}

Task<Status> RecordPuller::pull_tree(ShardId shard, Source source) {
  std::vector<WriteId> deferred_ids;
  source.deferred_ids = &deferred_ids;
  const Result<std::uint64_t> log_position = co_await pull_range(shard, source, {});
  DODECA_CO_RETURN_IF_ERROR(log_position);
  source.deferred_ids = nullptr;
  for (std::span<const WriteId> ids = deferred_ids; !ids.empty();) {
    const std::span<const WriteId> page =
        ids.first(std::min<std::size_t>(ids.size(), kWritePageSize));
    DODECA_CO_RETURN_IF_ERROR(co_await pull_writes(shard, source, {page.begin(), page.end()}));
    ids = ids.subspan(page.size());
  }
  co_return co_await pull_successors(shard, source, *log_position);
}

Task<Result<std::uint64_t>> RecordPuller::pull_range(ShardId shard, const Source& source,
                                                     SummaryRange range) {
  auto response = co_await connection_.get_rpc_client().call_in_background(
      source.address, ListChildrenRequest{source.header, range}, source.options.timeout);
  DODECA_CO_RETURN_IF_ERROR(response);
  DODECA_CO_RETURN_IF_ERROR(co_await pull_children(
      shard, source, range, std::move(response->children), response->newest_descendants));
  co_return response->log_position;
}

Task<Status> RecordPuller::pull_children(
    ShardId shard, const Source& source, SummaryRange range, std::vector<RangeSummary> children,
    std::span<const std::vector<RangeSummary>> newest_descendants) {
  for (const RangeSummary& child : children) {
    if (child.range.level == range.level + 1) continue;
    co_return make_error(ErrorCode::kCorruption, "level={} is no child of level={}",
                         child.range.level, range.level);
  }
  const std::size_t child_count = children.size();
  // Newest first: a missed overwrite removes its predecessor, whose range is then equal.
  while (!children.empty()) {
    const auto local_children =
        co_await store_.run_lookups([&] { return store_.list_child_summaries(shard, range); });
    DODECA_CO_RETURN_IF_ERROR(local_children);
    while (std::ranges::binary_search(*local_children, children.back())) {
      children.pop_back();
      if (children.empty()) co_return {};
    }
    const SummaryRange last = children.back().range;
    const std::size_t count = count_listed_children(children, *local_children);
    const auto first = children.end() - std::max<std::size_t>(count, 1);
    if (count == 0 && children.size() == child_count && !newest_descendants.empty()) {
      DODECA_CO_RETURN_IF_ERROR(co_await pull_children(
          shard, source, last, newest_descendants.front(), newest_descendants.subspan(1)));
    } else if (count == 0) {
      DODECA_CO_RETURN_IF_ERROR(co_await pull_range(shard, source, last));
    } else {
      DODECA_CO_RETURN_IF_ERROR(co_await pull_interval(shard, source, first->range, last));
    }
    children.erase(first, children.end());
  }
  co_return {};
}

Task<Status> RecordPuller::pull_interval(ShardId shard, const Source& source, SummaryRange first,
                                         SummaryRange last) {
  const int shift = kSummaryShifts.at(first.level - 1);
  const std::uint64_t last_timestamp_us = ((last.prefix + 1) << shift) - 1;
  // Each page starts at the last write of the previous one.
  for (WriteId first_id{first.prefix << shift, 0};;) {
    const auto remote_writes = co_await connection_.get_rpc_client().call_in_background(
        source.address, ListWritesRequest{source.header, first_id, last_timestamp_us},
        source.options.timeout);
    DODECA_CO_RETURN_IF_ERROR(remote_writes);
    std::vector<WriteId> ids = co_await store_.run_lookups(
        [&] { return find_newer_writes(store_, shard, *remote_writes); });
    DODECA_CO_RETURN_IF_ERROR(co_await pull_writes(shard, source, std::move(ids)));
    if (remote_writes->size() < kWritePageSize) co_return {};
    first_id = remote_writes->back().id;
  }
}

Task<Result<std::vector<WriteRecord>>> RecordPuller::fetch_next_records(const Source& source,
                                                                        std::vector<WriteId>& ids) {
  Result<GetWritesResponse> response = co_await connection_.get_rpc_client().call_in_background(
      source.address, GetWritesRequest{source.header, ids}, source.options.timeout);
  DODECA_CO_RETURN_IF_ERROR(response);
  if (response->processed_count == 0 || response->processed_count > ids.size()) {
    co_return make_error(ErrorCode::kCorruption, "processed_count={} is not in [1, {}]",
                         response->processed_count, ids.size());
  }
  ids.erase(ids.begin(), ids.begin() + response->processed_count);
  co_return std::move(response->records);
}

Task<Status> RecordPuller::pull_writes(ShardId shard, const Source& source,
                                       std::vector<WriteId> ids) {
  while (!ids.empty()) {
    // Storing a record costs about half as much as repairing its piece.
    co_await connection_.get_runtime().get_scheduler().wait_for_turn(
        get_work_class(shard), std::min(ids.size(), kMaxRecordsPerResponse) / 2);
    auto records = co_await fetch_next_records(source, ids);
    DODECA_CO_RETURN_IF_ERROR(records);
    DODECA_CO_RETURN_IF_ERROR(co_await store_records(shard, source, std::move(*records)));
  }
  co_return {};
}

// The first response fixes the end of the interval, so further overwrites cannot prolong this.
Task<Status> RecordPuller::pull_successors(ShardId shard, const Source& source,
                                           std::uint64_t log_position) {
  for (std::optional<LogInterval> interval = LogInterval{log_position}; interval;) {
    auto response = co_await connection_.get_rpc_client().call_in_background(
        source.address, GetSuccessorsRequest{source.header, *interval}, source.options.timeout);
    DODECA_CO_RETURN_IF_ERROR(response);
    // An owner has usually received them from their writers.
    response->records = co_await store_.run_lookups([&] {
      std::vector<WriteRecord> records = response->records;
      std::erase_if(records, [&](const WriteRecord& record) {
        const auto write = store_.find_write(shard, record.id);
        return write && *write &&
               !is_write_outdated(summarize_write((*write)->record), summarize_write(record));
      });
      return records;
    });
    if (!response->records.empty()) count_rare_path("pull gets a version that was saved during it");
    DODECA_CO_RETURN_IF_ERROR(co_await store_records(shard, source, std::move(response->records)));
    interval = response->remaining_interval;
  }
  co_return {};
}

Task<Status> RecordPuller::store_records(ShardId shard, const Source& source,
                                         std::vector<WriteRecord> records) {
  // A full node may need the space for the other records.
  const bool defers_deletions = source.deferred_ids != nullptr && !store_.get_usage().is_full;
  std::set<WriteId> large_deletion_ids;
  // A slow source still has versions that this owner has freed. Each would cost a commit.
  const std::set<WriteId> freed_ids = co_await store_.run_lookups([&] {
    std::set<WriteId> ids;
    for (const WriteRecord& record : records) {
      store_.look_up_write_effects(shard, record);
      if (defers_deletions && frees_large_blob(store_, shard, record))
        large_deletion_ids.insert(record.id);
      if (source.options.skips_recent_commits &&
          recent_commits_.contains_write(record.id, connection_.get_runtime().get_time()) &&
          has_saved_successor(store_, shard, record)) {
        ids.insert(record.id);
      }
    }
    return ids;
  });
  std::erase_if(records, [&](const WriteRecord& record) { return freed_ids.contains(record.id); });
  Status status;
  TaskScope writes;
  for (WriteRecord& record : records) {
    DODECA_CO_RETURN_IF_ERROR(validate_record(*connection_.get_map(), shard.group, record));
    if (source.deferred_ids != nullptr &&
        (closes_upload(record) || large_deletion_ids.contains(record.id))) {
      source.deferred_ids->push_back(record.id);
    } else {
      writes.spawn(store_write(shard, source, std::move(record), status));
    }
  }
  co_await writes.join_all();
  co_return status;
}

Task<> RecordPuller::store_write(ShardId shard, const Source& source, WriteRecord record,
                                 Status& status) {
  const Epoch changed_epoch = source.header.changed_epoch;
  // A record from before a fence may be one that a checkpoint has collected or has not seen.
  if (get_changed_epoch(*connection_.get_map(), shard.group) != changed_epoch) {
    status = make_error(ErrorCode::kStaleEpoch, "changed_epoch={} of group={} is superseded",
                        changed_epoch, to_integer(shard.group));
    co_return;
  }
  if (deleted_buckets_.is_deleted(*connection_.get_map(), record.key.bucket, record.begin_epoch))
    co_return;
  if (source.options.skips_recent_commits && !record.version &&
      recent_commits_.contains_write(record.id, connection_.get_runtime().get_time())) {
    co_return;
  }
  const Epoch begin_epoch = record.begin_epoch;
  const bool may_omit = source.options.omits_stages_if_full && !record.version;
  if (may_omit && store_.get_usage().is_full) co_return record_omitted_stage(shard, begin_epoch);
  observe_write(record);
  const bool is_optional = source.options.ignores_refused_stages && !record.version;
  const WriteId id = record.id;
  const bool has_version = record.version.has_value();
  const bool may_skip_notice = source.options.ignores_refused_stages && record.is_saved;
  const auto result = co_await store_.put_write(
      shard, std::move(record), {},
      make_background_write(is_optional ? SpaceLimit::kQuota : source.options.space_limit));
  if (result || (is_optional && has_error_code(result, ErrorCode::kNoSpace))) co_return;
  if (may_omit && has_error_code(result, ErrorCode::kNoSpace))
    co_return record_omitted_stage(shard, begin_epoch);
  if (may_skip_notice && has_error_code(result, ErrorCode::kNoSpace)) {
    const auto write = co_await store_.fetch_write(shard, id);
    if (write && *write && (*write)->record.version) co_return;
  }
  if (has_version && has_error_code(result, ErrorCode::kNoSpace))
    co_await record_refused_version(shard, id);
  status = Failure(result.error());
}

Task<> RecordPuller::record_refused_version(ShardId shard, WriteId id) {
  const auto write = co_await store_.fetch_write(shard, id);
  if (!table_.is_owner(shard) || (write && *write && (*write)->record.version)) co_return;
  ShardState& state = *table_.find_state(shard.group);
  state.backlog.record_refused_version(connection_.get_runtime().get_time());
  state.contents_changed.notify_all();
}

void RecordPuller::record_omitted_stage(ShardId shard, Epoch begin_epoch) {
  if (ShardState* state = table_.find_state(shard.group))
    state->omitted_stage_epoch = std::max(state->omitted_stage_epoch, begin_epoch);
}

}  // namespace dodeca
