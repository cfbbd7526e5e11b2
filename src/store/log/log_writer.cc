#include "store/log/log_writer.h"

#include <ranges>

#include "common/prefetch.h"

namespace dodeca::store {
namespace {

// A batch is applied to the index without a suspension. But at most one completes per iteration of
// the event loop, so the queue grows without end if one iteration receives more records than this.
constexpr std::size_t kMaxBatchRecordCount = 4096;
// Clients' records of either size amortize a sync, so their batch starts without a delay.
constexpr std::size_t kUnpacedRecordCount = 16;
constexpr std::uint64_t kUnpacedBytes = 256 << 10;
constexpr Duration kMaxDeferral = 20ms;
// A sync of a segment costs three device writes, which only a batch of this size amortizes.
constexpr std::uint64_t kStreamedBatchBytes = 2 << 20;
constexpr Duration kMaxStreamedDeferral = 400ms;
// For this long after a client's record, a batch takes only kSharedBulkBytes of background blocks.
constexpr Duration kClientActivityTimeout = 100ms;
constexpr std::uint64_t kSharedBulkBytes = 1 << 20;

bool is_awaited(WriteOptions options) { return options.sync == SyncPolicy::kImmediate; }

TimePoint get_deferral_end_time(WriteOptions options, TimePoint queue_time) {
  if (is_awaited(options)) return kNoDeadline;
  return queue_time + (options.sync == SyncPolicy::kStreamed ? kMaxStreamedDeferral : kMaxDeferral);
}

}  // namespace

LogWriter::LogWriter(Runtime& runtime, Directory& directory, SegmentFiles& files,
                     WriteJournal& journal, LogListener& listener, FailureLatch& failure,
                     SegmentId first_segment, std::uint64_t segment_size)
    : runtime_(runtime),
      identity_(files.get_identity()),
      listener_(listener),
      failure_(failure),
      appender_(directory, files, journal, failure, first_segment, segment_size) {
  tasks_.spawn(run_commit_loop());
}

Future<Result<MutationResult>> LogWriter::append_record(LogRecord&& record, EncodedRecord encoded,
                                                        WriteOptions options) {
  const TimePoint now = runtime_.get_time();
  const bool is_background = options.is_background();
  queued_bytes_.at(is_background) += encoded.total_size;
  queued_head_bytes_ += encoded.head_size;
  queued_client_record_count_ += !is_background;
  awaited_record_count_ += is_awaited(options);
  awaited_client_record_count_ += !is_background && is_awaited(options);
  deferral_end_time_ = std::min(deferral_end_time_, get_deferral_end_time(options, now));
  if (is_client_write(options)) {
    last_client_time_ = now;
    client_bytes_ += encoded.total_size;
  }
  // Nothing is overtaken by a shard's marks, which can vouch for it, or by the shard's removal.
  if (record.find_id() == nullptr) admit_bulk_records(UINT64_MAX);
  const bool is_bulk = is_background && std::holds_alternative<BlocksMutation>(record.mutation);
  RecordQueue& queue = is_bulk ? bulk_queue_ : queue_;
  queue.emplace_back(std::move(record), std::move(encoded), options, now);
  if (get_next_batch_time() < scheduled_time_) batch_due_.notify_all();
  return queue.back().result;
}

Task<> LogWriter::wait_for_queued_records() {
  admit_bulk_records(UINT64_MAX);
  const std::uint64_t record_count = completed_record_count_ + queue_.size();
  undeferred_record_count_ = record_count;
  if (get_next_batch_time() < scheduled_time_) batch_due_.notify_all();
  while (completed_record_count_ < record_count) co_await batch_completed_.wait();
}

Task<Status> LogWriter::close() {
  co_await wait_for_queued_records();
  co_return co_await appender_.close();
}

bool LogWriter::has_queued_shard_mutation(GroupId group) const {
  return std::ranges::any_of(queue_, [group](const QueuedRecord& queued) {
    return queued.record.shard.group == group && queued.record.find_id() == nullptr;
  });
}

Duration LogWriter::get_stall_duration() const {
  const TimePoint now = runtime_.get_time();
  TimePoint oldest_time = now;
  for (const auto* queue : {&queue_, &bulk_queue_}) {
    if (!queue->empty()) oldest_time = std::min(oldest_time, queue->front().queue_time);
  }
  return now - std::max(oldest_time, last_completion_time_);
}

void LogWriter::admit_bulk_records(std::uint64_t max_bytes) {
  for (std::uint64_t bytes = 0; !bulk_queue_.empty() && bytes < max_bytes;) {
    bytes += bulk_queue_.front().encoded.total_size;
    queue_.splice(queue_.end(), bulk_queue_, bulk_queue_.begin());
  }
}

bool LogWriter::has_large_batch() const {
  const auto [client_bytes, background_bytes] = queued_bytes_;
  return (awaited_client_record_count_ >= kUnpacedRecordCount && !paces_backlog_) ||
         background_bytes >= kSharedBulkBytes ||
         client_bytes >= (awaited_record_count_ > 0 ? kUnpacedBytes : kStreamedBatchBytes);
}

TimePoint LogWriter::get_next_batch_time() const {
  if (has_large_batch()) return {};
  const bool has_waiter =
      awaited_record_count_ > 0 || completed_record_count_ < undeferred_record_count_;
  return has_waiter ? paced_time_ : deferral_end_time_;
}

Task<> LogWriter::run_commit_loop() {
  while (true) {
    scheduled_time_ = get_next_batch_time();
    if (runtime_.get_time() < scheduled_time_) {
      co_await batch_due_.wait_until(runtime_, scheduled_time_);
      continue;
    }
    // The requests of one poll share a batch, as do those that the last batch has resumed.
    co_await wait_for_ready_tasks();
    co_await commit_batches();
  }
}

Task<> LogWriter::commit_batches() {
  Future<WriteOutcome> write;
  TaskScope scope;
  scope.spawn(write_next_batch(write));
  for (bool is_writing = true; is_writing;) {
    const WriteOutcome outcome = co_await std::exchange(write, {});
    if (outcome.status) co_await listener_.prepare_batch(list_records(outcome.record_count));
    // Nothing suspends from here to the end of complete_batch, so no other task finds a record
    // that is neither queued nor applied.
    if (outcome.status) listener_.set_segment_size(appender_.get_segment(), appender_.get_size());
    RecordQueue batch = take_records(outcome.record_count);
    // The disk writes the next batch while this one is applied and answered.
    is_writing = has_large_batch();
    if (is_writing) scope.spawn(write_next_batch(write));
    complete_batch(std::move(batch), outcome.status);
  }
}

Task<> LogWriter::write_next_batch(Future<WriteOutcome> outcome) {
  const bool has_clients = runtime_.get_time() < last_client_time_ + kClientActivityTimeout;
  admit_bulk_records(has_clients ? kSharedBulkBytes : kMaxBatchBytes);
  Status status;
  std::size_t record_count = 0;
  do {
    status = failure_.get_status();
    if (status && appender_.get_remaining_size() == 0) {
      status = co_await appender_.start_segment();
      if (status) listener_.set_segment_size(appender_.get_segment(), 0);
    }
    record_count = status ? count_batch_records() : queue_.size();
    const TimePoint write_time = runtime_.get_time();
    if (status) status = co_await write_batch(record_count);
    commit_latency_.add_sample(runtime_.get_time() - write_time);
  } while (has_error_code(status, ErrorCode::kNotFound) && !failure_.has_failed());
  outcome.set_value({record_count, std::move(status)});
}

std::size_t LogWriter::count_batch_records() const {
  const std::uint64_t max_bytes = std::min(kMaxBatchBytes, appender_.get_remaining_size());
  const std::size_t max_count = std::min(queue_.size(), kMaxBatchRecordCount);
  std::size_t count = 0;
  auto queued = queue_.begin();
  for (std::uint64_t bytes = 0; count < max_count && bytes < max_bytes; ++count, ++queued) {
    bytes += queued->encoded.total_size;
  }
  return count;
}

Task<Status> LogWriter::write_batch(std::size_t record_count) {
  const SegmentId segment = appender_.get_segment();
  BufferChain bytes;
  bytes.reserve(record_count);
  if (appender_.get_size() == 0) bytes.push_back(encode_file_header({identity_, segment}));
  std::uint64_t offset = appender_.get_size() + get_total_size(bytes);
  std::size_t awaited_count = 0;
  for (QueuedRecord& queued : queue_ | std::views::take(record_count)) {
    queued.encoded.set_marker(compute_record_marker(identity_.disk_id, segment, offset));
    std::ranges::copy(queued.encoded.bytes, std::back_inserter(bytes));
    queued.location = {segment, offset, queued.encoded.head_size};
    offset += queued.encoded.total_size;
    awaited_count += is_awaited(queued.options);
  }
  const bool takes_all_records = record_count == queue_.size() && bulk_queue_.empty();
  const std::uint64_t size = offset - appender_.get_size();
  const bool should_journal =
      pacer_.prefers_journal(size, awaited_client_record_count_ >= kUnpacedRecordCount);
  const TimePoint start_time = runtime_.get_time();
  const Result<bool> is_journaled =
      co_await appender_.append_batch(std::move(bytes), should_journal);
  DODECA_CO_RETURN_IF_ERROR(is_journaled);
  const Duration latency = runtime_.get_time() - start_time;
  if (*is_journaled) pacer_.record_batch(latency, awaited_count);
  const PollSchedule schedule = runtime_.get_poll_schedule();
  const Duration idle_time = takes_all_records && size < kUnpacedBytes
                                 ? pacer_.get_idle_time(latency, schedule.is_periodic())
                                 : Duration();
  const Duration interval =
      std::max(pacer_.get_interval(), idle_time > Duration() ? latency + idle_time : Duration());
  paces_backlog_ = idle_time > Duration() && schedule.is_periodic();
  // A batch that began between two polls would make a write wait for both.
  paced_time_ = takes_all_records ? schedule.round_to_poll_time(start_time + interval) : start_time;
  co_return Status();
}

std::vector<const LogRecord*> LogWriter::list_records(std::size_t record_count) const {
  std::vector<const LogRecord*> records;
  records.reserve(record_count);
  for (const QueuedRecord& queued : queue_ | std::views::take(record_count)) {
    prefetch_object(&queued);
    records.push_back(&queued.record);
  }
  return records;
}

LogWriter::RecordQueue LogWriter::take_records(std::size_t record_count) {
  RecordQueue records;
  while (records.size() < record_count) {
    records.splice(records.end(), queue_, queue_.begin());
    const QueuedRecord& queued = records.back();
    queued_bytes_.at(queued.options.is_background()) -= queued.encoded.total_size;
    queued_head_bytes_ -= queued.encoded.head_size;
    queued_client_record_count_ -= !queued.options.is_background();
    awaited_record_count_ -= is_awaited(queued.options);
    awaited_client_record_count_ -= !queued.options.is_background() && is_awaited(queued.options);
  }
  deferral_end_time_ = kNoDeadline;
  for (const QueuedRecord& queued : queue_) {
    deferral_end_time_ =
        std::min(deferral_end_time_, get_deferral_end_time(queued.options, queued.queue_time));
  }
  completed_record_count_ += record_count;
  last_completion_time_ = runtime_.get_time();
  return records;
}

void LogWriter::complete_batch(RecordQueue batch, const Status& status) {
  for (; !batch.empty(); batch.pop_front()) {
    const QueuedRecord& queued = batch.front();
    queued.result.set_value(status.and_then([&] {
      return listener_.apply_record(queued.record, queued.location,
                                    queued.location.offset + queued.encoded.total_size);
    }));
  }
  batch_completed_.notify_all();
  listener_.finish_batch(has_error_code(status, ErrorCode::kNoSpace));
}

}  // namespace dodeca::store
