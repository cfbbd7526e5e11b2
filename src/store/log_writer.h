#pragma once

#include <deque>

#include "store/failure_latch.h"
#include "store/segment_files.h"

namespace dodeca::store {

struct MutationResult {
  PutWriteResult write;
  std::uint64_t added_bytes = 0;
};

// Receives the events of a LogWriter in log order.
class LogListener {
 public:
  virtual ~LogListener() = default;

  virtual void set_segment_size(SegmentId segment, std::uint64_t size) = 0;
  // The record is durable and ends at `end_offset`.
  virtual Result<MutationResult> apply_record(LogRecord record, const RecordLocation& location,
                                              std::uint64_t end_offset) = 0;
  // Follows the last apply_record of a batch, or its rollback on a full disk.
  virtual void finish_batch(bool is_disk_full) = 0;
};

// Group commit: appends the queued records with one write and one sync per batch. It appends only
// to segments that it has created, so never after the torn tail of an earlier process.
class LogWriter {
 public:
  LogWriter(Runtime& runtime, SegmentFiles& files, LogListener& listener, FailureLatch& failure,
            SegmentId first_segment, std::uint64_t segment_size);

  // `encoded` is the result of encode_record for `record`. The caller bounds the queue.
  Future<Result<MutationResult>> append_record(LogRecord record, EncodedRecord encoded,
                                               WritePriority priority);
  Task<> wait_until_idle();
  // Unlike wait_until_idle, ignores the records that are appended after the call.
  Task<> wait_for_queued_records();

  SegmentId get_unused_segment() const { return unused_segment_; }
  std::uint64_t get_queued_bytes(WritePriority priority) const {
    return queued_bytes_.at(to_integer(priority));
  }
  bool has_queued_shard_mutation(GroupId group) const;
  Duration get_stall_duration() const;

 private:
  struct QueuedRecord {
    LogRecord record;
    EncodedRecord encoded;
    WritePriority priority;
    TimePoint queue_time;
    Future<Result<MutationResult>> result;
    RecordLocation location;
  };

  Task<> run_commit_loop();
  Task<Status> start_segment();
  std::size_t count_batch_records() const;
  Task<Status> write_batch(std::size_t record_count);
  Task<Status> roll_back_batch();
  void complete_batch(std::size_t record_count, const Status& status);

  Runtime& runtime_;
  SegmentFiles& files_;
  LogListener& listener_;
  FailureLatch& failure_;
  const std::uint64_t segment_size_;
  SegmentId unused_segment_;
  SegmentId segment_{};
  std::shared_ptr<File> file_;
  std::uint64_t synced_size_ = 0;
  std::deque<QueuedRecord> queue_;  // Starts with the batch that is being written.
  std::array<std::uint64_t, 2> queued_bytes_{};
  Notifier record_queued_;
  Notifier queue_drained_;
  std::uint64_t completed_record_count_ = 0;
  Notifier batch_completed_;
  TaskScope tasks_;
};

}  // namespace dodeca::store
