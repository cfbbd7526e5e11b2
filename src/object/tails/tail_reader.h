#pragma once

#include "object/read/streaming_reader.h"

namespace dodeca {

// Reads a head by reading its tails in turn. It retains the anchor, which keeps all of them.
class TailReader final : public ObjectReader {
 public:
  // Opens the first tail. Requires: `head` has tails, and its interval is not empty.
  static Task<Result<std::unique_ptr<ObjectReader>>> open(ReadContext& context, ReadResult head);
  TailReader(ReadContext& context, ReadResult head);

  const WriteRecord& get_record() const override { return record_; }
  ByteInterval get_interval() const override { return interval_; }
  Task<Result<BufferChain>> read_next() override;
  std::uint64_t limit_buffered_bytes(std::uint64_t size) override;
  bool discard_buffers(std::uint64_t unread_size) override;

 private:
  Task<Status> open_next_tail();

  ReadContext& context_;
  WriteRecord record_;
  ByteInterval interval_;
  std::uint64_t tail_end_;  // In the object, of the bytes that `tail_` returns.
  std::uint64_t max_buffered_bytes_ = kMaxReaderBufferSize;
  std::unique_ptr<StreamingReader> tail_;
  VersionRetainer::ReaderInterval retained_bytes_;
  std::shared_ptr<VersionRetainer> retainer_;
};

}  // namespace dodeca
