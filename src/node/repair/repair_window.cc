#include "node/repair/repair_window.h"

#include <algorithm>

#include "common/rare_path.h"

namespace dodeca {
namespace {

// After this time without a batch, the measurements of the link are outdated.
constexpr Duration kIdleResetDelay = 10s;

}  // namespace

RepairWindow::Reservation::Reservation(RepairWindow& window, std::uint64_t byte_count,
                                       bool is_overdue)
    : window_(&window), byte_count_(byte_count), is_overdue_(is_overdue) {
  window.get_charged_bytes(is_overdue) += byte_count;
}

RepairWindow::Reservation& RepairWindow::Reservation::operator=(Reservation&& other) noexcept {
  std::swap(window_, other.window_);
  std::swap(byte_count_, other.byte_count_);
  std::swap(is_overdue_, other.is_overdue_);
  return *this;
}

RepairWindow::Reservation::~Reservation() {
  if (window_ == nullptr) return;
  window_->get_charged_bytes(is_overdue_) -= byte_count_;
  window_->grant_requests();
}

void RepairWindow::Reservation::set_overdue(bool is_overdue) {
  window_->get_charged_bytes(std::exchange(is_overdue_, is_overdue)) -= byte_count_;
  window_->get_charged_bytes(is_overdue) += byte_count_;
  window_->grant_requests();
}

// A cancelled request may have blocked smaller ones.
RepairWindow::Request::~Request() {
  if (!is_linked()) return;
  unlink();
  window->grant_requests();
}

Task<RepairWindow::Reservation> RepairWindow::acquire_bytes(std::uint64_t byte_count,
                                                            bool is_replacement) {
  if (active_bytes_ + overdue_bytes_ == 0 &&
      runtime_.get_time() - last_batch_time_ >= kIdleResetDelay) {
    limit_bytes_ = get_initial_limit();
    latencies_.clear();
  }
  Request request;
  request.window = this;
  request.byte_count = byte_count;
  request.is_replacement = is_replacement;
  requests_.insert(is_replacement ? requests_.begin() : requests_.end(), request);
  grant_requests();
  if (request.is_linked()) co_await request.granted.wait();
  co_return std::move(request.reservation);
}

void RepairWindow::record_batch(TimePoint start_time, std::uint64_t received_bytes) {
  last_batch_time_ = runtime_.get_time();
  const Duration slack = kMaxBatchDuration - (last_batch_time_ - start_time);
  if (slack <= 0s) return record_timeout(start_time);
  has_prompt_batch_ |= received_bytes > 0;
  // At most doubles per round trip, and less as the batches approach kMaxBatchDuration.
  const std::uint64_t increase = received_bytes * (slack / 1ms) / (kMaxBatchDuration / 1ms);
  limit_bytes_ = std::min(max_bytes_, limit_bytes_ + increase);
  grant_requests();
}

void RepairWindow::record_timeout(TimePoint start_time) {
  if (start_time <= decrease_time_) return;
  count_rare_path("a repair window shrinks");
  decrease_time_ = runtime_.get_time();
  limit_bytes_ /= 2;
  has_prompt_batch_ = false;
}

Duration RepairWindow::get_median_latency() const {
  if (latencies_.empty()) return {};
  std::vector<Duration> latencies(latencies_.begin(), latencies_.end());
  const auto median = latencies.begin() + (std::ssize(latencies) - 1) / 2;
  std::ranges::nth_element(latencies, median);
  return *median;
}

int RepairWindow::get_pending_call_count(NodeId node) const {
  return to_integer(node) < pending_call_counts_.size() ? pending_call_counts_[to_integer(node)]
                                                        : 0;
}

bool RepairWindow::has_room(const Request& request) const {
  const bool ignores_limit = active_bytes_ == 0 || (request.is_replacement && has_prompt_batch_);
  const std::uint64_t charged_bytes = active_bytes_ + overdue_bytes_;
  return charged_bytes == 0 ||
         charged_bytes + request.byte_count <= (ignores_limit ? max_bytes_ : limit_bytes_);
}

void RepairWindow::grant_requests() {
  while (!requests_.empty() && has_room(requests_.front())) {
    Request& request = requests_.front();
    request.unlink();
    request.reservation = Reservation(*this, request.byte_count, /*is_overdue=*/false);
    request.granted.notify_all();
  }
}

}  // namespace dodeca
