#include "s3/transfer/download_window.h"

#include <cmath>

namespace dodeca::s3 {
namespace {

// The first rows of a read and the batch after them.
constexpr std::uint64_t kPreferredSize = 4 * kRowSize;
// A write ends with the buffer that reaches this size, because a blocked write cannot be shortened.
constexpr std::uint64_t kMinWriteSize = 256 << 10;
constexpr Duration kPauseTimeout = 1s;
// After its header, a download can fail only by a close, which some clients take for its end.
constexpr Duration kOutageTimeout = 60s;
constexpr Duration kOutageRetryDelay = 250ms;

}  // namespace

bool DownloadWindow::try_reserve_minimum() {
  if (!reservations_.empty()) return true;
  std::optional<MemoryPool::Reservation> reservation = budget_.download_pool_.try_reserve(kMinSize);
  if (reservation) add_reservation(std::move(*reservation));
  return reservation.has_value();
}

Task<Status> DownloadWindow::reserve_minimum() {
  if (!reservations_.empty()) co_return Status{};
  Result<MemoryPool::Reservation> reservation = co_await budget_.download_pool_.reserve(kMinSize);
  DODECA_CO_RETURN_IF_ERROR(reservation);
  add_reservation(std::move(*reservation));
  co_return Status{};
}

Task<Result<BufferChain>> DownloadWindow::read_next(ObjectReader& reader) {
  pause_timer_.cancel();
  if (unsent_bytes_.empty()) DODECA_CO_RETURN_IF_ERROR(co_await read_batch(reader));
  BufferChain bytes;
  std::uint64_t size = 0;
  while (!unsent_bytes_.empty() && size < kMinWriteSize) {
    size += bytes.emplace_back(std::move(unsent_bytes_.back())).size();
    unsent_bytes_.pop_back();
  }
  returned_bytes_ += size;
  recent_bytes_ += static_cast<double>(size);
  if (get_size() > kMinSize) start_pause_timer(reader, size);
  co_return bytes;
}

Task<Status> DownloadWindow::read_batch(ObjectReader& reader) {
  const auto [begin, end] = reader.get_interval();
  const std::uint64_t target_size = std::min(compute_target_size(), end - begin - returned_bytes_);
  while (get_size() < target_size && try_grow()) {
  }
  shrink_to_size(reader.limit_buffered_bytes(std::clamp(target_size, kMinSize, get_size())));
  const TimePoint deadline = runtime_.get_time() + kOutageTimeout;
  Result<BufferChain> bytes = co_await reader.read_next();
  while (!bytes && returned_bytes_ > 0 && runtime_.get_time() < deadline) {
    co_await runtime_.sleep_for(kOutageRetryDelay);
    bytes = co_await reader.read_next();
  }
  DODECA_CO_RETURN_IF_ERROR(bytes);
  unsent_bytes_ = std::move(*bytes);
  std::ranges::reverse(unsent_bytes_);
  co_return Status{};
}

void DownloadWindow::shrink_to_size(std::uint64_t required_size) {
  while (compute_size(reservations_.size() - 1) >= std::max(required_size, kMinSize)) {
    budget_.download_bytes_ -= get_size() - compute_size(reservations_.size() - 1);
    reservations_.pop_back();
  }
}

// While buffers are scarce, a client that has paused keeps only the bytes of its blocked write.
void DownloadWindow::start_pause_timer(ObjectReader& reader, std::uint64_t sending_size) {
  runtime_.start_timer(pause_timer_, runtime_.get_time() + kPauseTimeout,
                       [this, &reader, sending_size] {
                         if (!is_pool_scarce()) return start_pause_timer(reader, sending_size);
                         if (!reader.discard_buffers(get_total_size(unsent_bytes_))) return;
                         unsent_bytes_.clear();
                         recent_bytes_ = 0;
                         shrink_to_size(sending_size);
                       });
}

std::uint64_t DownloadWindow::compute_size(std::size_t reservation_count) {
  static_assert(kMinSize << (kMaxReservationCount - 1) >= kMaxReaderBufferSize);
  if (reservation_count == 0) return 0;
  return std::min(kMinSize << (reservation_count - 1), kMaxReaderBufferSize);
}

// Once half of the pool is in use, a download gets what its client receives in about 200 ms.
std::uint64_t DownloadWindow::compute_target_size() {
  const TimePoint now = runtime_.get_time();
  const std::chrono::duration<double> elapsed_time = now - std::exchange(decay_time_, now);
  recent_bytes_ *= std::exp(-elapsed_time.count());
  const auto recent_bytes = static_cast<std::uint64_t>(recent_bytes_);
  return std::min(is_pool_scarce() ? std::bit_floor(recent_bytes / 4)
                                   : std::max(2 * recent_bytes, kPreferredSize),
                  kMaxReaderBufferSize);
}

void DownloadWindow::add_reservation(MemoryPool::Reservation reservation) {
  budget_.download_bytes_ += compute_size(reservations_.size() + 1) - get_size();
  reservations_.push_back(std::move(reservation));
}

// A quarter of the pool is left to new downloads, because a window shrinks only with a delay.
bool DownloadWindow::try_grow() {
  const std::uint64_t size = compute_size(reservations_.size() + 1) - get_size();
  if (budget_.download_bytes_ + size > budget_.download_capacity_ / 4 * 3) return false;
  std::optional<MemoryPool::Reservation> reservation = budget_.download_pool_.try_reserve(size);
  if (reservation) add_reservation(std::move(*reservation));
  return reservation.has_value();
}

}  // namespace dodeca::s3
