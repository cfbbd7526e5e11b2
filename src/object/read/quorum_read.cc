#include "object/read/quorum_read.h"

#include "cluster/owner_round.h"
#include "common/rare_path.h"
#include "common/tag_revision.h"

namespace dodeca {
namespace {

// An object of up to 1 MiB takes one round trip.
constexpr RowIndex kFirstRowCount = 2;
// A caller reserves this much before it knows the size of the object.
constexpr std::size_t kCallerReservationSize = 128 << 10;
// A read makes this many attempts on changing versions, even if they outlast its deadline.
constexpr int kMinAttemptCount = 4;
constexpr Duration kRunningWriteTimeout = 50ms;
constexpr Duration kRunningWritePollInterval = 1ms;

RowIndex get_first_row_count(const ByteRange& range) {
  if (range.length == 0) return 0;
  const bool is_in_one_row = range.offset && range.length <= kRowSize - *range.offset % kRowSize;
  return is_in_one_row ? 1 : kFirstRowCount;
}

bool is_valid_version(const WriteRecord& record, const ObjectKey& key) {
  return record.version && record.key == key &&
         std::ranges::all_of(record.blobs, [](const BlobReference& blob) {
           return blob.size > 0 && blob.size <= kMaxBlobSize &&
                  blob.codec == BlobCodec::kReedSolomon8Plus4;
         });
}

std::size_t count_block_bytes(const ReadResponse& response) {
  std::size_t byte_count = 0;
  for (const Block& block : response.blocks) byte_count += block.data.size();
  return byte_count;
}

void discard_blocks(ReadResponse& response) {
  response.blocks.clear();
  response.stored_runs.clear();
}

struct ReadParameters {
  const ObjectKey& key;
  ByteRange range;
  TimePoint deadline;
  bool should_cache_rows = true;
  bool returns_tombstone = false;
};

// One pass through the steps of a read, under one changed_epoch.
class ReadAttempt {
 public:
  ReadAttempt(ReadContext& context, const GroupRoute& route, const ReadParameters& parameters)
      : context_(context),
        route_(route),
        key_(parameters.key),
        range_(parameters.range),
        deadline_(context.connection.get_runtime().get_time() + kRetryTimeout),
        should_cache_rows_(parameters.should_cache_rows),
        returns_tombstone_(parameters.returns_tombstone) {
    if (range_.length > 0) reservation_ = {context.block_memory, kCallerReservationSize};
  }

  // Asks `initial_slots` first.
  Task<Result<ReadResult>> run(SlotSet initial_slots);
  // Set if the attempt failed because the chosen version could not be decoded, or has a wrong date.
  std::optional<Tag> get_undecodable_tag() const { return undecodable_tag_; }
  // The owners that have reported a higher version than the chosen one.
  SlotSet get_superseding_slots() const { return superseding_slots_; }

 private:
  Task<Status> collect_records(SlotSet initial_slots);
  bool try_reserve_blocks(const ReadResponse& response);
  void choose_record();
  Task<Status> restore_blob_list();
  Task<Result<BufferChain>> fetch_first_bytes(ByteInterval interval, bool requires_full_stripe);
  Task<Status> write_back();

  ReadContext& context_;
  const GroupRoute& route_;
  const ObjectKey& key_;
  ByteRange range_;
  TimePoint deadline_;  // A late attempt also waits for owners that are syncing.
  bool should_cache_rows_;
  bool returns_tombstone_;

  BlockReservation reservation_;
  std::array<ReadResponse, kSlotCount> responses_;
  WriteRecord* record_ = nullptr;  // The highest one in a synced response.
  SlotSet record_slots_;           // The synced owners that hold `record_`.
  SlotSet piece_slots_;            // The owners that hold `record_` and its pieces.
  SlotSet superseding_slots_;
  bool is_saved_ = false;
  bool lacks_blob_list_ = false;
  bool has_date_correction_ = false;  // An owner has reported one of `record_` in the write-back.
  std::optional<Tag> undecodable_tag_;
};

Task<Result<ReadResult>> ReadAttempt::run(SlotSet initial_slots) {
  DODECA_CO_RETURN_IF_ERROR(co_await collect_records(initial_slots));
  choose_record();
  if (lacks_blob_list_) {
    const Status status = co_await restore_blob_list();
    if (has_error_code(status, ErrorCode::kUnavailable)) undecodable_tag_ = record_->version->tag;
    DODECA_CO_RETURN_IF_ERROR(status);
  }
  ReadResult result;
  if (record_ != nullptr) {
    // A saved record is known to be on a write quorum, whatever these responses show.
    const bool needs_write_back = !is_saved_ && record_slots_.size() < kReadQuorum;
    const bool needs_piece_check =
        needs_write_back && !record_->blobs.empty() && piece_slots_.size() < kDataSlotCount;
    result.interval = resolve_range(range_, record_->get_object_size());
    const bool has_bytes = result.interval.begin < result.interval.end;
    if (has_bytes || needs_piece_check) {
      Result<BufferChain> bytes = co_await fetch_first_bytes(
          has_bytes ? result.interval : ByteInterval{0, 1}, needs_piece_check);
      if (!bytes) undecodable_tag_ = record_->version->tag;
      DODECA_CO_RETURN_IF_ERROR(bytes);
      if (has_bytes) result.first_bytes = std::move(*bytes);
    }
    if (needs_write_back) DODECA_CO_RETURN_IF_ERROR(co_await write_back());
    if (has_date_correction_) {
      undecodable_tag_ = record_->version->tag;
      co_return make_error(ErrorCode::kUnavailable, "the owners are correcting its date");
    }
  }
  if (record_ == nullptr || (record_->version->is_tombstone && !returns_tombstone_)) {
    co_return make_error(ErrorCode::kNotFound, "the key has no live version in bucket_id={}",
                         to_integer(key_.bucket));
  }
  result.record = std::move(*record_);
  result.reservation = std::move(reservation_);
  co_return result;
}

Task<Status> ReadAttempt::collect_records(SlotSet initial_slots) {
  auto send = [this, request = ReadRequest{.key = key_,
                                           .range = range_,
                                           .max_row_count = get_first_row_count(range_),
                                           .max_blob_count = BlobListCache::kMaxUncachedBlobCount,
                                           .accepts_stored_runs = true}](HolderIndex slot) mutable {
    request.header = route_.make_header(slot);
    return context_.connection.get_rpc_client().prepare_call(route_.holders[slot].address, request,
                                                             kReadRequestTimeout);
  };
  const auto handle = [this](HolderIndex slot, ReadResponse& response) {
    if (response.record && !is_valid_version(*response.record, key_))
      return ReplyOutcome::kExhausted;
    append_stored_blocks(response.stored_runs, response.blocks);
    discard_blocks(responses_[slot]);
    if (!try_reserve_blocks(response)) discard_blocks(response);
    responses_[slot] = std::move(response);
    return responses_[slot].is_synced ? ReplyOutcome::kAccepted : ReplyOutcome::kRetry;
  };
  return run_owner_round(context_.connection, route_,
                         {.initial_slots = initial_slots,
                          .hedge_policy = &context_.first_round_policy,
                          .retry_deadline = deadline_},
                         std::move(send), handle);
}

bool ReadAttempt::try_reserve_blocks(const ReadResponse& response) {
  const std::size_t response_bytes = count_block_bytes(response);
  const std::size_t stripe_bytes = kDataSlotCount * response_bytes;
  // Without a quorum, the read would occupy for seconds the memory that other groups' reads need.
  if (stripe_bytes > kCallerReservationSize &&
      get_responsive_slots(context_.connection, route_, kUnreachableDuration).size() <
          kReadQuorum) {
    return false;
  }
  std::size_t total_bytes = response_bytes;
  for (const ReadResponse& other : responses_) total_bytes += count_block_bytes(other);
  return total_bytes <= reservation_.get_size() ||
         (total_bytes <= stripe_bytes && reservation_.try_grow(stripe_bytes));
}

void ReadAttempt::choose_record() {
  for (ReadResponse& response : responses_) {
    if (!response.is_synced || !response.record) continue;
    if (record_ == nullptr || response.record->version->tag > record_->version->tag) {
      record_ = &*response.record;
      lacks_blob_list_ = response.omits_blob_list;
    }
  }
  for (int slot = 0; slot < kSlotCount && record_ != nullptr; ++slot) {
    ReadResponse& response = responses_[slot];
    if (!response.record || response.record->version->tag != record_->version->tag) {
      discard_blocks(response);
      continue;
    }
    if (response.has_pieces) piece_slots_.insert(slot);
    if (!response.is_synced) continue;
    record_slots_.insert(slot);
    is_saved_ |= response.record->is_saved;
  }
}

Task<Status> ReadAttempt::restore_blob_list() {
  if (const std::vector<BlobReference>* blobs = context_.blob_lists.find_blobs(record_->id)) {
    record_->blobs = *blobs;
    co_return Status{};
  }
  const auto send = [this](HolderIndex slot) {
    return context_.connection.get_rpc_client().prepare_call(
        route_.holders[slot].address, ReadRequest{route_.make_header(slot), key_, kEmptyRange},
        kReadRequestTimeout);
  };
  // An owner that has a higher version by now makes the read start again.
  const auto handle = [this](HolderIndex slot, ReadResponse& response) {
    if (!response.record || !is_valid_version(*response.record, key_))
      return ReplyOutcome::kExhausted;
    if (response.record->version->tag > record_->version->tag) superseding_slots_.insert(slot);
    if (response.record->id != record_->id) return ReplyOutcome::kExhausted;
    record_->blobs = std::move(response.record->blobs);
    return ReplyOutcome::kAccepted;
  };
  DODECA_CO_RETURN_IF_ERROR(co_await run_owner_round(
      context_.connection, route_,
      {.quorum_size = 1, .eligible_slots = record_slots_, .retry_deadline = deadline_}, send,
      handle));
  context_.blob_lists.insert_blobs(record_->id, record_->blobs);
  co_return Status{};
}

Task<Result<BufferChain>> ReadAttempt::fetch_first_bytes(ByteInterval interval,
                                                         bool requires_full_stripe) {
  const RowIndex row_count = std::max<RowIndex>(get_first_row_count(range_), 1);
  RowFetch fetch(context_, find_first_extent(*record_, interval, row_count), requires_full_stripe);
  fetch.limit_memory(reservation_, context_.connection.get_runtime().get_time() + kRetryTimeout);
  for (int slot = 0; slot < kSlotCount; ++slot) {
    fetch.add_blocks(route_, slot, responses_[slot].blocks);
    discard_blocks(responses_[slot]);
  }
  if (!fetch.is_complete()) {
    DODECA_CO_RETURN_IF_ERROR(co_await fetch.fetch_missing_blocks(key_, true));
  }
  if (should_cache_rows_) fetch.fill_cache();
  co_return fetch.decode_extent();
}

// The 8 blocks of one row prove 8 pieces only for an object of one row. For a larger one, the
// owners that count here must also report their whole pieces.
Task<Status> ReadAttempt::write_back() {
  count_rare_path("read writes a record back");
  ClusterConnection& connection = context_.connection;
  const bool has_confirmed_pieces =
      piece_slots_.size() >= kDataSlotCount ||
      (record_->blobs.size() <= 1 && record_->get_object_size() <= kRowSize);
  const SlotSet accepted_slots =
      has_confirmed_pieces ? record_slots_ : record_slots_ & piece_slots_;
  PutWriteRequest request{.record = *record_, .is_write_back = true};
  SlotSet incomplete_slots;
  const auto send = [&](HolderIndex slot) {
    request.header = route_.make_header(slot);
    request.should_repair = incomplete_slots.contains(slot);
    return connection.get_rpc_client().prepare_call(route_.holders[slot].address, request,
                                                    kReadRequestTimeout);
  };
  const auto handle = [&](HolderIndex slot, const PutWriteResponse& response) {
    const Tag& tag = record_->version->tag;
    if (response.highest_tag > tag) superseding_slots_.insert(slot);
    has_date_correction_ |= response.is_synced && response.highest_tag > tag &&
                            is_unrevised_copy(*response.highest_tag) &&
                            has_same_content(*response.highest_tag, tag);
    const bool has_pieces = has_confirmed_pieces || response.has_pieces;
    if (!has_pieces) incomplete_slots.insert(slot);
    return response.is_synced && has_pieces ? ReplyOutcome::kAccepted : ReplyOutcome::kRetry;
  };
  co_return co_await run_owner_round(
      connection, route_,
      {.accepted_slots = accepted_slots,
       .initial_slots = get_responsive_slots(connection, route_, kStalledDuration) - accepted_slots,
       .retry_deadline = deadline_},
      send, handle);
}

// A version that cannot be decoded may have been superseded and freed, or its pieces may be moving,
// so the read starts again. It fails when the same version is undecodable twice, and no owner
// has reported a higher one.
Task<Result<ReadResult>> read_under_route(ReadContext& context, const GroupRoute& route,
                                          const ReadParameters& parameters) {
  std::optional<Tag> previous_tag;
  SlotSet superseding_slots;
  for (int attempt_count = 1;; ++attempt_count) {
    ReadAttempt attempt(context, route, parameters);
    Result<ReadResult> result = co_await attempt.run(superseding_slots);
    const std::optional<Tag> tag = attempt.get_undecodable_tag();
    if (!tag || has_error_code(result, ErrorCode::kOverloaded)) co_return result;
    superseding_slots = attempt.get_superseding_slots();
    const bool has_timed_out = attempt_count >= kMinAttemptCount &&
                               context.connection.get_runtime().get_time() >= parameters.deadline;
    if ((tag == previous_tag && superseding_slots.empty()) || has_timed_out) {
      co_return make_error(ErrorCode::kUnavailable, "cannot decode the latest version: {}",
                           result.error().message);
    }
    count_rare_path("read restarts after an undecodable version");
    previous_tag = tag;
  }
}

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

}  // namespace

Task<Result<std::optional<WriteRecord>>> read_highest_record(ReadContext& context,
                                                             const GroupRoute& route,
                                                             ObjectKey key) {
  const TimePoint deadline = context.connection.get_runtime().get_time() + kRetryTimeout;
  const ReadParameters parameters{key, kEmptyRange, deadline, /*should_cache_rows=*/false,
                                  /*returns_tombstone=*/true};
  Result<ReadResult> result = co_await read_under_route(context, route, parameters);
  if (has_error_code(result, ErrorCode::kNotFound)) co_return std::nullopt;
  DODECA_CO_RETURN_IF_ERROR(result);
  co_return std::move(result->record);
}

Task<Result<ReadResult>> read_latest_version(ReadContext& context, const ObjectKey& key,
                                             ByteRange range) {
  const TimePoint deadline = context.connection.get_runtime().get_time() + kRetryTimeout;
  // Parts disappear without a tombstone of their own, and uploads are short-lived.
  const bool uses_cache = context.cache && key.kind == KeyKind::kObject;
  const ReadParameters parameters{key, range, deadline, uses_cache};
  if (uses_cache) return read_through_cache(context, parameters);
  return retry_while_fenced(context.connection, key, deadline,
                            [&context, parameters](const GroupRoute& route) {
                              return read_under_route(context, route, parameters);
                            });
}

}  // namespace dodeca
