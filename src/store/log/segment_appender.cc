#include "store/log/segment_appender.h"

#include "common/log.h"

namespace dodeca::store {

SegmentAppender::SegmentAppender(Directory& directory, SegmentFiles& files, WriteJournal& journal,
                                 FailureLatch& failure, SegmentId first_segment,
                                 std::uint64_t segment_size)
    : directory_(directory),
      files_(files),
      journal_(journal),
      failure_(failure),
      segment_size_(segment_size),
      unused_segment_(first_segment) {}

Task<Status> SegmentAppender::start_segment() {
  co_await creation_.join_all();
  if (!next_file_ || has_error_code(*next_file_, ErrorCode::kNoSpace) ||
      (*next_file_ && has_lost_path(***next_file_))) {
    co_await create_next_segment();
  }
  Result<std::shared_ptr<File>> file = *std::exchange(next_file_, std::nullopt);
  if (!file) co_return latch_fatal_error(Failure(file.error()));
  if (file_) start_background_sync();
  file_ = std::move(*file);
  segment_ = get_last_created_segment();
  size_ = 0;
  co_return Status();
}

Task<Result<bool>> SegmentAppender::append_batch(BufferChain bytes, bool should_journal) {
  const std::uint64_t batch_size = get_total_size(bytes);
  const Result<bool> is_journaled = co_await write_batch(std::move(bytes), should_journal);
  if (files_.detect_unlinked_segments(segment_, file_) && files_.is_unlinked(segment_)) {
    std::ignore = co_await file_->truncate(size_);  // A renamed file can return.
    co_return make_error(ErrorCode::kNotFound, "file={} is unlinked",
                         format_segment_name(segment_));
  }
  if (has_error_code(is_journaled, ErrorCode::kNoSpace)) {
    DODECA_CO_RETURN_IF_ERROR(latch_fatal_error(co_await roll_back_batch()));
  } else if (!is_journaled) {
    // Spares the next process a rewrite of the batch, on a disk that has just failed to store it.
    std::ignore = co_await file_->truncate(size_);
  }
  if (!is_journaled) co_return Failure(latch_fatal_error(Failure(is_journaled.error())).error());
  // The next start would not find a batch in a directory that has left its path.
  DODECA_CO_RETURN_IF_ERROR(latch_fatal_error(files_.verify_directory()));
  size_ += batch_size;
  if (journal_.needs_release()) start_background_sync();
  if (get_remaining_size() <= segment_size_ / 4 && !next_file_ && creation_.empty()) {
    creation_.spawn(create_next_segment());
  }
  co_return is_journaled;
}

void SegmentAppender::check_journal() {
  if (journal_.has_unreleased_entries() && journal_.detect_file_loss()) start_background_sync();
}

Task<Status> SegmentAppender::close() {
  co_await creation_.join_all();
  DODECA_CO_RETURN_IF_ERROR(co_await sync_segments());
  if (const auto file = std::exchange(next_file_, std::nullopt); file && *file) {
    // The index does not know this segment, and its position will be beyond it.
    DODECA_CO_RETURN_IF_ERROR(co_await files_.remove_segment(get_last_created_segment()));
  }
  co_return latch_fatal_error(co_await journal_.close());
}

Task<Result<bool>> SegmentAppender::write_batch(BufferChain bytes, bool should_journal) {
  const bool is_journaled = should_journal && journal_.accepts_batch(get_total_size(bytes));
  // One copy costs less than the reference counts, checksum calls and I/O vectors of each record.
  if (is_journaled) bytes = {join_buffers(bytes)};
  std::vector<FileWrite> writes;
  writes.reserve(2);
  writes.push_back({file_, size_, std::move(bytes), Durability::kBuffered});
  // The segment comes first, so that a batch that is refused for lack of space leaves no entry.
  if (is_journaled) writes.push_back(journal_.prepare_entry(segment_, size_, writes[0].data));
  const WriteProgress progress = co_await directory_.write_files(writes);
  if (progress.completed_count == 0) co_return Failure(progress.status.error());
  files_.mark_unsynced(segment_, file_);
  const bool is_journal_lost = is_journaled && journal_.detect_file_loss();
  if (progress.completed_count == 2 && !is_journal_lost) {
    journal_.commit_entry(writes[1]);
    co_return true;
  }
  // A full copy-on-write file system refuses the entry. If a part is written, it does no harm.
  if (progress.status || is_journal_lost || has_error_code(progress.status, ErrorCode::kNoSpace)) {
    DODECA_CO_RETURN_IF_ERROR(co_await sync_segments());
    co_return false;
  }
  // Like the truncation of the segment, this keeps the next process from restoring the batch.
  std::ignore = co_await writes[1].file->write(
      writes[1].offset, {Buffer(std::string(kPageSize, '\0'))}, Durability::kBuffered);
  co_return Failure(progress.status.error());
}

// A refused record must not reappear in a replay, ahead of records that were acknowledged later.
Task<Status> SegmentAppender::roll_back_batch() {
  Status status = co_await file_->truncate(size_);
  files_.mark_unsynced(segment_, file_);
  if (status) status = co_await sync_segments();
  if (status) co_return status;
  co_return make_error(ErrorCode::kIoError, "cannot truncate file={} to size={}: {}",
                       format_segment_name(segment_), size_, status.error().message);
}

Task<Status> SegmentAppender::sync_segments() {
  const std::uint64_t position = journal_.get_position();
  DODECA_CO_RETURN_IF_ERROR(failure_.get_status());
  DODECA_CO_RETURN_IF_ERROR(latch_fatal_error(co_await files_.sync_segments()));
  journal_.release_entries(position);
  co_return Status();
}

void SegmentAppender::start_background_sync() {
  if (background_sync_.empty()) background_sync_.spawn(run_background_sync());
}

Task<> SegmentAppender::run_background_sync() { std::ignore = co_await sync_segments(); }

Task<> SegmentAppender::create_next_segment() {
  const SegmentId segment = std::exchange(unused_segment_, get_next_segment(unused_segment_));
  next_file_ = co_await files_.create_segment(segment);
}

Status SegmentAppender::latch_fatal_error(Status status) {
  if (!status && !has_error_code(status, ErrorCode::kNoSpace)) {
    failure_.set_error({ErrorCode::kIoError, "log write failed: " + status.error().message});
  }
  return status;
}

}  // namespace dodeca::store
