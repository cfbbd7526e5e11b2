#pragma once

#include <deque>

#include "object/object_client.h"
#include "object/read/quorum_read.h"
#include "object/read/version_retainer.h"

namespace dodeca {

// Continues a read after its first bytes. The read-ahead starts with the second call of read_next.
// It grows while the caller waits for the nodes, up to the bytes consumed, and shrinks while the
// caller is the bottleneck. So an abandoned reader has fetched at most about twice what it
// returned.
class StreamingReader final : public ObjectReader {
 public:
  StreamingReader(ReadContext& context, ReadResult result);

  const WriteRecord& get_record() const override { return record_; }
  ByteInterval get_interval() const override { return interval_; }
  Task<Result<BufferChain>> read_next() override;
  std::uint64_t limit_buffered_bytes(std::uint64_t size) override;
  bool discard_buffers(std::uint64_t unread_size) override;

 private:
  void adapt_read_ahead();
  void begin_streaming();
  // `returned_size` is that of the batch that the caller still holds.
  void start_batches(std::uint64_t returned_size);
  void prefetch_later_runs();
  // `offset` is that of `extent` in the object.
  Task<> fetch_batch(std::uint64_t offset, BlobExtent extent, Future<Result<BufferChain>> output);
  Task<Result<BufferChain>> fetch_rows(BlobExtent extent);
  Task<Result<BufferChain>> fetch_runs(std::uint64_t offset, BlobExtent extent);
  // Returns the rows to prefetch with the run at `offset`, or 0 if that has been asked for.
  RowIndex plan_prefetch(std::uint64_t offset);

  ReadContext& context_;
  WriteRecord record_;
  ByteInterval interval_;
  BufferChain first_bytes_;
  std::uint64_t consumed_offset_;   // In the object.
  std::uint64_t requested_offset_;  // The end of the last batch that was started.
  std::uint64_t prefetch_end_;      // Of the bytes that the owners have been asked to prefetch.
  std::uint64_t read_ahead_;        // The limit of requested_offset_ - consumed_offset_.
  TimePoint start_time_;            // Of the streaming.
  std::uint64_t max_buffered_bytes_ = kMaxReaderBufferSize;
  std::optional<std::deque<Future<Result<BufferChain>>>> batches_;  // Absent for a small read.
  VersionRetainer::ReaderInterval retained_bytes_;
  std::shared_ptr<VersionRetainer> retainer_;
  TaskScope scope_;
};

}  // namespace dodeca
