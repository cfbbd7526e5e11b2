#pragma once

#include <map>

#include "runtime/disk.h"
#include "store/failure_latch.h"
#include "store/index/index_schema.h"
#include "store/index_step.h"

namespace dodeca::store {

// The only user of the Index's rows. It runs the steps of store/index_step.h. Outside of a step, a
// read waits for the disk if it must, which only the start of the store may cause.
//
// A step owns the rows that were read for it, and write-backs update them, so each of its runs sees
// the present index, and no eviction can keep it from finishing.
//
// A failed read sets the FailureLatch and finds nothing.
class IndexReader final : public IndexStepRunner {
 public:
  class Cursor;

  IndexReader(Index& index, FailureLatch& failure);

  bool try_step(const std::function<void()>& step) override;
  // Until the next step or write-back, the reads of the last run can be repeated without a miss.
  Task<> finish_step(std::function<void()> step, StepOrder order) override;
  // The same for the step that all mutations wait for. Its reads overtake those of other steps, and
  // it calls `on_progress` after each one.
  Task<> finish_urgent_step(std::function<void()> step, std::function<void()> on_progress);
  // Of the present run of a step.
  std::size_t get_miss_count() const { return missed_keys_.size() + missed_ranges_.size(); }
  // Lets a step continue with changes: unless it has had a miss, this returns true, and the rest of
  // its run is outside of the step.
  bool finish_reads();

  // Returns false, and leaves `value` empty, after a miss. With may_miss=false, it blocks instead.
  bool read_value(std::string_view key, std::optional<std::string>& value, bool may_miss = true);
  Status apply_batch(IndexBatch batch);
  FailureLatch& get_failure() { return failure_; }

 private:
  using RowMap = std::map<std::string, std::string, std::less<>>;
  struct LoadedRange {
    std::string end_key;
    RowMap rows;
  };
  // The rows that were read for one step. It is linked while it waits for further ones.
  struct ReadSet : UnlinkingListHook {
    void apply_batch(const IndexBatch& batch);

    std::map<std::string, std::optional<std::string>, std::less<>> values;
    std::map<std::string, LoadedRange, std::less<>> ranges;  // By first key. They may overlap.
    // The reads in flight may or may not see them.
    std::vector<std::shared_ptr<const IndexBatch>> concurrent_batches;
    std::shared_ptr<Semaphore> read_slots;
    std::function<void()> on_progress;
  };

  bool run_step(const std::function<void()>& step, std::shared_ptr<const ReadSet> read_set);
  Task<> repeat_step(std::function<void()> step, std::shared_ptr<Semaphore> read_slots,
                     std::function<void()> on_progress);
  Task<> run_queued_step(std::function<void()> step, std::shared_ptr<Semaphore> step_slots);
  Task<> load_misses(ReadSet& read_set);
  // Each takes its work from the end of a list that it shares with concurrent calls.
  Task<> load_keys(ReadSet& read_set, std::vector<std::string>& keys);
  Task<> load_ranges(ReadSet& read_set, std::vector<KeyRange>& ranges);
  const LoadedRange* find_loaded_range(std::string_view key) const;

  Index& index_;
  FailureLatch& failure_;
  // Shared, because a step can be cancelled after the store is destroyed.
  std::shared_ptr<Semaphore> read_slots_;
  std::shared_ptr<Semaphore> queued_step_slots_;
  bool is_in_step_ = false;
  std::shared_ptr<const ReadSet> read_set_;  // Of the latest run. May be null.
  std::vector<std::string> missed_keys_;
  std::vector<KeyRange> missed_ranges_;
  UnlinkingList<ReadSet> waiting_read_sets_;
};

// The rows of a range in ascending order. It must not be kept across a suspension or a write-back.
class IndexReader::Cursor {
 public:
  Cursor(IndexReader& reader, const KeyRange& range) : reader_(reader), end_key_(range.end) {
    seek(range.first);
  }

  bool is_valid() const { return state_ == State::kAtLoadedRow || state_ == State::kAtIndexRow; }
  // Whether a miss or a failure has ended the scan before the end of the range.
  bool is_interrupted() const { return state_ == State::kInterrupted; }
  std::string_view get_key() const {
    return state_ == State::kAtLoadedRow ? loaded_row_->first : index_cursor_->get_key();
  }
  std::string_view get_value() const {
    return state_ == State::kAtLoadedRow ? loaded_row_->second : index_cursor_->get_value();
  }
  void advance();

 private:
  enum class State { kAtLoadedRow, kAtIndexRow, kAtEnd, kInterrupted };

  void seek(std::string_view key);
  void seek_index(IndexAccess access);
  void check_loaded_row();
  void check_index_row();

  IndexReader& reader_;
  std::string end_key_;
  State state_ = State::kAtEnd;
  const LoadedRange* loaded_range_ = nullptr;
  RowMap::const_iterator loaded_row_;
  std::unique_ptr<IndexCursor> index_cursor_;
  std::string next_key_;  // No key below it remains for `index_cursor_`.
};

}  // namespace dodeca::store
