#include "node/background/acceptance_scan.h"

#include "common/rare_path.h"
#include "record/acceptance.h"
#include "record/index_name.h"
#include "record/tag_revision.h"
#include "record/upload_tombstone.h"
#include "record/version_history.h"

namespace dodeca {
namespace {

constexpr std::size_t kWritesPerStep = 64;

struct AcceptedWrite {
  WriteRecord write;
  Epoch garbage_epoch = 0;  // Of the acceptance.
  WriteRecord latest;       // The highest version of write.key.
};

std::optional<WriteRecord> take_record(Result<std::optional<StoredWrite>> write, Status& status) {
  if (!write) status = Failure(write.error());
  return write && *write ? std::optional(std::move((*write)->record)) : std::nullopt;
}

class AcceptanceScan {
 public:
  using RecordDeriver = std::function<std::optional<WriteRecord>(const AcceptedWrite&)>;

  AcceptanceScan(Runtime& runtime, Store& store, ShardId shard)
      : runtime_(runtime), store_(store), shard_(shard) {}

  // Stores the result of `derive_record`, which runs in a step, for each acceptance with a garbage
  // epoch of at least `first_epoch`.
  Task<Status> store_derived_records(Epoch first_epoch, RecordDeriver derive_record,
                                     WriteOptions options) {
    for (std::optional<GarbageWrite> cursor = GarbageWrite{first_epoch}; cursor;) {
      Result<Page> page =
          co_await store_.run_lookups([&] { return scan_page(*cursor, derive_record); });
      DODECA_CO_RETURN_IF_ERROR(page);
      for (WriteRecord& record : page->derived_records) {
        DODECA_CO_RETURN_IF_ERROR(
            co_await store_.put_write(shard_, std::move(record), {}, options));
      }
      cursor = page->next_cursor;
      if (cursor) co_await runtime_.yield_to_event_loop();
    }
    co_return Status{};
  }

  std::optional<WriteRecord> find_highest_record(const ObjectKey& key) {
    return take_record(store_.find_highest_version(shard_, key), step_status_);
  }
  WriteId draw_record_id(const WriteRecord& source) {
    return {source.id.timestamp_us, runtime_.generate_random()};
  }

 private:
  struct Page {
    std::vector<WriteRecord> derived_records;
    std::optional<GarbageWrite> next_cursor;  // The last write of this page.
  };

  Result<Page> scan_page(const GarbageWrite& first, const RecordDeriver& derive_record) {
    step_status_ = {};
    const auto writes = store_.list_garbage_writes(shard_, first, kWritesPerStep);
    DODECA_RETURN_IF_ERROR(writes);
    Page page;
    for (const GarbageWrite& write : *writes) {
      const std::optional<AcceptedWrite> accepted = find_accepted_write(write);
      if (auto record = accepted ? derive_record(*accepted) : std::nullopt)
        page.derived_records.push_back(std::move(*record));
    }
    DODECA_RETURN_IF_ERROR(step_status_);
    if (writes->size() == kWritesPerStep) page.next_cursor = writes->back();
    return page;
  }

  std::optional<AcceptedWrite> find_accepted_write(const GarbageWrite& garbage) {
    auto record = take_record(store_.find_write(shard_, garbage.id), step_status_);
    if (!record || record->key.kind != KeyKind::kAcceptance) return std::nullopt;
    record = find_highest_record(record->key);
    if (!record || record->id != garbage.id) return std::nullopt;
    // The key's writers report a malformed acceptance, which must not block its own collection.
    Result<Acceptance> acceptance = decode_acceptance(std::move(record->version->attributes));
    if (!acceptance || !acceptance->last_write) return std::nullopt;
    std::optional<WriteRecord> latest = find_highest_record(acceptance->last_write->key);
    if (!latest) return std::nullopt;
    return AcceptedWrite{std::move(*acceptance->last_write),
                         std::max(record->begin_epoch, record->version->tag.epoch),
                         std::move(*latest)};
  }

  Runtime& runtime_;
  Store& store_;
  ShardId shard_;
  Status step_status_;
};

}  // namespace

Task<Status> close_completed_uploads(Runtime& runtime, Store& store, ShardId shard, Epoch horizon) {
  AcceptanceScan scan(runtime, store, shard);
  const auto derive_tombstone = [&](const AcceptedWrite& accepted) -> std::optional<WriteRecord> {
    const Version& version = *accepted.write.version;
    if (!version.attributes.upload_id) return std::nullopt;
    const auto version_key = find_required_version_key(accepted.write, *accepted.latest.version);
    const std::optional<WriteRecord> latest =
        version_key ? scan.find_highest_record(*version_key) : accepted.latest;
    if (!latest) return std::nullopt;
    const Tag& latest_tag = latest->version->tag;
    // A renewal follows the write that it copies. A later ballot may still replace a recent write.
    if ((latest_tag < version.tag && !has_same_content(latest_tag, version.tag)) ||
        std::min(accepted.write.begin_epoch, latest->begin_epoch) >= horizon) {
      return std::nullopt;
    }
    const std::optional<WriteRecord> upload = scan.find_highest_record(
        make_upload_key(accepted.write.key, *version.attributes.upload_id));
    if (!upload || upload->version->is_tombstone) return std::nullopt;
    count_rare_path("checkpoint closes a completed upload");
    return make_upload_tombstone(*upload, scan.draw_record_id(accepted.write), horizon);
  };
  co_return co_await scan.store_derived_records(0, derive_tombstone,
                                                make_background_write(SpaceLimit::kFileSystem));
}

Task<Status> renew_due_tombstones(Runtime& runtime, Store& store, ShardId shard, Epoch horizon) {
  AcceptanceScan scan(runtime, store, shard);
  const auto derive_guard = [&](const AcceptedWrite& accepted) -> std::optional<WriteRecord> {
    const Version& tombstone = *accepted.latest.version;
    if (!is_due_tombstone(accepted.latest, horizon) || tombstone.tag < accepted.write.version->tag)
      return std::nullopt;
    count_rare_path("checkpoint renews a tombstone");
    const WriteId id = scan.draw_record_id(accepted.latest);
    Version copy = tombstone;
    assign_derived_tag(copy, WriteKind::kCopy, tombstone.tag,
                       {get_last_revision_counter(tombstone.tag) + 1, id});
    return WriteRecord{id, accepted.garbage_epoch, accepted.latest.key, {}, std::move(copy)};
  };
  co_return co_await scan.store_derived_records(horizon, derive_guard,
                                                make_background_write(SpaceLimit::kNone));
}

}  // namespace dodeca
