#include "store/log_writer.h"

namespace dodeca::store {
namespace {

// A batch is applied to the index without a suspension.
constexpr std::size_t kMaxBatchRecordCount = 512;

}  // namespace

LogWriter::LogWriter(Runtime& runtime, SegmentFiles& files, LogListener& listener,
                     FailureLatch& failure, SegmentId first_segment, std::uint64_t segment_size)
    : runtime_(runtime),
      files_(files),
      listener_(listener),
      failure_(failure),
      segment_size_(segment_size),
      unused_segment_(first_segment) {
  tasks_.spawn(run_commit_loop());
}

Future<Result<MutationResult>> LogWriter::append_record(LogRecord record, EncodedRecord encoded,
                                                        WritePriority priority) {
  queued_bytes_.at(to_integer(priority)) += encoded.total_size;
  queue_.push_back({std::move(record), std::move(encoded), priority, runtime_.get_time()});
  record_queued_.notify_all();
  return queue_.back().result;
}

Task<> LogWriter::wait_until_idle() {
  while (!queue_.empty()) co_await queue_drained_.wait();
}

Task<> LogWriter::wait_for_queued_records() {
  const std::uint64_t record_count = completed_record_count_ + queue_.size();
  while (completed_record_count_ < record_count) co_await batch_completed_.wait();
}

bool LogWriter::has_queued_shard_mutation(GroupId group) const {
  return std::ranges::any_of(queue_, [group](const QueuedRecord& queued) {
    return queued.record.shard.group == group && queued.record.find_id() == nullptr;
  });
}

Duration LogWriter::get_stall_duration() const {
  return queue_.empty() ? Duration() : runtime_.get_time() - queue_.front().queue_time;
}

Task<> LogWriter::run_commit_loop() {
  while (true) {
    while (queue_.empty()) {
      queue_drained_.notify_all();
      co_await record_queued_.wait();
    }
    Status status = failure_.get_status();
    if (status && (!file_ || synced_size_ >= segment_size_)) status = co_await start_segment();
    const std::size_t record_count = status ? count_batch_records() : queue_.size();
    if (status) status = co_await write_batch(record_count);
    if (!status && !has_error_code(status, ErrorCode::kNoSpace)) {
      failure_.set_error({ErrorCode::kIoError, "log write failed: " + status.error().message});
    }
    complete_batch(record_count, status);
  }
}

Task<Status> LogWriter::start_segment() {
  const SegmentId segment = std::exchange(unused_segment_, get_next_segment(unused_segment_));
  auto file = co_await files_.create_segment(segment);
  DODECA_CO_RETURN_IF_ERROR(file);
  file_ = std::move(*file);
  segment_ = segment;
  synced_size_ = 0;
  listener_.set_segment_size(segment_, 0);
  co_return Status();
}

std::size_t LogWriter::count_batch_records() const {
  const std::uint64_t max_bytes = std::min(kMaxBatchBytes, segment_size_ - synced_size_);
  const std::size_t max_count = std::min(queue_.size(), kMaxBatchRecordCount);
  std::size_t count = 0;
  for (std::uint64_t bytes = 0; count < max_count && bytes < max_bytes; ++count) {
    bytes += queue_[count].encoded.total_size;
  }
  return count;
}

Task<Status> LogWriter::write_batch(std::size_t record_count) {
  BufferChain bytes;
  if (synced_size_ == 0) bytes.push_back(encode_file_header({files_.get_identity(), segment_}));
  std::uint64_t offset = synced_size_ + get_total_size(bytes);
  for (std::size_t index = 0; index < record_count; ++index) {
    EncodedRecord& encoded = queue_[index].encoded;
    encoded.set_marker(compute_record_marker(files_.get_identity().disk_id, segment_, offset));
    std::ranges::move(encoded.bytes, std::back_inserter(bytes));
    queue_[index].location = {segment_, offset, encoded.head_size};
    offset += encoded.total_size;
  }
  const Status status = co_await file_->write(synced_size_, std::move(bytes), Durability::kSynced);
  if (has_error_code(status, ErrorCode::kNoSpace)) {
    DODECA_CO_RETURN_IF_ERROR(co_await roll_back_batch());
  } else if (!status) {
    // Spares the next process a rewrite of the batch, on a disk that has just failed to store it.
    std::ignore = co_await file_->truncate(synced_size_);
  }
  DODECA_CO_RETURN_IF_ERROR(status);
  synced_size_ = offset;
  listener_.set_segment_size(segment_, synced_size_);
  co_return status;
}

// A refused record must not reappear in a replay, ahead of records that were acknowledged later.
Task<Status> LogWriter::roll_back_batch() {
  Status status = co_await file_->truncate(synced_size_);
  if (status) status = co_await file_->sync();
  if (status) co_return status;
  co_return make_error(ErrorCode::kIoError, "cannot truncate file={} to size={}: {}",
                       format_segment_name(segment_), synced_size_, status.error().message);
}

void LogWriter::complete_batch(std::size_t record_count, const Status& status) {
  for (; record_count > 0; --record_count) {
    QueuedRecord queued = std::move(queue_.front());
    queue_.pop_front();
    ++completed_record_count_;
    queued_bytes_.at(to_integer(queued.priority)) -= queued.encoded.total_size;
    queued.result.set_value(status.and_then([&] {
      return listener_.apply_record(std::move(queued.record), queued.location,
                                    queued.location.offset + queued.encoded.total_size);
    }));
  }
  batch_completed_.notify_all();
  listener_.finish_batch(has_error_code(status, ErrorCode::kNoSpace));
}

}  // namespace dodeca::store
