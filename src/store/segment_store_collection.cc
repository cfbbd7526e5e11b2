// The operations of SegmentStore that remove garbage.

#include "store/index/migration.h"
#include "store/segment_store.h"

namespace dodeca::store {
namespace {

// One kind for each table of keys.
constexpr std::array kKeyKinds{KeyKind::kPart, KeyKind::kUpload, KeyKind::kVersion,
                               KeyKind::kObject};

// Returns the lowest bucket from `first_bucket` on that has a key in the table of `kind`.
std::optional<BucketId> find_next_bucket(IndexTables& tables, KeyKind kind, bool is_hidden,
                                         BucketId first_bucket) {
  KeyRange range(make_object_key_range(first_bucket, kind, "").first,
                 make_object_key_range(BucketId{UINT64_MAX}, kind, "").end);
  if (is_hidden) range = {toggle_hidden_key(range.first), toggle_hidden_key(range.end)};
  std::optional<BucketId> bucket;
  tables.object_keys.scan_range(range, [&](std::string_view key, const ObjectKeyEntry& /*entry*/) {
    bucket = BucketId{parse_trailing_number(key.substr(0, 1 + sizeof(BucketId)))};
    return false;
  });
  return bucket;
}

}  // namespace

Task<Status> SegmentStore::collect_records(ShardId shard, Epoch horizon) {
  return run_removal_steps(shard, [this, shard, horizon](std::string& cursor) {
    return context_.applier.collect_garbage(shard.group, KeyPrefix::kGarbageWrite, horizon, cursor);
  });
}

Task<Status> SegmentStore::collect_unlinked_blobs(ShardId shard, Epoch horizon) {
  return run_removal_steps(shard, [this, shard, horizon](std::string& cursor) {
    return context_.applier.collect_garbage(shard.group, KeyPrefix::kUnlinked, horizon, cursor);
  });
}

Task<Status> SegmentStore::discard_records(ShardId shard) {
  DODECA_CO_RETURN_IF_ERROR(co_await run_removal_steps(shard, [this, shard](std::string& cursor) {
    return context_.applier.discard_records(shard.group, cursor);
  }));
  co_return co_await tables_.flush();
}

Task<Status> SegmentStore::discard_record(ShardId shard, WriteId id) {
  return run_removal_steps(shard, [this, shard, id](std::string& /*cursor*/) {
    return context_.applier.discard_record(shard.group, id);
  });
}

Task<Status> SegmentStore::drop_bucket(BucketId bucket) {
  for (const KeyKind kind : kKeyKinds) {
    // In this order, an entry that becomes hidden meanwhile is found.
    for (const bool is_hidden : {false, true}) {
      DODECA_CO_RETURN_IF_ERROR(co_await run_removal_steps(std::nullopt, [&](std::string& cursor) {
        return context_.applier.drop_keys(make_object_key_range(bucket, kind, ""), is_hidden,
                                          cursor);
      }));
    }
  }
  co_return Status();
}

Task<Result<std::set<BucketId>>> SegmentStore::list_buckets() {
  std::set<BucketId> buckets;
  for (const KeyKind kind : kKeyKinds) {
    for (const bool is_hidden : {false, true}) {
      for (BucketId first_bucket{0};;) {
        const std::optional<BucketId> bucket = co_await tables_.run_step(
            [&] { return find_next_bucket(tables_, kind, is_hidden, first_bucket); });
        if (bucket) buckets.insert(*bucket);
        if (!bucket || to_integer(*bucket) == UINT64_MAX) break;
        first_bucket = BucketId{to_integer(*bucket) + 1};
      }
    }
  }
  DODECA_CO_RETURN_IF_ERROR(context_.failure.get_status());
  co_return buckets;
}

Result<BucketUsages> SegmentStore::sum_bucket_usage(std::span<const GroupId> groups) {
  DODECA_RETURN_IF_ERROR(context_.failure.get_status());
  if (get_format_version() < kFeatureVersion4 || is_closed_)
    return make_error(ErrorCode::kFailedPrecondition, "the store is closed or has an old format");
  if (!tables_.index_header.is_usage_counted && !std::exchange(has_started_usage_count_, true))
    tasks_.spawn(count_existing_usage(context_.runtime, tables_));
  if (!tables_.index_header.is_usage_counted)
    return make_error(ErrorCode::kUnavailable,
                      "the objects from before the upgrade are being counted");
  BucketUsages sums;
  for (const GroupId group : groups) {
    const ShardStatus* const shard = tables_.find_shard(group);
    if (shard == nullptr || shard->is_being_removed || shard->id.slot >= kUsageSlotCount) {
      return make_error(ErrorCode::kFailedPrecondition, "the store does not count group={}",
                        to_integer(group));
    }
    tables_.usage.sum_group(group, sums);
  }
  return sums;
}

Task<> SegmentStore::run_part_removals(bool has_work) {
  const auto step = [this](std::string& /*cursor*/) {
    return context_.applier.remove_closed_parts();
  };
  if (!has_work) co_await context_.applier.wait_for_closed_upload();
  while (co_await run_removal_steps(std::nullopt, step)) {
    co_await context_.applier.wait_for_closed_upload();
  }
}

Task<Status> SegmentStore::run_removal_steps(std::optional<ShardId> shard,
                                             std::function<bool(std::string& cursor)> step) {
  const auto get_generation = [&] {
    return shard ? tables_.groups.get_value(shard->group).generation : 0;
  };
  const std::uint64_t generation = get_generation();
  co_await wait_for_mutations();
  std::string cursor;
  const auto run_checked_step = [&]() -> Result<bool> {
    if (is_closed_ || get_generation() != generation) {
      return make_error(ErrorCode::kUnavailable, "the store is closed or the shard was removed");
    }
    if (shard) {
      DODECA_RETURN_IF_ERROR(tables_.check_shard(*shard));
      if (find_shard(shard->group) == nullptr) return true;
    }
    return step(cursor);
  };
  while (true) {
    const Result<bool> is_finished = co_await tables_.run_step(run_checked_step);
    DODECA_CO_RETURN_IF_ERROR(is_finished);
    DODECA_CO_RETURN_IF_ERROR(context_.failure.get_status());
    context_.notify_observer();
    context_.request_reclamation();
    if (*is_finished) co_return Status();
    co_await wait_for_next_removal_step();
  }
}

Task<> SegmentStore::wait_for_next_removal_step() {
  co_await context_.runtime.sleep_for(tables_.is_write_back_blocked() ? Duration(1s) : 1ns);
  co_await tables_.wait_for_write_back();
}

}  // namespace dodeca::store
