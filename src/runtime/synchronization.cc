#include "runtime/synchronization.h"

#include <algorithm>

namespace dodeca {

Semaphore::Permit::~Permit() {
  if (semaphore_ == nullptr) return;
  semaphore_->available_count_ += count_;
  semaphore_->grant_requests();
}

Semaphore::Request::~Request() {
  if (!is_linked()) return;
  // A cancelled request may have blocked smaller requests behind it.
  unlink();
  semaphore->grant_requests();
}

Task<Semaphore::Permit> Semaphore::acquire(std::size_t count) {
  if (std::optional<Permit> permit = try_acquire(count)) co_return std::move(*permit);
  Request request;
  request.semaphore = this;
  request.count = std::min(count, capacity_);
  requests_.push_back(request);
  co_await request.granted.wait();
  co_return std::move(request.permit);
}

std::optional<Semaphore::Permit> Semaphore::try_acquire(std::size_t count) {
  count = std::min(count, capacity_);
  if (!requests_.empty() || count > available_count_) return std::nullopt;
  available_count_ -= count;
  return Permit(this, count);
}

void Semaphore::grant_requests() {
  while (!requests_.empty() && requests_.front().count <= available_count_) {
    Request& request = requests_.front();
    requests_.pop_front();
    available_count_ -= request.count;
    request.permit = Permit(this, request.count);
    request.granted.notify_all();
  }
}

}  // namespace dodeca
