#pragma once

#include <deque>

#include "store/store_context.h"

namespace dodeca::store {

// Passes records to the log in their order, if the SpaceBudget has room for them. While reclamation
// is making room, a record without room waits here, and so do all later ones.
class AdmissionQueue {
 public:
  AdmissionQueue(StoreContext& context, LogWriter& log);

  // Like LogWriter::append_record. The result of a kStreamed record is ready once the log has it.
  Future<Result<MutationResult>> submit_record(LogRecord&& record, EncodedRecord encoded,
                                               WriteOptions options);
  // Completes when the records that wait now have taken effect or failed, as have those of the log.
  Task<> wait_for_queued_records();
  // Refuses the waiting records. No record may be submitted afterwards.
  void close();

  std::uint64_t get_waiting_bytes() const { return waiting_bytes_; }
  std::size_t get_waiting_count() const { return queue_.size(); }

 private:
  struct WaitingRecord {
    LogRecord record;
    EncodedRecord encoded;
    WriteOptions options;
    TimePoint deadline;
    Future<Result<MutationResult>> result;
  };

  // An index step. Returns kOverloaded if reclamation is making room, and kNoSpace if it is not.
  // A record that may exceed the quota waits for that room too, unless `is_overdue`.
  Status check_space(const LogRecord& record, std::uint64_t size, WriteOptions options,
                     bool is_overdue);
  // Whether `record`, which replaces a stored write, may reduce the room for the index's
  // compaction.
  bool may_take_index_room(const LogRecord& record, std::uint64_t size, WriteOptions options,
                           std::uint64_t peak_size);
  // The deletion of a tiny object frees nothing while its piece is retained. So before `record` is
  // refused as a deletion, such pieces are released. Returns whether reclamation has new work.
  bool make_room_for_deletion(const LogRecord& record, WriteOptions options);
  WaitingRecord take_first_record();
  Task<> run_admissions();

  StoreContext& context_;
  LogWriter& log_;
  std::deque<WaitingRecord> queue_;
  std::uint64_t waiting_bytes_ = 0;
  std::uint64_t taken_count_ = 0;
  Notifier record_added_;
  Notifier record_taken_;
  TaskScope tasks_;
};

Future<Result<MutationResult>> make_completed_mutation(Result<MutationResult> result);

}  // namespace dodeca::store
