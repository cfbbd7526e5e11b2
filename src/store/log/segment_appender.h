#pragma once

#include "store/failure_latch.h"
#include "store/log/write_journal.h"

namespace dodeca::store {

// Appends batches of bytes to the log durably: a small one with a copy in the journal, and a large
// one with a sync of its segment. It appends only to segments that it has created, so never after
// the torn tail of an earlier process. The caller runs one operation at a time.
//
// kNoSpace leaves the log as it was. So does kNotFound from append_batch: another program has
// unlinked the segment, and the batch needs a new one. Any other error has stopped the store.
class SegmentAppender {
 public:
  SegmentAppender(Directory& directory, SegmentFiles& files, WriteJournal& journal,
                  FailureLatch& failure, SegmentId first_segment, std::uint64_t segment_size);

  SegmentId get_segment() const { return segment_; }
  std::uint64_t get_size() const { return size_; }
  SegmentId get_unused_segment() const { return unused_segment_; }
  // Returns the bytes until the segment is full. A batch may exceed them.
  std::uint64_t get_remaining_size() const {
    return file_ && !files_.is_unlinked(segment_) ? segment_size_ - std::min(size_, segment_size_)
                                                  : 0;
  }

  // Seals the segment, if there is one, and continues with an empty one.
  Task<Status> start_segment();
  // Appends at get_size(). Returns whether the journal has made the batch durable.
  Task<Result<bool>> append_batch(BufferChain bytes, bool should_journal);
  // Starts a sync of the segments if the journal has lost entries that they still need.
  void check_journal();
  // Syncs the segments and empties the journal.
  Task<Status> close();

 private:
  SegmentId get_last_created_segment() const { return SegmentId{to_integer(unused_segment_) - 1}; }
  Task<Result<bool>> write_batch(BufferChain bytes, bool should_journal);
  Task<Status> roll_back_batch();
  // Syncs every written segment, and releases the journal entries that this covers.
  Task<Status> sync_segments();
  void start_background_sync();
  Task<> run_background_sync();
  Task<> create_next_segment();
  Status latch_fatal_error(Status status);

  Directory& directory_;
  SegmentFiles& files_;
  WriteJournal& journal_;
  FailureLatch& failure_;
  const std::uint64_t segment_size_;
  SegmentId unused_segment_;
  SegmentId segment_{};
  std::shared_ptr<File> file_;
  std::uint64_t size_ = 0;
  // The segment before `unused_segment_`, which is created ahead so that no batch waits for it.
  std::optional<Result<std::shared_ptr<File>>> next_file_;
  TaskScope creation_;
  TaskScope background_sync_;
};

}  // namespace dodeca::store
