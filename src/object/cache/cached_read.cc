#include "object/cache/cached_read.h"

#include "common/rare_path.h"
#include "object/read/blob_reader.h"

namespace dodeca {
namespace {

constexpr Duration kRunningWriteTimeout = 50ms;
constexpr Duration kRunningWritePollInterval = 1ms;

// Returns nothing unless the first bytes are cached too: fetching them after a validation would
// cost more than a full read.
std::optional<ReadResult> find_cached_bytes(ObjectCache& cache, const WriteRecord& record,
                                            ByteRange range) {
  const ByteInterval interval = resolve_range(range, record.get_object_size());
  if (interval.begin == interval.end) return ReadResult{.interval = interval};
  const BlobExtent extent = find_first_extent(record, interval, get_first_row_count(range));
  std::optional<BufferChain> bytes = cache.find_bytes(extent.blob.id, extent.interval);
  if (!bytes) return std::nullopt;
  return ReadResult{.interval = interval, .first_bytes = std::move(*bytes)};
}

// Returns the cached version of `key` once it has reached `tag`, or null. Waiting for a write of
// this gateway is faster than a full read, which would have to write the same record back.
Task<std::shared_ptr<const WriteRecord>> wait_for_cached_version(ReadContext& context,
                                                                 const ObjectKey& key,
                                                                 const Tag& tag) {
  Runtime& runtime = context.connection.get_runtime();
  const TimePoint deadline = runtime.get_time() + kRunningWriteTimeout;
  while (true) {
    const CachedVersion cached = context.cache->peek_version(key, tag.write_id);
    if (cached.record && cached.record->version->tag >= tag) co_return cached.record;
    if (!cached.is_write_running || runtime.get_time() >= deadline) co_return nullptr;
    // The write may run on another thread.
    co_await runtime.sleep_for(kRunningWritePollInterval);
  }
}

// Returns nothing if the read needs the owners' records. `result` has the bytes of `record`.
Task<Result<std::optional<ReadResult>>> validate_at_owners(
    ReadContext& context, const GroupRoute& route, const ReadParameters& parameters,
    std::shared_ptr<const WriteRecord> record, std::optional<ReadResult> result) {
  ObjectCache& cache = *context.cache;
  const auto token = cache.get_feeds().acquire_validation_token();
  // The validation fails if this map has another witness_epoch than that of the route.
  const CleanMark mark = cache.get_feeds().make_clean_mark(*context.connection.get_map());
  const TimePoint start_time = context.connection.get_runtime().get_time();
  const Result<LatestTag> latest =
      co_await context.validator.find_latest_tag(route, parameters.key, parameters.deadline);
  DODECA_CO_RETURN_IF_ERROR(latest);
  cache.get_feeds().record_owner_latency(context.connection.get_runtime().get_time() - start_time);
  if (latest->tag != record->version->tag) {
    record = latest->tag > record->version->tag
                 ? co_await wait_for_cached_version(context, parameters.key, *latest->tag)
                 : nullptr;
    result = record ? find_cached_bytes(cache, *record, parameters.range) : std::nullopt;
    if (!result) {
      count_rare_path("validation rejects a cached version");
      co_return std::nullopt;
    }
    count_rare_path("cache serves a version that it got during the read");
  }
  if (!latest->has_staged_writes) cache.mark_version_clean(*record, mark);
  count_rare_path("cache serves a read");
  cache.count_read(CacheOutcome::kOwners);
  result->record = *record;
  co_return result;
}

Task<Result<ReadResult>> read_and_fill_cache(ReadContext& context, const GroupRoute& route,
                                             ReadParameters parameters,
                                             const CachedVersion& cached) {
  ObjectCache& cache = *context.cache;
  const std::shared_ptr<const WriteRecord>& record = cached.record;
  if (!cached.is_stable) {
    count_rare_path("read bypasses the cache for a changing key");
  } else if (auto bytes =
                 record ? find_cached_bytes(cache, *record, parameters.range) : std::nullopt) {
    auto result = co_await validate_at_owners(context, route, parameters, record, std::move(bytes));
    DODECA_CO_RETURN_IF_ERROR(result);
    if (*result) co_return std::move(**result);
  }
  cache.count_read(CacheOutcome::kMiss);
  parameters.should_cache_rows = cached.is_stable;
  Result<ReadResult> result = co_await read_under_route(context, route, parameters);
  if (!result && !has_error_code(result, ErrorCode::kNotFound)) co_return result;
  if (record && result && result->record.id == record->id) co_return result;
  if (record) cache.report_outdated_version(*record);
  if (result) cache.insert_version(result->record);
  co_return result;
}

}  // namespace

Task<Result<ReadResult>> read_through_cache(ReadContext& context, ReadParameters parameters) {
  ObjectCache& cache = *context.cache;
  const CachedVersion cached = cache.find_version(parameters.key);
  if (cached.is_stable && cached.clean_mark.time > 0) {
    const auto token = cache.get_feeds().acquire_validation_token();
    std::optional<ReadResult> result;
    if (context.witness->is_worthwhile()) {
      result = find_cached_bytes(cache, *cached.record, parameters.range);
    }
    if (result) {
      if (co_await context.witness->confirm_version(compute_key_hash(parameters.key),
                                                    cached.clean_mark)) {
        count_rare_path("witness confirms a cached version");
        cache.count_read(CacheOutcome::kMonitors);
        result->record = *cached.record;
        co_return std::move(*result);
      }
    }
  }
  co_return co_await retry_while_fenced(
      context.connection, parameters.key, parameters.deadline, [&](const GroupRoute& route) {
        return read_and_fill_cache(context, route, parameters, cached);
      });
}

}  // namespace dodeca
