// The part of RecordPuller that verifies the records of a rebuilt index.

#include <set>

#include "common/log.h"
#include "common/rare_path.h"
#include "map/settings.h"
#include "node/reconciliation/record_puller.h"

namespace dodeca {
namespace {

constexpr std::size_t kListPageSize = 256;
// At least one of these owners has each saved write.
constexpr int kIntersectionSize = kSlotCount - kWriteQuorum + 1;

// Otherwise the tag may descend from a conditional creation that began after the horizon.
bool has_unconditional_base(const WriteRecord& record) {
  return std::ranges::count(record.blobs, record.version->tag.write_id, &BlobReference::id) > 0;
}

}  // namespace

Task<Status> RecordPuller::verify_rebuilt_records(ShardId shard, Epoch horizon) {
  const SlotSet slots = SlotSet::make_all_except(shard.slot);
  auto sources = co_await find_sources(
      shard, slots, [](const PulledSources& pulled) { return !pulled.slots.empty(); }, 0);
  if (sources) {
    count_rare_path("rebuilt index is verified against another owner");
    const auto undecided_writes =
        co_await discard_collected_writes(shard, sources->front(), horizon);
    DODECA_CO_RETURN_IF_ERROR(undecided_writes);
    DODECA_CO_RETURN_IF_ERROR(co_await verify_undecided_writes(shard, *undecided_writes));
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
  for (const Source& source : *sources) {
    DODECA_CO_RETURN_IF_ERROR(co_await pull_differences(shard, source));
  }
  co_return co_await store_.flush_index();
}

Task<Result<std::vector<WriteRecord>>> RecordPuller::discard_collected_writes(ShardId shard,
                                                                              const Source& source,
                                                                              Epoch horizon) {
  const Result<ShardStatus> status = table_.get_stored_status(shard);
  DODECA_CO_RETURN_IF_ERROR(status);
  std::vector<WriteRecord> undecided_writes;
  if (status->root_hash == source.root_hash) co_return undecided_writes;
  const Semaphore::Permit permit = co_await concurrent_pulls_.acquire();
  std::uint64_t discarded_count = 0;
  // Each page starts at the last write of the previous one.
  for (std::optional<WriteId> first_id = WriteId{}; first_id;) {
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
          co_await is_absent_write_obsolete(shard, source, id, horizon, undecided_writes);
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
  co_return undecided_writes;
}

// Each write is below a collected tombstone, or else the source has missed the creation of its key.
Task<Status> RecordPuller::verify_undecided_writes(ShardId shard,
                                                   const std::vector<WriteRecord>& writes) {
  if (writes.empty()) co_return {};
  count_rare_path("rebuilt index has a write that one owner cannot verify");
  const auto sources = co_await find_sources(
      shard, SlotSet::make_all_except(shard.slot),
      [](const PulledSources& pulled) { return pulled.slots.size() >= kIntersectionSize; }, 0);
  if (has_error_code(sources, ErrorCode::kUnavailable)) {
    if (!std::exchange(has_logged_missing_source_, true)) {
      log_warning(
          "fewer than owner_count={} other owners of group={} with an intact index answer, which "
          "key={} needs; if no more exist, see the setting accept_unverified_indexes",
          kIntersectionSize, to_integer(shard.group), writes.front().key.name);
    }
    if (parse_settings(connection_.get_map()->header).accept_unverified_indexes) co_return {};
  }
  DODECA_CO_RETURN_IF_ERROR(sources);
  for (const WriteRecord& write : writes) {
    bool has_key = false;
    for (const Source& source : *sources) {
      const auto response = co_await fetch_highest_tag(source, write.key);
      DODECA_CO_RETURN_IF_ERROR(response);
      has_key |= response->highest_tag.has_value();
    }
    if (!has_key) DODECA_CO_RETURN_IF_ERROR(co_await store_.discard_record(shard, write.id));
  }
  // A version from after the collection supersedes a write that was kept.
  for (const Source& source : *sources) {
    DODECA_CO_RETURN_IF_ERROR(co_await pull_differences(shard, source));
  }
  co_return {};
}

Task<Result<GetTagResponse>> RecordPuller::fetch_highest_tag(const Source& source,
                                                             const ObjectKey& key) {
  co_return co_await connection_.get_rpc_client().call(
      source.address, GetTagRequest{source.header, key}, kPullTimeout);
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

Task<Result<bool>> RecordPuller::is_absent_write_obsolete(
    ShardId shard, const Source& source, WriteId id, Epoch horizon,
    std::vector<WriteRecord>& undecided_writes) {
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
  const Result<GetTagResponse> response = co_await fetch_highest_tag(source, record.key);
  DODECA_CO_RETURN_IF_ERROR(response);
  if (const std::optional<Tag>& tag = response->highest_tag) {
    co_return tag->epoch<horizon && *tag> record.version->tag &&
        tag->write_id != record.version->tag.write_id;
  }
  if (has_unconditional_base(record)) co_return true;
  undecided_writes.push_back(record);
  co_return false;
}

}  // namespace dodeca
