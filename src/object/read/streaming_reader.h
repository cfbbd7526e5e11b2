#pragma once

#include <deque>

#include "object/object_client.h"
#include "object/read/quorum_read.h"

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

 private:
  void adapt_read_ahead();
  // Returns the bytes after requested_offset_ that the owners should read ahead.
  std::uint64_t get_disk_read_ahead() const;
  void begin_streaming();
  // `returned_size` is that of the batch that the caller still holds.
  void start_batches(std::uint64_t returned_size);
  Task<> fetch_batch(BlobExtent extent, Future<Result<BufferChain>> output);
  Task<> renew_retention();
  Task<> restore_superseded_pieces();
  Task<Result<bool>> check_superseded();
  std::vector<BlobExtent> list_unread_extents() const;

  ReadContext& context_;
  const TimePoint start_time_ = context_.connection.get_runtime().get_time();
  WriteRecord record_;
  ByteInterval interval_;
  BufferChain first_bytes_;
  std::uint64_t consumed_offset_;   // In the object.
  std::uint64_t requested_offset_;  // The end of the last batch that was started.
  std::uint64_t read_ahead_;        // The limit of requested_offset_ - consumed_offset_.
  std::uint64_t max_buffered_bytes_ = kMaxReaderBufferSize;
  std::optional<std::deque<Future<Result<BufferChain>>>> batches_;  // Absent for a small read.
  bool is_superseded_ = false;
  Status status_;
  TaskScope scope_;
};

}  // namespace dodeca
