#include "object/tails/tail_reader.h"

#include "record/tail_key.h"

namespace dodeca {

Task<Result<std::unique_ptr<ObjectReader>>> TailReader::open(ReadContext& context,
                                                             ReadResult head) {
  auto reader = std::make_unique<TailReader>(context, std::move(head));
  DODECA_CO_RETURN_IF_ERROR(co_await reader->open_next_tail());
  co_return reader;
}

TailReader::TailReader(ReadContext& context, ReadResult head)
    : context_(context),
      record_(std::move(head.record)),
      interval_(head.interval),
      tail_end_(interval_.begin) {
  retained_bytes_.interval = {0, record_.blobs.front().size};
  retainer_ = VersionRetainer::add_reader(context_, record_, retained_bytes_);
}

Task<Status> TailReader::open_next_tail() {
  const BlobReference& anchor = record_.blobs.front();
  const std::vector<TailReference>& tails = anchor.manifest->tails;
  std::size_t index = 0;
  std::uint64_t offset = tail_end_;
  while (offset >= tails[index].size) offset -= tails[index++].size;
  const ObjectKey key = make_tail_key(record_.key, anchor, index);
  Result<ReadResult> tail =
      co_await read_latest_version(context_, key, {offset, interval_.end - tail_end_});
  // The object exists, or has existed during the read, so this is no reason for a 404.
  if (has_error_code(tail, ErrorCode::kNotFound) ||
      (tail && tail->record.get_object_size() != tails[index].size)) {
    co_return make_error(ErrorCode::kUnavailable, "tail_index={} of the version is absent", index);
  }
  DODECA_CO_RETURN_IF_ERROR(tail);
  tail_end_ += tail->interval.end - tail->interval.begin;
  tail_ = std::make_unique<StreamingReader>(context_, std::move(*tail));
  tail_->limit_buffered_bytes(max_buffered_bytes_);
  co_return Status{};
}

Task<Result<BufferChain>> TailReader::read_next() {
  Result<BufferChain> bytes = co_await tail_->read_next();
  if (!bytes || !bytes->empty() || tail_end_ == interval_.end) co_return bytes;
  DODECA_CO_RETURN_IF_ERROR(co_await open_next_tail());
  co_return co_await tail_->read_next();
}

std::uint64_t TailReader::limit_buffered_bytes(std::uint64_t size) {
  max_buffered_bytes_ = size;
  return tail_->limit_buffered_bytes(size);
}

bool TailReader::discard_buffers(std::uint64_t unread_size) {
  return tail_->discard_buffers(unread_size);
}

}  // namespace dodeca
