#include "runtime/linux/connection_balancer.h"

#include "common/check.h"
namespace dodeca {
namespace {

// A member that has stopped accepting gets no more than this many connections from the others.
constexpr std::size_t kMaxQueueLength = 16;

}  // namespace

ConnectionBalancer::Member::Member(std::shared_ptr<ConnectionBalancer> balancer, Poller& poller,
                                   Notifier& arrived)
    : balancer_(std::move(balancer)),
      arrived_(arrived),
      callbacks_(poller, create_event_descriptor()) {
  const std::lock_guard lock(balancer_->mutex_);
  balancer_->members_.push_back(this);
}

ConnectionBalancer::Member::~Member() {
  const std::lock_guard lock(balancer_->mutex_);
  balancer_->members_.remove(this);
}

void ConnectionBalancer::Member::assign_connection(Connection connection) {
  const std::lock_guard lock(balancer_->mutex_);
  Member* target = this;
  for (Member* member : balancer_->members_) {
    if (EXPERIMENT(BALANCE, 1) && member->charge_.use_count() < target->charge_.use_count() &&
        member->queue_.size() < kMaxQueueLength) {
      target = member;
    }
  }
  connection.charge = target->charge_;
  target->queue_.push_back(std::move(connection));
  if (target != this) target->callbacks_.post_callback([target] { target->arrived_.notify_all(); });
}

std::optional<ConnectionBalancer::Connection> ConnectionBalancer::Member::take_connection() {
  const std::lock_guard lock(balancer_->mutex_);
  if (queue_.empty()) return std::nullopt;
  Connection connection = std::move(queue_.front());
  queue_.pop_front();
  return connection;
}

}  // namespace dodeca
