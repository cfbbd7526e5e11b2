#include "object/cache/cached_read.h"

#include "common/rare_path.h"
#include "object/cache/home_client.h"
#include "object/cache/read_copy.h"
#include "object/read/blob_reader.h"
#include "record/group_range.h"

namespace dodeca {
namespace {

constexpr Duration kCachedVersionTimeout = 50ms;
constexpr Duration kCachedVersionPollInterval = 1ms;
// The reads of larger objects take time to transfer, however idle the owners are.
constexpr std::uint64_t kMaxTimedObjectSize = 64 << 10;

// A version that is on 8 owners, with the first bytes of the range. It may be outdated.
struct Candidate {
  const Tag& get_tag() const { return record->version->tag; }
  ReadResult take_result() {
    result.record = *record;
    return std::move(result);
  }

  std::shared_ptr<const WriteRecord> record;
  ReadResult result;  // Without its record.
  Buffer content;     // Of a copy from a home.
};

// Returns nothing unless the first bytes are cached too: fetching them after a validation would
// cost more than a full read.
std::optional<Candidate> find_cached_bytes(ObjectCache& cache,
                                           std::shared_ptr<const WriteRecord> record,
                                           ByteRange range) {
  if (!record) return std::nullopt;
  const ByteInterval interval = resolve_range(range, record->get_object_size());
  if (interval.begin == interval.end || record->has_tails())
    return Candidate{std::move(record), {.interval = interval}};
  const BlobExtent extent = find_first_extent(*record, interval, get_first_row_count(range));
  std::optional<BufferChain> bytes = cache.find_bytes(extent.blob.id, extent.interval);
  if (!bytes) return std::nullopt;
  return Candidate{std::move(record), {.interval = interval, .first_bytes = std::move(*bytes)}};
}

// Returns the cached version of `key` once it has reached `tag`, or null. Waiting for a write of
// this gateway is faster than a full read, which would have to write the same record back.
Task<std::shared_ptr<const WriteRecord>> wait_for_cached_version(ReadContext& context,
                                                                 const ObjectKey& key,
                                                                 const Tag& tag) {
  Runtime& runtime = context.connection.get_runtime();
  const TimePoint deadline = runtime.get_time() + kCachedVersionTimeout;
  while (true) {
    const CachedVersion cached = context.cache->peek_version(key, tag.write_id);
    if (cached.record && cached.record->version->tag >= tag) co_return cached.record;
    if (!cached.is_write_running || runtime.get_time() >= deadline) co_return nullptr;
    // The write may run on another thread.
    co_await runtime.sleep_for(kCachedVersionPollInterval);
  }
}

// A copy is sent whole, so it serves a range only if that is a good part of it.
std::uint64_t get_max_content_size(ByteRange range) {
  if (range.length == 0) return 0;
  return std::clamp(4 * std::min(range.length, kMaxCopySize), 2 * kMaxBlockSize, kMaxCopySize);
}

// One attempt, under one route, of a read whose cached version the monitors have not confirmed. It
// tries the home's copy, the validation by 6 owners and the full read, in that order.
class CachedRead {
 public:
  CachedRead(ReadContext& context, const GroupRoute& route, const ReadParameters& parameters,
             const CachedVersion& cached, std::uint64_t key_hash)
      : context_(context),
        route_(route),
        parameters_(parameters),
        cached_(cached),
        key_hash_(key_hash) {}

  Task<Result<ReadResult>> run();

 private:
  bool may_find_copy() const;
  // Returns whether the monitors confirm `candidate_` by the home's mark.
  Task<bool> consult_home(bool uses_witness);
  void adopt_copy();
  // Resets `candidate_` unless it is the latest version.
  Task<Status> validate_at_owners();
  Task<Result<ReadResult>> read_from_owners();
  // Returns `candidate_`, which is validated.
  ReadResult serve_candidate(CacheOutcome outcome, CleanMark mark);
  // `latest` is null if the key has no live version.
  void update_home(const ReadResult* latest);

  ReadContext& context_;
  ObjectCache& cache_ = *context_.cache;
  AnnouncementFeeds& feeds_ = cache_.get_feeds();
  const GroupRoute& route_;
  const ReadParameters& parameters_;
  const CachedVersion& cached_;
  const std::uint64_t key_hash_;

  std::optional<Candidate> candidate_;
  std::optional<HomeReply> home_;
  bool is_copy_corrupt_ = false;
  bool is_from_copy_ = false;
  // Of `candidate_`, after a validation that has found no staged write.
  CleanMark clean_mark_;
  ReadMark read_mark_;
};

Task<Result<ReadResult>> CachedRead::run() {
  if (cached_.is_stable) {
    candidate_ = find_cached_bytes(cache_, cached_.record, parameters_.range);
  } else {
    count_rare_path("read bypasses the cache for a changing key");
  }
  if (context_.homes && context_.homes->is_enabled()) {
    const bool uses_witness = context_.witness->is_worthwhile();
    if (uses_witness &&
        feeds_.is_recently_announced(key_hash_, context_.connection.get_runtime().get_time())) {
      // The home does not have that write yet. It supersedes a version that was clean before, and
      // only a write of this gateway will enter the cache.
      count_rare_path("read skips the home during a write");
      if (cached_.clean_mark.time > 0 && !cached_.is_write_running) candidate_.reset();
    } else if (candidate_
                   ? uses_witness
                   : may_find_copy() && (uses_witness || context_.homes->may_have_persistent_home(
                                                             route_, key_hash_))) {
      if (co_await consult_home(uses_witness)) {
        count_rare_path("witness confirms a read copy");
        co_return serve_candidate(CacheOutcome::kCopyMark,
                                  feeds_.convert_mark(key_hash_, home_->mark));
      }
    }
  }
  if (candidate_) DODECA_CO_RETURN_IF_ERROR(co_await validate_at_owners());
  if (!candidate_) co_return co_await read_from_owners();
  count_rare_path(is_from_copy_ ? "owners confirm a read copy" : "cache serves a read");
  co_return serve_candidate(is_from_copy_ ? CacheOutcome::kCopyOwners : CacheOutcome::kOwners,
                            clean_mark_);
}

bool CachedRead::may_find_copy() const {
  const ByteRange& range = parameters_.range;
  if (range.length == 0) return true;
  return range.offset.value_or(0) < kMaxCopySize &&
         (range.length <= kMaxCopySize || range.length == ByteRange{}.length) &&
         (!cached_.record || cached_.record->get_object_size() <= get_max_content_size(range));
}

Task<bool> CachedRead::consult_home(bool uses_witness) {
  AnnouncementFeeds::Read read{.key_hash = static_cast<KeyHash>(key_hash_)};
  if (uses_witness) context_.witness->begin_read(read);
  GetCopyRequest request{.key_hash = key_hash_,
                         .max_content_size = get_max_content_size(parameters_.range)};
  if (candidate_) request.known_tag = candidate_->get_tag();
  home_ = co_await context_.homes->fetch_copy(route_, std::move(request));
  if (!home_) co_return false;
  if (home_->copy && home_->tag) adopt_copy();
  if (!uses_witness || !candidate_ || home_->tag != candidate_->get_tag()) co_return false;
  read.copy_mark = &home_->mark;
  co_return co_await context_.witness->confirm_read(read);
}

void CachedRead::adopt_copy() {
  candidate_.reset();
  std::optional<VerifiedCopy> copy = verify_copy(*home_->copy, parameters_.key, *home_->tag);
  home_->copy.reset();
  if (!copy) {
    count_rare_path("reader rejects a corrupt copy");
    is_copy_corrupt_ = true;
    return;
  }
  ReadResult result{.interval = resolve_range(parameters_.range, copy->record.get_object_size())};
  if (const auto [begin, end] = result.interval; begin < end) {
    result.reservation = {context_.block_memory, kCallerReservationSize};
    if (!copy->content || !result.reservation.try_grow(copy->content->size())) return;
    result.first_bytes = {copy->content->get_slice(begin, end - begin)};
    // The caller reserves only the range, and a slice keeps the whole copy.
    if (copy->content->size() > std::max<std::uint64_t>(end - begin, kCallerReservationSize))
      result.first_bytes = {Buffer::copy_from(result.first_bytes.front().get_view())};
  }
  is_from_copy_ = true;
  candidate_ = {std::make_shared<const WriteRecord>(std::move(copy->record)), std::move(result),
                copy->content.value_or(Buffer())};
}

Task<Status> CachedRead::validate_at_owners() {
  Runtime& runtime = context_.connection.get_runtime();
  // The validation fails if this map has another witness_epoch than that of the route.
  const CleanMark mark = feeds_.make_clean_mark(*context_.connection.get_map());
  std::vector<FeedCursor> cursors = home_ ? feeds_.list_cursors() : std::vector<FeedCursor>();
  const TimePoint start_time = runtime.get_time();
  const Result<LatestTag> latest =
      co_await context_.validator.find_latest_tag(route_, parameters_.key, parameters_.deadline);
  DODECA_CO_RETURN_IF_ERROR(latest);
  feeds_.record_owner_latency(runtime.get_time() - start_time);
  if (latest->tag != candidate_->get_tag()) {
    std::shared_ptr<const WriteRecord> record;
    // A cached version above a copy can be as outdated as that, unless it has arrived since.
    if (latest->tag > candidate_->get_tag() &&
        (!cached_.record || latest->tag >= cached_.record->version->tag)) {
      record = co_await wait_for_cached_version(context_, parameters_.key, *latest->tag);
    }
    candidate_ = find_cached_bytes(cache_, std::move(record), parameters_.range);
    is_from_copy_ = false;
    count_rare_path(candidate_ ? "cache serves a version that it got during the read"
                               : "validation rejects a cached version");
  }
  if (candidate_ && !latest->has_staged_writes) {
    clean_mark_ = mark;
    read_mark_ = {mark.witness_epoch, std::move(cursors)};
  }
  co_return Status{};
}

Task<Result<ReadResult>> CachedRead::read_from_owners() {
  Runtime& runtime = context_.connection.get_runtime();
  cache_.count_read(CacheOutcome::kMiss);
  ReadParameters parameters = parameters_;
  parameters.should_cache_rows = cached_.is_stable;
  const TimePoint start_time = runtime.get_time();
  Result<ReadResult> result = co_await read_under_route(context_, route_, parameters);
  if (!result && !has_error_code(result, ErrorCode::kNotFound)) co_return result;
  if (context_.homes && result && result->record.get_object_size() <= kMaxTimedObjectSize) {
    feeds_.record_owner_latency(runtime.get_time() - start_time);
  }
  update_home(result ? &*result : nullptr);
  const std::shared_ptr<const WriteRecord>& record = cached_.record;
  if (record && result && result->record.id == record->id) co_return result;
  if (record) cache_.report_outdated_version(*record);
  if (result) cache_.insert_version(result->record);
  co_return result;
}

ReadResult CachedRead::serve_candidate(CacheOutcome outcome, CleanMark mark) {
  cache_.count_read(outcome);
  const WriteRecord& record = *candidate_->record;
  if (is_from_copy_) {
    const Buffer& content = candidate_->content;
    for (RowIndex row = 0; cached_.is_stable && row < get_row_count(content.size()); ++row) {
      if (!cache_.admit_row(record.blobs.front(), row)) continue;
      cache_.insert_row(record.blobs.front(), row, std::array{content.get_suffix(row * kRowSize)});
    }
    cache_.insert_version(record);
  }
  cache_.mark_version_clean(record, mark);
  ReadResult result = candidate_->take_result();
  update_home(&result);
  return result;
}

void CachedRead::update_home(const ReadResult* latest) {
  if (!home_) return;
  PutCopyRequest request{.key_hash = key_hash_, .mark = std::move(read_mark_)};
  const bool is_current =
      latest != nullptr && !is_copy_corrupt_ && home_->tag == latest->record.version->tag;
  if (!is_current) request.invalid_tag = home_->tag;
  if (latest != nullptr) {
    const WriteRecord& record = latest->record;
    request.tag = record.version->tag;
    const bool has_content = is_content_copyable(record) &&
                             get_total_size(latest->first_bytes) == record.get_object_size();
    const bool adds_to_copy =
        !is_current || home_->is_from_second_home || (has_content && !home_->has_content);
    if (home_->admits_copy && adds_to_copy && !record.has_tails() &&
        record.blobs.size() <= BlobListCache::kMaxUncachedBlobCount) {
      request.copy = encode_copy(record, has_content ? latest->first_bytes : BufferChain());
    }
  }
  if (request.invalid_tag || request.copy || (is_current && !request.mark.cursors.empty())) {
    context_.homes->send_copy(route_, std::move(request), is_current && home_->is_from_second_home);
  }
}

Task<Result<ReadResult>> run_cached_read(ReadContext& context, const GroupRoute& route,
                                         const ReadParameters& parameters,
                                         const CachedVersion& cached, std::uint64_t key_hash) {
  CachedRead read(context, route, parameters, cached, key_hash);
  co_return co_await read.run();
}

}  // namespace

Task<Result<ReadResult>> read_through_cache(ReadContext& context, ReadParameters parameters) {
  ObjectCache& cache = *context.cache;
  const auto token = cache.get_feeds().acquire_validation_token();
  const std::uint64_t key_hash = compute_long_key_hash(parameters.key);
  const CachedVersion cached = cache.find_version(parameters.key);
  if (cached.is_stable && cached.clean_mark.time > 0 && context.witness->is_worthwhile()) {
    if (auto candidate = find_cached_bytes(cache, cached.record, parameters.range)) {
      AnnouncementFeeds::Read read{static_cast<KeyHash>(key_hash), cached.clean_mark};
      if (co_await context.witness->confirm_read(read)) {
        count_rare_path("witness confirms a cached version");
        cache.count_read(CacheOutcome::kMonitors);
        co_return candidate->take_result();
      }
    }
  }
  const auto attempt = [&](const GroupRoute& route) {
    return run_cached_read(context, route, parameters, cached, key_hash);
  };
  co_return co_await retry_while_fenced(context.connection, parameters.key, parameters.deadline,
                                        attempt);
}

}  // namespace dodeca
