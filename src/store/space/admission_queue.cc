#include "store/space/admission_queue.h"

#include "common/rare_path.h"
#include "record/index_name.h"
#include "store/index/index_queries.h"
#include "store/index/version_keys.h"

namespace dodeca::store {
namespace {

constexpr Duration kMaxWaitDuration = 3s;
constexpr Duration kQueuedRecordPollInterval = 2ms;

// Empty for shard records, which are few and must succeed on a full disk.
std::optional<SpaceClass> classify_record(const LogRecord& record, WriteOptions options) {
  if (record.find_id() == nullptr) return std::nullopt;
  if (!record.runs.empty()) {
    return options.is_background() ? SpaceClass::kRepairBlocks : SpaceClass::kClientBlocks;
  }
  const auto* mutation = std::get_if<WriteMutation>(&record.mutation);
  if (mutation == nullptr) return SpaceClass::kMetadata;
  const WriteRecord& write = mutation->write;
  if (write.version)
    return write.version->is_tombstone ? SpaceClass::kDeletion : SpaceClass::kMetadata;
  // An empty object starts here, so the stage is refused before any commit is.
  return write.is_staged_deletion ? SpaceClass::kDeletion : SpaceClass::kRepairBlocks;
}

// Whether `record`, which has no blocks, supersedes or advances a stored write, so that it adds no
// live bytes in the end. That covers the deletion of an object and a read's write-back.
bool replaces_stored_write(IndexTables& tables, const LogRecord& record) {
  const auto* mutation = std::get_if<WriteMutation>(&record.mutation);
  if (mutation == nullptr) return false;
  const auto is_stored = [&](const ObjectKey& key) {
    return !get_visible_entry(tables, record.shard.group, key).is_empty();
  };
  const ObjectKey& key = mutation->write.key;
  // A conditional DELETE first writes the two registers of the object's key.
  return is_stored(key) || (key.is_register() && is_stored({key.bucket, key.name}));
}

// Whether `record`, which replaces a stored write, is sure to free space: it is a commit, or it
// stages the deletion of a piece that is much larger than its own `size`.
bool frees_space(IndexTables& tables, const LogRecord& record, std::uint64_t size) {
  constexpr std::uint64_t kMinPieceFactor = 16;
  const WriteRecord& write = std::get<WriteMutation>(record.mutation).write;
  if (write.version) return true;
  const std::optional<StoredWrite> stored =
      query_highest_version(tables, record.shard.group, write.key);
  return stored && stored->record.get_object_size() / kDataSlotCount >= kMinPieceFactor * size;
}

}  // namespace

Future<Result<MutationResult>> make_completed_mutation(Result<MutationResult> result) {
  Future<Result<MutationResult>> mutation;
  mutation.set_value(std::move(result));
  return mutation;
}

AdmissionQueue::AdmissionQueue(StoreContext& context, LogWriter& log)
    : context_(context), log_(log) {
  tasks_.spawn(run_admissions());
}

Future<Result<MutationResult>> AdmissionQueue::submit_record(LogRecord&& record,
                                                             EncodedRecord encoded,
                                                             WriteOptions options) {
  Status status;
  const auto check = [&] {
    status = check_space(record, encoded.total_size, options, /*is_overdue=*/false);
  };
  const bool is_decided = context_.tables.reader.try_step(std::ref(check));
  if (is_decided && has_error_code(status, ErrorCode::kNoSpace) &&
      !make_room_for_deletion(record, options))
    return make_completed_mutation(Failure(status.error()));
  if (is_decided && status && queue_.empty()) {
    auto mutation = log_.append_record(std::move(record), std::move(encoded), options);
    return options.sync == SyncPolicy::kStreamed ? make_completed_mutation(MutationResult())
                                                 : mutation;
  }
  count_rare_path("a record waits for reclamation");
  if (options.sync == SyncPolicy::kStreamed) options.sync = SyncPolicy::kImmediate;
  waiting_bytes_ += encoded.total_size;
  queue_.push_back({std::move(record),
                    std::move(encoded),
                    options,
                    context_.runtime.get_time() + kMaxWaitDuration,
                    {}});
  record_added_.notify_all();
  return queue_.back().result;
}

Task<> AdmissionQueue::wait_for_queued_records() {
  const std::uint64_t end_count = taken_count_ + queue_.size();
  while (taken_count_ < end_count) co_await record_taken_.wait();
  co_await log_.wait_for_queued_records();
}

void AdmissionQueue::close() {
  tasks_.cancel_all();
  while (!queue_.empty()) {
    take_first_record().result.set_value(
        make_error(ErrorCode::kUnavailable, "the store is closed"));
  }
}

Status AdmissionQueue::check_space(const LogRecord& record, std::uint64_t size,
                                   WriteOptions options, bool is_overdue) {
  const std::optional<SpaceClass> space_class = classify_record(record, options);
  if (!space_class || options.space_limit == SpaceLimit::kNone) return {};
  const std::uint64_t queued_bytes = log_.get_queued_bytes(WriteUrgency::kClient) +
                                     log_.get_queued_bytes(WriteUrgency::kBackground);
  const auto refuse_record = [&](std::uint64_t used_bytes, std::uint64_t limit) {
    return make_error(context_.is_reclaiming ? ErrorCode::kOverloaded : ErrorCode::kNoSpace,
                      "disk is full: used_bytes={} record_size={} limit={} is_reclaiming={}",
                      used_bytes, size, limit, context_.is_reclaiming);
  };
  const auto check_limit = [&](std::uint64_t stored_bytes, std::uint64_t limit) -> Status {
    if (stored_bytes + queued_bytes + size <= limit && !context_.tables.is_write_back_blocked())
      return {};
    return refuse_record(stored_bytes + queued_bytes, limit);
  };
  const SpaceBudget& budget = context_.budget;
  const std::uint64_t log_bytes = context_.get_log_directory_bytes();
  const auto get_limit = [&](SpaceClass limit_class) {
    return std::min(budget.get_limit(limit_class), budget.get_compaction_limit());
  };
  Status status = check_limit(log_bytes, get_limit(*space_class));
  if (!status && context_.slow_tier && !record.runs.empty() && !context_.is_reclaiming) {
    // Blocks leave the fast directory only after a further record has sealed their segment.
    const IndexTables& tables = context_.tables;
    const std::uint64_t open_bytes =
        tables.segments.get_value(tables.index_header.position.segment).size;
    if (log_bytes + queued_bytes <= get_limit(*space_class) + open_bytes)
      status = check_limit(log_bytes, get_limit(SpaceClass::kMetadata));
  }
  if (status && context_.slow_tier) {
    status =
        check_limit(context_.get_used_bytes(), context_.slow_tier->budget.get_limit(*space_class));
  }
  const std::uint64_t queued_head_bytes = log_.get_queued_head_bytes();
  const std::uint64_t peak_size = budget.get_peak_size(
      context_.get_log_size() + queued_bytes, context_.get_unflushed_bytes() + queued_head_bytes);
  const bool lacks_index_room =
      record.runs.empty() && peak_size > budget.get_peak_size_limit(/*is_preferred=*/false);
  if (status && !lacks_index_room) return status;
  context_.request_reclamation();
  // A flush replaces the estimate in peak_size with a measurement.
  if (lacks_index_room && context_.is_early_flush_due(queued_head_bytes))
    context_.is_reclaiming = true;
  if (lacks_index_room)
    status = refuse_record(peak_size, budget.get_peak_size_limit(/*is_preferred=*/false));
  if (lacks_index_room && context_.is_reclaiming && !is_overdue) return status;
  const bool is_replacement =
      *space_class <= SpaceClass::kMetadata && (options.space_limit == SpaceLimit::kReplacement ||
                                                replaces_stored_write(context_.tables, record));
  const bool is_required = options.space_limit == SpaceLimit::kFileSystem && record.runs.empty();
  if (!is_replacement && !is_required) return status;
  if (lacks_index_room && !is_required && !may_take_index_room(record, size, options, peak_size))
    return status;
  if (!context_.is_reclaiming) {
    return check_limit(log_bytes,
                       budget.get_file_system_limit(is_replacement ? SpaceClass::kDeletion
                                                                   : SpaceClass::kMetadata));
  }
  // A compaction that has lost its room would never run again. A sync does not wait for the quota,
  // because that would hold up each of its group's requests.
  return check_limit(log_bytes, is_required || is_overdue ? budget.get_compaction_limit()
                                                          : get_limit(SpaceClass::kDeletion));
}

bool AdmissionQueue::may_take_index_room(const LogRecord& record, std::uint64_t size,
                                         WriteOptions options, std::uint64_t peak_size) {
  if (options.is_background()) return false;
  const SpaceBudget& budget = context_.budget;
  const bool is_preferred = frees_space(context_.tables, record, size);
  if (peak_size <= budget.get_peak_size_limit(is_preferred)) return true;
  std::uint64_t garbage_count = 0;
  for (const auto& [id, group] : context_.tables.groups.get_values())
    garbage_count += group.shard ? group.shard->garbage_records.count : 0;
  return garbage_count * size + log_.get_queued_head_bytes() <=
         budget.get_garbage_limit(is_preferred);
}

bool AdmissionQueue::make_room_for_deletion(const LogRecord& record, WriteOptions options) {
  if (classify_record(record, options) != SpaceClass::kDeletion ||
      !context_.retained_blobs.release_tiny_blobs()) {
    return false;
  }
  count_rare_path("a deletion ends the retention of tiny blobs");
  context_.is_reclaiming = true;
  context_.request_reclamation();
  return true;
}

AdmissionQueue::WaitingRecord AdmissionQueue::take_first_record() {
  WaitingRecord waiting = std::move(queue_.front());
  queue_.pop_front();
  DODECA_CHECK(waiting_bytes_ >= waiting.encoded.total_size);
  waiting_bytes_ -= waiting.encoded.total_size;
  ++taken_count_;
  record_taken_.notify_all();
  return waiting;
}

Task<> AdmissionQueue::run_admissions() {
  while (true) {
    while (queue_.empty()) co_await record_added_.wait();
    const WaitingRecord& first = queue_.front();
    const bool is_overdue = context_.runtime.get_time() >= first.deadline;
    const Status status = co_await context_.tables.run_step([&] {
      return check_space(first.record, first.encoded.total_size, first.options, is_overdue);
    });
    if (has_error_code(status, ErrorCode::kNoSpace) &&
        make_room_for_deletion(first.record, first.options))
      continue;
    if (has_error_code(status, ErrorCode::kOverloaded) && !is_overdue) {
      co_await context_.reclamation_advanced.wait_until(context_.runtime, first.deadline);
      // The next check can request another pass, which has nothing to do until the queued records
      // are applied. Without a timer, the two tasks would keep the event loop from completing
      // those.
      if (!context_.is_reclaiming && log_.get_queued_head_bytes() > 0)
        co_await context_.runtime.sleep_for(kQueuedRecordPollInterval);
      continue;
    }
    WaitingRecord waiting = take_first_record();
    if (!status) {
      waiting.result.set_value(Failure(status.error()));
      continue;
    }
    log_.append_record(std::move(waiting.record), std::move(waiting.encoded), waiting.options)
        .set_callback([result = waiting.result](Result<MutationResult> outcome) {
          result.set_value(std::move(outcome));
        });
  }
}

}  // namespace dodeca::store
