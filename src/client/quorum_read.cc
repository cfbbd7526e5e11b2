#include "client/quorum_read.h"

#include "client/experiment.h"
#include "client/owner_round.h"
#include "common/rare_path.h"

namespace dodeca {
namespace {

const bool kCoalescesReads = get_experiment_value("DODECA_COALESCE") != 0;
const bool kSpreadsReads = get_experiment_value("DODECA_SPREAD") != 0;
ExperimentCounter reads{"reads"};
ExperimentCounter read_requests{"read_requests"};
ExperimentCounter hits{"hits"};
ExperimentCounter rejections{"rejections"};
ExperimentCounter coalesced_reads{"coalesced_reads"};

// An object of up to 1 MiB takes one round trip.
constexpr RowIndex kFirstRowCount = 2;
constexpr std::uint64_t kMaxBlobSize = 1ULL << 42;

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

struct ReadParameters {
  const ObjectKey& key;
  ByteRange range;
  TimePoint deadline;
  bool should_cache_rows = true;
};

// One pass through the steps of a read, under one changed_epoch.
class ReadAttempt {
 public:
  ReadAttempt(ReadContext& context, const GroupRoute& route, const ReadParameters& parameters)
      : context_(context),
        route_(route),
        key_(parameters.key),
        range_(parameters.range),
        deadline_(parameters.deadline),
        should_cache_rows_(parameters.should_cache_rows) {}

  Task<Result<ReadResult>> run();
  // Set if the attempt failed because the chosen version could not be decoded.
  std::optional<Tag> get_undecodable_tag() const { return undecodable_tag_; }

 private:
  Task<Status> collect_records();
  void choose_record();
  Task<Status> restore_blob_list();
  Task<Result<BufferChain>> fetch_first_bytes(ByteInterval interval, bool requires_full_stripe);
  Task<Status> write_back();

  ReadContext& context_;
  const GroupRoute& route_;
  const ObjectKey& key_;
  ByteRange range_;
  TimePoint deadline_;
  bool should_cache_rows_;

  std::array<ReadResponse, kSlotCount> responses_;
  WriteRecord* record_ = nullptr;  // The highest one in a synced response.
  SlotSet record_slots_;           // The synced owners that hold `record_`.
  SlotSet piece_slots_;            // The owners that hold `record_` and its pieces.
  bool is_saved_ = false;
  bool lacks_blob_list_ = false;
  std::optional<Tag> undecodable_tag_;
};

Task<Result<ReadResult>> ReadAttempt::run() {
  DODECA_CO_RETURN_IF_ERROR(co_await collect_records());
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
    if (needs_write_back) {
      DODECA_CO_RETURN_IF_ERROR(co_await write_back());
    }
  }
  if (record_ == nullptr || record_->version->is_tombstone) {
    co_return make_error(ErrorCode::kNotFound, "the key has no live version in bucket_id={}",
                         to_integer(key_.bucket));
  }
  result.record = std::move(*record_);
  co_return result;
}

Task<Status> ReadAttempt::collect_records() {
  auto send = [this, request = ReadRequest{.key = key_,
                                           .range = range_,
                                           .max_row_count = get_first_row_count(range_),
                                           .max_blob_count = BlobListCache::kMaxUncachedBlobCount,
                                           .accepts_stored_runs = true}](HolderIndex slot) mutable {
    read_requests.increment();
    request.header = route_.make_header(slot);
    return context_.connection.get_rpc_client().call(route_.holders[slot].address, request,
                                                     kReadRequestTimeout);
  };
  const auto handle = [this](HolderIndex slot, ReadResponse& response) {
    if (response.record && !is_valid_version(*response.record, key_)) return Verdict::kExhausted;
    append_stored_blocks(response.stored_runs, response.blocks);
    responses_[slot] = std::move(response);
    return responses_[slot].is_synced ? Verdict::kAccepted : Verdict::kRetry;
  };
  SlotSet initial_slots;
  if (kSpreadsReads) {
    const auto first_slot = context_.connection.get_runtime().draw_random() % kSlotCount;
    for (int offset = 0; offset < kReadQuorum; ++offset)
      initial_slots.insert((first_slot + offset) % kSlotCount);
  }
  return run_owner_round(context_.connection, route_,
                         {.initial_slots = initial_slots & route_.available_slots,
                          .hedge_policy = &context_.first_round_policy,
                          .retry_deadline = deadline_},
                         std::move(send), handle);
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
      response.blocks.clear();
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
    return context_.connection.get_rpc_client().call(
        route_.holders[slot].address, ReadRequest{route_.make_header(slot), key_, kEmptyRange},
        kReadRequestTimeout);
  };
  // An owner that has a higher version by now makes the read start again.
  const auto handle = [this](HolderIndex, ReadResponse& response) {
    if (!response.record || response.record->id != record_->id ||
        !is_valid_version(*response.record, key_)) {
      return Verdict::kExhausted;
    }
    record_->blobs = std::move(response.record->blobs);
    return Verdict::kAccepted;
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
  for (int slot = 0; slot < kSlotCount; ++slot) {
    fetch.add_blocks(route_, slot, responses_[slot].blocks);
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
    return connection.get_rpc_client().call(route_.holders[slot].address, request,
                                            kReadRequestTimeout);
  };
  const auto handle = [&](HolderIndex slot, const PutWriteResponse& response) {
    const bool has_pieces = has_confirmed_pieces || response.has_pieces;
    if (!has_pieces) incomplete_slots.insert(slot);
    return response.is_synced && has_pieces ? Verdict::kAccepted : Verdict::kRetry;
  };
  co_return co_await run_owner_round(
      connection, route_,
      {.accepted_slots = accepted_slots,
       .initial_slots = get_responsive_slots(connection, route_, kStalledSilence) - accepted_slots,
       .retry_deadline = deadline_},
      send, handle);
}

// A version that cannot be decoded may have been superseded and freed, or its pieces may be moving,
// so the read starts again. It fails when the same version is undecodable twice.
Task<Result<ReadResult>> read_under_route(ReadContext& context, const GroupRoute& route,
                                          const ReadParameters& parameters) {
  std::optional<Tag> previous_tag;
  while (true) {
    ReadAttempt attempt(context, route, parameters);
    Result<ReadResult> result = co_await attempt.run();
    const std::optional<Tag> tag = attempt.get_undecodable_tag();
    if (!tag) co_return result;
    if (tag == previous_tag || context.connection.get_runtime().get_time() >= parameters.deadline) {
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

Task<Result<ReadResult>> read_through_cache(ReadContext& context, const GroupRoute& route,
                                            ReadParameters parameters) {
  ObjectCache& cache = *context.cache;
  const auto [record, is_stable] = cache.find_version(parameters.key);
  std::optional<ReadResult> cached_result;
  if (record && is_stable) cached_result = find_cached_bytes(cache, *record, parameters.range);
  if (cached_result) {
    const Result<bool> is_latest =
        co_await context.validator.validate_version(route, *record, parameters.deadline);
    DODECA_CO_RETURN_IF_ERROR(is_latest);
    if (*is_latest) {
      hits.increment();
      count_rare_path("cache serves a read");
      cached_result->record = *record;
      co_return std::move(*cached_result);
    }
    rejections.increment();
    count_rare_path("validation rejects a cached version");
  }
  if (!is_stable) count_rare_path("read bypasses the cache for a changing key");
  parameters.should_cache_rows = is_stable;
  Result<ReadResult> result = co_await read_under_route(context, route, parameters);
  if (!result && !has_error_code(result, ErrorCode::kNotFound)) co_return result;
  if (record && result && result->record.id == record->id) co_return result;
  if (record) cache.report_outdated_version(*record);
  if (result) cache.insert_version(result->record);
  co_return result;
}

Task<Result<ReadResult>> read_without_coalescing(ReadContext& context, const ObjectKey& key,
                                                 ByteRange range) {
  const TimePoint deadline = context.connection.get_runtime().get_time() + kRetryTimeout;
  // Parts disappear without a tombstone of their own, and uploads are short-lived.
  const bool uses_cache = context.cache && key.kind == KeyKind::kObject;
  return retry_while_fenced(
      context.connection, key, deadline,
      [&context, uses_cache,
       parameters = ReadParameters{key, range, deadline, uses_cache}](const GroupRoute& route) {
        return uses_cache ? read_through_cache(context, route, parameters)
                          : read_under_route(context, route, parameters);
      });
}

// The whole-object reads that wait for the next round, by the key of each running round.
thread_local std::map<ObjectKey, std::vector<Future<Result<ReadResult>>>> waiting_reads;
thread_local TaskScope coalesced_rounds;

Task<> run_coalesced_rounds(ReadContext& context, ObjectKey key) {
  const auto position = waiting_reads.find(key);
  while (!position->second.empty()) {
    const auto futures = std::exchange(position->second, {});
    Result<ReadResult> result = co_await read_without_coalescing(context, key, {});
    for (std::size_t index = 1; index < futures.size(); ++index) {
      coalesced_reads.increment();
      futures[index].set_value(result);
    }
    futures.front().set_value(std::move(result));
  }
  waiting_reads.erase(position);
}

Task<Result<ReadResult>> read_with_coalescing(ReadContext& context, const ObjectKey& key) {
  const auto [position, is_first] = waiting_reads.try_emplace(key);
  const Future<Result<ReadResult>> future = position->second.emplace_back();
  if (is_first) coalesced_rounds.spawn(run_coalesced_rounds(context, key));
  co_return co_await future;
}

}  // namespace

Task<Result<ReadResult>> read_latest_version(ReadContext& context, const ObjectKey& key,
                                             ByteRange range) {
  reads.increment();
  const bool is_whole_object = range.offset == 0 && range.length == UINT64_MAX;
  return kCoalescesReads && is_whole_object ? read_with_coalescing(context, key)
                                            : read_without_coalescing(context, key, range);
}

}  // namespace dodeca
