// The part of RecordPuller that verifies the records of a rebuilt index.

#include <set>

#include "common/log.h"
#include "common/rare_path.h"
#include "map/settings.h"
#include "map/upgrade_state.h"
#include "node/reconciliation/record_puller.h"
#include "record/register_key.h"
#include "record/version_history.h"

namespace dodeca {
namespace {

constexpr std::size_t kListPageSize = 256;
// At least one of this many owners has each saved write.
constexpr int kIntersectionSize = kSlotCount - kWriteQuorum + 1;

// Returns whether the key of `record` may have been created by a write with a later begin_epoch
// than the epoch of its tag.
bool may_follow_late_creation(const WriteRecord& record) {
  const bool is_withdrawn = record.version->is_tombstone && !record.blobs.empty();
  return !is_withdrawn &&
         std::ranges::count(record.blobs, record.version->tag.write_id, &BlobReference::id) == 0;
}

}  // namespace

Task<Status> RecordPuller::verify_rebuilt_records(ShardId shard, Epoch horizon) {
  const SlotSet slots = SlotSet::make_all_except(shard.slot);
  auto sources = co_await find_sources(
      shard, slots, [](const PulledSources& pulled) { return !pulled.slots.empty(); }, 0);
  if (sources) {
    count_rare_path("rebuilt index is verified against another owner");
    DODECA_CO_RETURN_IF_ERROR(co_await discard_collected_writes(shard, sources->front(), horizon));
  } else if (has_error_code(sources, ErrorCode::kUnavailable)) {
    if (!std::exchange(has_logged_missing_source_, true)) {
      log_warning(
          "no other owner of group={} with an intact index answers; if none exists, see the "
          "setting accept_unverified_indexes",
          to_integer(shard.group));
    }
    if (!parse_settings(connection_.get_map()->header).accept_unverified_indexes) {
      co_return Failure(sources.error());
    }
    // The other owners will verify against this one, so it must not depend on one log alone.
    sources = co_await find_sources(
        shard, slots,
        [](const PulledSources& pulled) { return pulled.slots.size() >= kReadQuorum - 1; }, 0,
        /*requires_owner_sync=*/false);
    if (sources) {
      log_warning("accepting the unverified records of group={}: deleted keys can reappear",
                  to_integer(shard.group));
    }
  }
  DODECA_CO_RETURN_IF_ERROR(sources);
  for (Source& source : *sources) {
    source.options.space_limit = SpaceLimit::kFileSystem;
    DODECA_CO_RETURN_IF_ERROR(co_await pull_differences(shard, source));
  }
  co_return co_await store_.flush_index();
}

Task<Status> RecordPuller::discard_collected_writes(ShardId shard, const Source& source,
                                                    Epoch horizon) {
  const Result<ShardStatus> status = table_.get_stored_status(shard);
  DODECA_CO_RETURN_IF_ERROR(status);
  if (status->root_hash == source.root_hash) co_return {};
  ShardState* state = table_.find_state(shard.group);
  if (state == nullptr) {
    co_return make_error(ErrorCode::kUnavailable, "the node has no role in group={}",
                         to_integer(shard.group));
  }
  const Semaphore::Permit permit = co_await concurrent_pulls_.acquire();
  std::uint64_t discarded_count = 0;
  // Each page starts at the last write of the previous one.
  for (std::optional<WriteId> first_id = state->verification_cursor; first_id;
       state->verification_cursor = first_id) {
    const auto page = co_await store_.run_lookups(
        [&] { return store_.list_writes(shard, *first_id, kListPageSize); });
    DODECA_CO_RETURN_IF_ERROR(page);
    first_id = page->size() < kListPageSize ? std::nullopt : std::optional(page->back().id);
    std::vector<WriteId> ids;
    for (const WriteSummary& write : *page) ids.push_back(write.id);
    const auto absent_ids = co_await find_absent_writes(source, std::move(ids));
    DODECA_CO_RETURN_IF_ERROR(absent_ids);
    for (const WriteId& id : *absent_ids) {
      const Result<bool> is_obsolete =
          co_await is_absent_write_obsolete(shard, source, id, horizon);
      DODECA_CO_RETURN_IF_ERROR(is_obsolete);
      if (!*is_obsolete) continue;
      DODECA_CO_RETURN_IF_ERROR(co_await store_.discard_record(shard, id));
      ++discarded_count;
    }
  }
  if (discarded_count > 0) {
    count_rare_path("rebuilt index had a collected record");
    log_info("discarded write_count={} records of group={} that were collected before horizon={}",
             discarded_count, to_integer(shard.group), horizon);
  }
  co_return {};
}

Task<Result<std::set<WriteId>>> RecordPuller::find_absent_writes(const Source& source,
                                                                 std::vector<WriteId> ids) {
  std::set<WriteId> absent_ids(ids.begin(), ids.end());
  while (!ids.empty()) {
    const auto records = co_await fetch_next_records(source, ids);
    DODECA_CO_RETURN_IF_ERROR(records);
    for (const WriteRecord& record : *records) absent_ids.erase(record.id);
  }
  co_return absent_ids;
}

Task<Result<bool>> RecordPuller::is_absent_write_obsolete(ShardId shard, const Source& source,
                                                          WriteId id, Epoch horizon) {
  const auto write = co_await store_.fetch_write(shard, id);
  DODECA_CO_RETURN_IF_ERROR(write);
  if (!*write) co_return false;
  const WriteRecord& record = (*write)->record;
  // The source has every such write that is neither collected nor superseded by a saved version.
  if (record.begin_epoch < horizon) co_return true;
  if (!record.version || record.version->tag.epoch >= horizon) co_return false;

  // A later write with an earlier tag is a revision, a conditional write or a guard. The source may
  // have missed it, but not an unconditional base. A highest version from after the horizon is kept
  // and supersedes it.
  // A higher head does not supersede a version, nor a write from before the versioning.
  const bool is_versioned = connection_.get_map()->find_versioning(record.key.bucket) != nullptr;
  const ObjectKey key = is_versioned ? find_version_key(record).value_or(record.key) : record.key;
  const Result<std::optional<Tag>> tag = co_await fetch_highest_tag(source, key);
  DODECA_CO_RETURN_IF_ERROR(tag);
  if (*tag) {
    const bool is_superseded =
        record.version->tag < **tag && (*tag)->write_id != record.version->tag.write_id;
    co_return is_superseded && (*tag)->epoch < horizon;
  }
  if (!may_follow_late_creation(record)) co_return true;
  co_return co_await is_key_collected(shard, source, key);
}

// `source` has collected a tombstone of `key`, or else it has missed the creation of `key`.
Task<Result<bool>> RecordPuller::is_key_collected(ShardId shard, const Source& source,
                                                  ObjectKey key) {
  count_rare_path("rebuilt index has a write that one owner cannot verify");
  const auto sources = co_await find_sources(
      shard, SlotSet::make_all_except(shard.slot),
      [](const PulledSources& pulled) { return pulled.slots.size() >= kIntersectionSize; }, 0);
  if (!has_error_code(sources, ErrorCode::kUnavailable)) {
    DODECA_CO_RETURN_IF_ERROR(sources);
    for (Source other_source : *sources) {
      other_source.options.space_limit = SpaceLimit::kFileSystem;
      const Result<std::optional<Tag>> tag = co_await fetch_highest_tag(other_source, key);
      DODECA_CO_RETURN_IF_ERROR(tag);
      if (!*tag) continue;
      // If that version is from after the collection, it must supersede the one that is kept.
      DODECA_CO_RETURN_IF_ERROR(
          co_await pull_writes(shard, other_source, {(*tag)->get_record_id()}));
      co_return false;
    }
    co_return true;
  }
  // See renew_due_tombstones.
  if (!has_unguarded_checkpoint(*connection_.get_map(), shard.group)) co_return false;
  // The checkpoint has given the source the acceptance of each write that preceded its pull.
  const Result<std::optional<Tag>> acceptance_tag =
      co_await fetch_highest_tag(source, make_register_key(key, Register::kAcceptance));
  DODECA_CO_RETURN_IF_ERROR(acceptance_tag);
  if (!*acceptance_tag || parse_settings(connection_.get_map()->header).accept_unverified_indexes)
    co_return false;
  if (!std::exchange(has_logged_missing_source_, true)) {
    log_warning(
        "fewer than owner_count={} other owners of group={} with an intact index answer, which "
        "key={:?} needs; if no more exist, see the setting accept_unverified_indexes",
        kIntersectionSize, to_integer(shard.group), key.name);
  }
  co_return Failure(sources.error());
}

Task<Result<std::optional<Tag>>> RecordPuller::fetch_highest_tag(const Source& source,
                                                                 ObjectKey key) {
  Result<GetTagResponse> response = co_await connection_.get_rpc_client().call_in_background(
      source.address, GetTagRequest{source.header, std::move(key)}, kPullTimeout);
  DODECA_CO_RETURN_IF_ERROR(response);
  co_return std::move(response->highest_tag);
}

}  // namespace dodeca
