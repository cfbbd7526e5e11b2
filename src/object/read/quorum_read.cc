#include "object/read/quorum_read.h"

#include "common/rare_path.h"
#include "object/cache/cached_read.h"
#include "object/consensus/dispute_settlement.h"
#include "object/read/version_resolver.h"
#include "record/register_key.h"
#include "record/version_history.h"

namespace dodeca {
namespace {

// A read makes this many attempts on changing versions, even if they outlast its deadline.
constexpr int kMinAttemptCount = 4;

// One pass through the steps of a read, under one changed_epoch.
class ReadAttempt {
 public:
  ReadAttempt(ReadContext& context, const GroupRoute& route, const ReadParameters& parameters)
      : context_(context),
        route_(route),
        parameters_(parameters),
        blob_reader_(context, route, parameters.range),
        resolver_(context, route, parameters.key, blob_reader_) {}

  Task<Result<ReadResult>> run(const ResolutionOptions& resolution);
  // Set if the attempt failed because its result needs a settlement. Tag{} is an absent key.
  const std::optional<Tag>& get_disputed_tag() const { return disputed_tag_; }
  // Set if the attempt failed because the chosen version could not be decoded.
  std::optional<Tag> get_undecodable_tag() const { return undecodable_tag_; }
  SlotSet get_superseding_slots() const { return resolver_.get_superseding_slots(); }

  // Set if the attempt failed because a link may hide the version that it has written back.
  bool is_overtaken() const { return is_overtaken_; }

 private:
  Task<Status> check_not_overtaken();
  Status check_not_disputed(const WriteRecord* record, const ResolutionOptions& resolution);

  ReadContext& context_;
  const GroupRoute& route_;
  const ReadParameters& parameters_;
  BlobReader blob_reader_;
  VersionResolver resolver_;
  std::optional<Tag> undecodable_tag_;
  std::optional<Tag> disputed_tag_;
  bool is_overtaken_ = false;
};

// The removal of the higher version may have missed this one. Only a ballot writes such a link.
Task<Status> ReadAttempt::check_not_overtaken() {
  const ObjectKey& key = parameters_.key;
  if (key.kind != KeyKind::kObject ||
      context_.connection.get_map()->find_versioning(key.bucket) == nullptr)
    co_return Status{};
  const auto promise =
      co_await read_highest_record(context_, route_, make_register_key(key, Register::kPromise));
  DODECA_CO_RETURN_IF_ERROR(promise);
  if (!*promise) co_return Status{};
  count_rare_path("read restarts after an overtaken write-back");
  is_overtaken_ = true;
  co_return make_error(ErrorCode::kUnavailable,
                       "later writes have overtaken each version that the read has found");
}

// Requires: 8 owners have `record`.
Status ReadAttempt::check_not_disputed(const WriteRecord* record,
                                       const ResolutionOptions& resolution) {
  if (!resolver_.is_disputed() || resolution.ignores_disputes) return {};
  const Tag tag = record != nullptr ? record->version->tag : Tag();
  if (tag == resolution.settled_tag) return {};
  disputed_tag_ = tag;
  return make_error(ErrorCode::kUnavailable,
                    "a rebase may replace each version that the read has found");
}

Task<Result<ReadResult>> ReadAttempt::run(const ResolutionOptions& resolution) {
  DODECA_CO_RETURN_IF_ERROR(co_await resolver_.collect_records(resolution.initial_slots));
  WriteRecord* record = resolver_.choose_record();
  ReadResult result;
  if (record != nullptr) {
    if (resolver_.lacks_blob_list()) {
      const Status status = co_await resolver_.restore_blob_list();
      if (has_error_code(status, ErrorCode::kUnavailable)) undecodable_tag_ = record->version->tag;
      DODECA_CO_RETURN_IF_ERROR(status);
    }
    result.interval = resolve_range(parameters_.range, record->get_object_size());
    const bool has_bytes = result.interval.begin < result.interval.end && !record->has_tails();
    if (has_bytes || resolver_.needs_piece_check()) {
      Result<BufferChain> bytes = co_await blob_reader_.fetch_first_bytes(
          *record, has_bytes ? result.interval : ByteInterval{0, 1}, resolver_.needs_piece_check(),
          parameters_.should_cache_rows);
      if (!bytes) undecodable_tag_ = record->version->tag;
      DODECA_CO_RETURN_IF_ERROR(bytes);
      if (has_bytes) result.first_bytes = std::move(*bytes);
    }
    if (resolver_.needs_write_back()) {
      DODECA_CO_RETURN_IF_ERROR(co_await resolver_.write_back());
      if (!get_superseding_slots().empty())
        DODECA_CO_RETURN_IF_ERROR(co_await check_not_overtaken());
    }
  }
  DODECA_CO_RETURN_IF_ERROR(check_not_disputed(record, resolution));
  const bool is_head = parameters_.key.kind == KeyKind::kObject;
  if (record == nullptr ||
      (!parameters_.returns_tombstone &&
       (is_head ? is_deleted(*record->version) : record->version->is_tombstone))) {
    co_return make_error(ErrorCode::kNotFound, "the key has no live version in bucket_id={}",
                         to_integer(parameters_.key.bucket));
  }
  result.record = std::move(*record);
  result.reservation = blob_reader_.take_reservation();
  result.prefetch_end = blob_reader_.get_prefetch_end();
  co_return result;
}

}  // namespace

// A version that cannot be decoded may have been superseded and freed, or its pieces may be moving,
// so the read starts again. It fails when the same version is undecodable twice, and no owner
// has reported a higher one.
Task<Result<ReadResult>> read_under_route(ReadContext& context, const GroupRoute& route,
                                          const ReadParameters& parameters) {
  std::optional<Tag> previous_tag;
  ResolutionOptions resolution = parameters.resolution;
  for (int attempt_count = 1;; ++attempt_count) {
    ReadAttempt attempt(context, route, parameters);
    Result<ReadResult> result = co_await attempt.run(resolution);
    const std::optional<Tag> tag = attempt.get_undecodable_tag();
    const std::optional<Tag>& disputed_tag = attempt.get_disputed_tag();
    if ((!tag && !disputed_tag && !attempt.is_overtaken()) ||
        has_error_code(result, ErrorCode::kOverloaded))
      co_return result;
    const SlotSet superseding_slots = resolution.initial_slots = attempt.get_superseding_slots();
    const bool has_timed_out = attempt_count >= kMinAttemptCount &&
                               context.connection.get_runtime().get_time() >= parameters.deadline;
    if (disputed_tag || attempt.is_overtaken()) {
      if (has_timed_out) co_return result;
      if (!disputed_tag) continue;
      const Result<bool> is_valid = co_await settle_dispute(context, parameters.key, *disputed_tag);
      DODECA_CO_RETURN_IF_ERROR(is_valid);
      if (*is_valid) resolution.settled_tag = disputed_tag;
      continue;
    }
    if ((tag == previous_tag && superseding_slots.empty()) || has_timed_out) {
      co_return make_error(ErrorCode::kUnavailable, "cannot decode the latest version: {}",
                           result.error().message);
    }
    count_rare_path("read restarts after an undecodable version");
    previous_tag = tag;
  }
}

Task<Result<std::optional<WriteRecord>>> read_highest_record(ReadContext& context,
                                                             const GroupRoute& route, ObjectKey key,
                                                             ResolutionOptions resolution) {
  const TimePoint deadline = context.connection.get_runtime().get_time() + kRetryTimeout;
  const ReadParameters parameters{key,
                                  kEmptyRange,
                                  deadline,
                                  /*should_cache_rows=*/false,
                                  /*returns_tombstone=*/true,
                                  std::move(resolution)};
  Result<ReadResult> result = co_await read_under_route(context, route, parameters);
  if (has_error_code(result, ErrorCode::kNotFound)) co_return std::nullopt;
  DODECA_CO_RETURN_IF_ERROR(result);
  co_return std::move(result->record);
}

Task<Result<ReadResult>> read_latest_version(ReadContext& context, const ObjectKey& key,
                                             ByteRange range, CachePolicy policy) {
  const TimePoint deadline = context.connection.get_runtime().get_time() + kRetryTimeout;
  // Parts disappear without a tombstone of their own, and uploads are short-lived.
  const bool uses_cache =
      context.cache && key.kind == KeyKind::kObject && policy == CachePolicy::kValidate;
  const ReadParameters parameters{key, range, deadline, uses_cache};
  if (uses_cache) return read_through_cache(context, parameters);
  return retry_while_fenced(context.connection, key, deadline,
                            [&context, parameters](const GroupRoute& route) {
                              return read_under_route(context, route, parameters);
                            });
}

}  // namespace dodeca
