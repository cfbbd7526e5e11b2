#pragma once

#include <list>

#include "store/log/commit_pacer.h"
#include "store/log/segment_appender.h"

namespace dodeca::store {

constexpr bool is_client_write(WriteOptions options) {
  return !options.is_background() && options.sync != SyncPolicy::kDeferred;
}

// Receives the events of a LogWriter in log order.
class LogListener {
 public:
  virtual ~LogListener() = default;

  // The records are durable and still queued. They are applied when this completes, without a
  // suspension.
  virtual Task<> prepare_batch(std::vector<const LogRecord*> records) = 0;
  virtual void set_segment_size(SegmentId segment, std::uint64_t size) = 0;
  // The record is durable and ends at `end_offset`.
  virtual Result<MutationResult> apply_record(const LogRecord& record,
                                              const RecordLocation& location,
                                              std::uint64_t end_offset) = 0;
  // Follows the last apply_record of a batch, or its rollback on a full disk.
  virtual void finish_batch(bool is_disk_full) = 0;
};

// Group commit: decides when a batch starts and which queued records it takes.
class LogWriter {
 public:
  LogWriter(Runtime& runtime, Directory& directory, SegmentFiles& files, WriteJournal& journal,
            LogListener& listener, FailureLatch& failure, SegmentId first_segment,
            std::uint64_t segment_size);

  // `encoded` is the result of encode_record for `record`. The caller bounds the queue.
  Future<Result<MutationResult>> append_record(LogRecord&& record, EncodedRecord encoded,
                                               WriteOptions options);
  // Ends the deferral of the queued records, and ignores those that are appended after the call.
  Task<> wait_for_queued_records();
  // Finishes the queued records and syncs the segments. No record may be appended afterwards.
  Task<Status> close();

  void check_journal() { appender_.check_journal(); }
  SegmentId get_unused_segment() const { return appender_.get_unused_segment(); }
  std::uint64_t get_queued_bytes(WriteUrgency urgency) const {
    return queued_bytes_.at(urgency == WriteUrgency::kBackground);
  }
  std::uint64_t get_queued_head_bytes() const { return queued_head_bytes_; }
  std::size_t get_queued_client_record_count() const { return queued_client_record_count_; }
  bool has_queued_shard_mutation(GroupId group) const;
  // How long records have been queued without the completion of any batch.
  Duration get_stall_duration() const;
  // Ends a stall: the disk has completed a read that the present batch waits for.
  void record_progress() { last_completion_time_ = runtime_.get_time(); }
  std::uint64_t get_client_bytes() const { return client_bytes_; }
  const LatencyHistogram& get_commit_latency() const { return commit_latency_; }

 private:
  struct QueuedRecord {
    LogRecord record;
    EncodedRecord encoded;
    WriteOptions options;
    TimePoint queue_time;
    Future<Result<MutationResult>> result;
    RecordLocation location;
  };
  // A list, so that a record moves to another queue or to its batch without a copy.
  using RecordQueue = std::list<QueuedRecord>;
  struct WriteOutcome {
    std::size_t record_count = 0;  // At the front of `queue_`.
    Status status;
  };

  // Moves records from `bulk_queue_` to `queue_`, until they have `max_bytes`.
  void admit_bulk_records(std::uint64_t max_bytes);
  bool has_large_batch() const;
  // Returns kNoDeadline if no record is queued.
  TimePoint get_next_batch_time() const;
  Task<> run_commit_loop();
  // Commits one batch, and further ones for as long as a large one is queued.
  Task<> commit_batches();
  Task<> write_next_batch(Future<WriteOutcome> outcome);
  std::size_t count_batch_records() const;
  Task<Status> write_batch(std::size_t record_count);
  std::vector<const LogRecord*> list_records(std::size_t record_count) const;
  RecordQueue take_records(std::size_t record_count);
  void complete_batch(RecordQueue batch, const Status& status);

  Runtime& runtime_;
  const DiskIdentity identity_;
  LogListener& listener_;
  FailureLatch& failure_;
  SegmentAppender appender_;
  CommitPacer pacer_;
  std::uint64_t client_bytes_ = 0;
  LatencyHistogram commit_latency_;
  RecordQueue queue_;       // In log order, from the batch that is being written.
  RecordQueue bulk_queue_;  // Background blocks, which other records overtake.
  std::array<std::uint64_t, 2> queued_bytes_{};
  std::uint64_t queued_head_bytes_ = 0;
  std::size_t queued_client_record_count_ = 0;
  std::size_t awaited_record_count_ = 0;  // With SyncPolicy::kImmediate, in both queues.
  std::size_t awaited_client_record_count_ = 0;
  TimePoint deferral_end_time_ = kNoDeadline;  // The earliest one of the other records.
  TimePoint last_client_time_;
  TimePoint paced_time_;        // The earliest start of the next small batch.
  bool paces_backlog_ = false;  // Even a batch of many records waits for `paced_time_`.
  TimePoint scheduled_time_;    // When the waiting commit loop resumes by itself.
  Notifier batch_due_;
  std::uint64_t completed_record_count_ = 0;
  TimePoint last_completion_time_;
  // No record is deferred until completed_record_count_ has reached this.
  std::uint64_t undeferred_record_count_ = 0;
  Notifier batch_completed_;
  TaskScope tasks_;
};

}  // namespace dodeca::store
