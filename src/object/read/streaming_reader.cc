#include "object/read/streaming_reader.h"

namespace dodeca {
namespace {

constexpr std::uint64_t kMinReadAhead = 2 * kRowSize;
constexpr std::uint64_t kMaxReadAhead = 16 * kRowSize;
constexpr RowIndex kMaxBatchRowCount = 4;
constexpr std::size_t kMaxBatchCount = 8;

// A partial row gets a batch of its own, so that only its required blocks are fetched.
BlobExtent trim_to_uniform_rows(BlobExtent extent) {
  auto& [begin, end] = extent.interval;
  if (begin % kRowSize != 0) {
    end = std::min(end, (begin / kRowSize + 1) * kRowSize);
  } else if (end != extent.blob.size && end - begin > kRowSize) {
    end -= end % kRowSize;
  }
  return extent;
}

// A part of a row is read from only the owners that hold it. Requires: `max_size` is at least
// kMaxBlockSize.
BlobExtent trim_to_blocks(BlobExtent extent, std::uint64_t max_size) {
  auto& [begin, end] = extent.interval;
  if (end - begin > max_size) end = (begin + max_size) / kMaxBlockSize * kMaxBlockSize;
  return extent;
}

}  // namespace

StreamingReader::StreamingReader(ReadContext& context, ReadResult result)
    : context_(context),
      record_(std::move(result.record)),
      interval_(result.interval),
      first_bytes_(std::move(result.first_bytes)),
      consumed_offset_(interval_.begin),
      requested_offset_(interval_.begin + get_total_size(first_bytes_)),
      read_ahead_(kMinReadAhead) {
  if (requested_offset_ < interval_.end) begin_streaming();
}

void StreamingReader::begin_streaming() {
  batches_.emplace();
  retained_bytes_.interval = interval_;
  retainer_ = VersionRetainer::add_reader(context_, record_, retained_bytes_);
}

Task<Result<BufferChain>> StreamingReader::read_next() {
  retained_bytes_.interval.begin = consumed_offset_;
  if (consumed_offset_ == interval_.end) co_return BufferChain{};
  if (!first_bytes_.empty()) {
    consumed_offset_ += get_total_size(first_bytes_);
    co_return std::exchange(first_bytes_, {});
  }
  if (batches_->empty()) start_batches(0);
  adapt_read_ahead();
  Result<BufferChain> bytes = co_await batches_->front();
  batches_->pop_front();
  if (bytes) {
    consumed_offset_ += get_total_size(*bytes);
    start_batches(get_total_size(*bytes));
  } else {
    discard_buffers(0);
  }
  co_return bytes;
}

std::uint64_t StreamingReader::limit_buffered_bytes(std::uint64_t size) {
  max_buffered_bytes_ = size;
  // The first rows were requested before the limit was known. Their rest is fetched again.
  while (first_bytes_.size() > 1 && requested_offset_ - consumed_offset_ > size) {
    requested_offset_ -= first_bytes_.back().size();
    first_bytes_.pop_back();
    if (!batches_) begin_streaming();
  }
  return std::max(size, requested_offset_ - consumed_offset_);
}

bool StreamingReader::discard_buffers(std::uint64_t unread_size) {
  if (!batches_ && first_bytes_.empty()) return false;  // Nothing has retained the version.
  if (!batches_) begin_streaming();
  scope_.cancel_all();
  batches_->clear();
  first_bytes_.clear();
  consumed_offset_ -= unread_size;
  requested_offset_ = consumed_offset_;
  read_ahead_ = kMinReadAhead;
  return true;
}

// More read-ahead helps only a caller that waits for the nodes.
void StreamingReader::adapt_read_ahead() {
  if (!batches_->front().is_ready()) {
    read_ahead_ = std::min(2 * read_ahead_, consumed_offset_ - interval_.begin);
  } else if (batches_->back().is_ready()) {
    read_ahead_ -= kRowSize;
  }
  read_ahead_ = std::clamp(read_ahead_, kMinReadAhead, kMaxReadAhead);
}

void StreamingReader::start_batches(std::uint64_t returned_size) {
  // Two batches fit the limit, so that one is fetched while the other is sent.
  const std::uint64_t batch_size =
      std::min(read_ahead_, std::max<std::uint64_t>(max_buffered_bytes_ / 2, kMaxBlockSize));
  const auto row_count = std::clamp<RowIndex>(batch_size / kRowSize, 1, kMaxBatchRowCount);
  while (requested_offset_ < interval_.end && batches_->size() < kMaxBatchCount) {
    const BlobExtent extent =
        trim_to_blocks(trim_to_uniform_rows(find_first_extent(
                           record_, {requested_offset_, interval_.end}, row_count)),
                       batch_size);
    const std::uint64_t read_ahead = requested_offset_ + extent.get_size() - consumed_offset_;
    if (read_ahead > read_ahead_ || read_ahead + returned_size > max_buffered_bytes_) break;
    requested_offset_ += extent.get_size();
    scope_.spawn(fetch_batch(extent, batches_->emplace_back()));
  }
}

Task<> StreamingReader::fetch_batch(BlobExtent extent, Future<Result<BufferChain>> output) {
  if (auto bytes = context_.cache ? context_.cache->find_bytes(extent.blob.id, extent.interval)
                                  : std::nullopt) {
    output.set_value(std::move(*bytes));
    co_return;
  }
  // The limit of the reader covers the blocks of the extent, but not the others of a partial row.
  const auto [begin, end] = extent.interval;
  const std::uint64_t block_count = (end - 1) / kMaxBlockSize - begin / kMaxBlockSize + 1;
  BlockReservation reservation(context_.block_memory, block_count * kMaxBlockSize);
  RowFetch fetch(context_, extent);
  fetch.limit_memory(reservation, kNoDeadline);  // A failure would truncate the response.
  Status status = co_await fetch.fetch_missing_blocks(record_.key, false);
  // A block can be absent on an owner that is asked before its copy arrives, and then on a previous
  // holder that is asked after its release.
  if (!status) status = co_await fetch.fetch_missing_blocks(record_.key, true);
  output.set_value(status.and_then([&] { return fetch.decode_extent(); }));
  fetch.fill_cache();
}

}  // namespace dodeca
