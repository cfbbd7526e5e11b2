#include "object/read/streaming_reader.h"

#include <list>

#include "object/read/run_fetch.h"

namespace dodeca {
namespace {

constexpr std::uint64_t kMinReadAhead = 2 * kRowSize;
constexpr std::uint64_t kMaxReadAhead = 16 * kRowSize;
constexpr RowIndex kMaxBatchRowCount = 4;
constexpr std::size_t kMaxBatchCount = 8;
// A fast download prefetches the bytes of this time, on up to four hard disks at once.
constexpr Duration kPrefetchDuration = 200ms;
constexpr std::uint64_t kMaxPrefetchDistance = 4 * kMaxStripeRowCount * kMaxBlockSize;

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
      prefetch_end_(result.prefetch_end),
      read_ahead_(kMinReadAhead) {
  if (requested_offset_ < interval_.end) begin_streaming();
}

void StreamingReader::begin_streaming() {
  batches_.emplace();
  start_time_ = context_.connection.get_runtime().get_time();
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
  prefetch_later_runs();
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
  // A read copy is one buffer, all of which a slice would keep.
  if (!first_bytes_.empty() && requested_offset_ - consumed_offset_ > size) {
    requested_offset_ = (consumed_offset_ + size) / kMaxBlockSize * kMaxBlockSize;
    first_bytes_.front() = Buffer::copy_from(
        first_bytes_.front().get_view().substr(0, requested_offset_ - consumed_offset_));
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
    scope_.spawn(fetch_batch(requested_offset_, extent, batches_->emplace_back()));
    requested_offset_ += extent.get_size();
  }
}

// The read-ahead covers only one long run, so the page caches of the owners hold the next ones.
void StreamingReader::prefetch_later_runs() {
  const std::uint64_t consumed_size = consumed_offset_ - interval_.begin;
  const Duration age = context_.connection.get_runtime().get_time() - start_time_;
  const std::uint64_t distance = std::min(
      consumed_size / (std::max(age, kPrefetchDuration / 4) / 1ms) * (kPrefetchDuration / 1ms),
      kMaxPrefetchDistance);
  while (prefetch_end_ >= requested_offset_ &&
         prefetch_end_ < std::min(consumed_offset_ + distance, interval_.end)) {
    const BlobExtent extent =
        find_first_extent(record_, {prefetch_end_, interval_.end}, kMaxStripeRowCount);
    const ReadPlan plan = extent.plan_read(kMaxStripeRowCount);
    if (!plan.slot || plan.row_count <= kMaxBlocksPerMessage) return;
    const GroupRoute route = make_route(context_.connection, record_.key);
    if (!is_holder_answering(context_.connection, route.holders[*plan.slot])) return;
    const GetBlocksRequest request{.header = route.make_header(*plan.slot),
                                   .blob = extent.blob.id,
                                   .first_row = plan.first_row,
                                   .row_count = 1,
                                   .accepts_stored_runs = true,
                                   .prefetch_row_count = plan_prefetch(prefetch_end_)};
    std::ignore = context_.connection.get_rpc_client().call(route.holders[*plan.slot].address,
                                                            request, kReadRequestTimeout);
  }
}

RowIndex StreamingReader::plan_prefetch(std::uint64_t offset) {
  if (offset < prefetch_end_) return 0;
  const ReadPlan plan = find_first_extent(record_, {offset, interval_.end}, kMaxStripeRowCount)
                            .plan_read(kMaxStripeRowCount);
  prefetch_end_ = offset + (plan.interval.end - plan.interval.begin);
  return plan.row_count;
}

Task<> StreamingReader::fetch_batch(std::uint64_t offset, BlobExtent extent,
                                    Future<Result<BufferChain>> output) {
  if (auto bytes = context_.cache ? context_.cache->find_bytes(extent.blob.id, extent.interval)
                                  : std::nullopt) {
    output.set_value(std::move(*bytes));
    co_return;
  }
  output.set_value(
      co_await (extent.plan_read(1).slot ? fetch_runs(offset, extent) : fetch_rows(extent)));
}

Task<Result<BufferChain>> StreamingReader::fetch_rows(BlobExtent extent) {
  // The limit of the reader covers the blocks of the extent, but not the others of a partial row.
  BlockReservation reservation(context_.block_memory, extent.get_block_bytes());
  RowFetch fetch(context_, extent);
  fetch.limit_memory(reservation, kNoDeadline);  // A failure would truncate the response.
  DODECA_CO_RETURN_IF_ERROR(co_await fetch.fetch_blocks(record_.key));
  fetch.fill_cache();
  co_return fetch.decode_extent();
}

Task<Result<BufferChain>> StreamingReader::fetch_runs(std::uint64_t offset, BlobExtent extent) {
  std::list<RunFetch> fetches;
  BlobExtent remainder = extent;
  while (remainder.get_size() > 0) {
    const ReadPlan plan = remainder.plan_read(kMaxBlocksPerMessage);
    if (!plan.slot) break;
    fetches.emplace_back(context_, record_.key, BlobExtent{extent.blob, plan.interval},
                         plan_prefetch(offset + (plan.interval.begin - extent.interval.begin)));
    remainder.interval.begin = plan.interval.end;
  }
  BufferChain output;
  for (RunFetch& fetch : fetches) {
    while (!fetch.is_finished()) {
      // The limit of the reader covers only the output.
      BlockReservation reservation(context_.block_memory, 0);
      Result<BufferChain> bytes = co_await fetch.read_next(reservation, kNoDeadline);
      DODECA_CO_RETURN_IF_ERROR(bytes);
      std::ranges::move(*bytes, std::back_inserter(output));
    }
  }
  fill_cache_from_bytes(context_, extent, output);
  if (remainder.get_size() == 0) co_return output;
  Result<BufferChain> partial_row = co_await fetch_rows(remainder);
  DODECA_CO_RETURN_IF_ERROR(partial_row);
  std::ranges::move(*partial_row, std::back_inserter(output));
  co_return output;
}

}  // namespace dodeca
