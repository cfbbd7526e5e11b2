#pragma once

#include <boost/container/static_vector.hpp>

#include "object/object_client.h"
#include "s3/transfer/memory_budget.h"

namespace dodeca::s3 {

// The memory that one download may buffer. It follows the rate at which the client receives, and
// shrinks to one block for a slow client when the pool fills.
class DownloadWindow {
 public:
  static constexpr std::uint64_t kMinSize = kMaxBlockSize;

  DownloadWindow(Runtime& runtime, MemoryBudget& budget) : runtime_(runtime), budget_(budget) {}
  DownloadWindow(const DownloadWindow&) = delete;
  ~DownloadWindow() { budget_.download_bytes_ -= get_size(); }

  // One of these must succeed before read_next. They do nothing if one already has.
  bool try_reserve_minimum();
  Task<Status> reserve_minimum();
  // Resizes the window, and reads within it. Requires: the last result has been sent, and `reader`
  // is the same in each call and is not destroyed while the event loop can reach the window.
  // Unless it is the first read, it waits for unavailable pieces.
  Task<Result<BufferChain>> read_next(ObjectReader& reader);

 private:
  // The first reservation has kMinSize, and each further one doubles the window.
  static constexpr std::size_t kMaxReservationCount = 9;

  static std::uint64_t compute_size(std::size_t reservation_count);
  std::uint64_t get_size() const { return compute_size(reservations_.size()); }
  std::uint64_t compute_target_size();
  void add_reservation(MemoryPool::Reservation reservation);
  bool try_grow();
  void shrink_to_size(std::uint64_t required_size);
  bool is_pool_scarce() const { return 2 * budget_.download_bytes_ >= budget_.download_capacity_; }
  Task<Status> read_batch(ObjectReader& reader);
  void start_pause_timer(ObjectReader& reader, std::uint64_t sending_size);

  Runtime& runtime_;
  MemoryBudget& budget_;
  boost::container::static_vector<MemoryPool::Reservation, kMaxReservationCount> reservations_;
  BufferChain unsent_bytes_;  // In reverse order.
  Timer pause_timer_;
  std::uint64_t returned_bytes_ = 0;
  double recent_bytes_ = 0;  // Sent bytes, which decay by the factor e per second.
  TimePoint decay_time_;
};

}  // namespace dodeca::s3
