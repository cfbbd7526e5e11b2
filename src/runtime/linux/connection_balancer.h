#pragma once

#include <deque>
#include <list>
#include <mutex>

#include "common/address.h"
#include "runtime/linux/callback_queue.h"

namespace dodeca {

// Gives each connection that one of several threads accepts to the thread with the fewest. The
// kernel's hash alone leaves threads idle while others have several large transfers.
class ConnectionBalancer {
 public:
  struct Connection {
    FileDescriptor socket;
    Address remote_address;
    std::shared_ptr<const void> charge;  // The connection counts toward its thread while it exists.
  };

  // The part of one thread, which alone uses it.
  class Member {
   public:
    // Notifies `arrived` when take_connection may have a result.
    Member(std::shared_ptr<ConnectionBalancer> balancer, Poller& poller, Notifier& arrived);
    Member(const Member&) = delete;
    ~Member();

    void assign_connection(Connection connection);
    // Returns a connection that was assigned to this member.
    std::optional<Connection> take_connection();

   private:
    std::shared_ptr<ConnectionBalancer> balancer_;
    Notifier& arrived_;
    CallbackQueue callbacks_;
    std::shared_ptr<const void> charge_ = std::make_shared<char>();  // Counts by its references.
    std::deque<Connection> queue_;  // Guarded by the balancer's mutex.
  };

 private:
  std::mutex mutex_;
  std::list<Member*> members_;
};

}  // namespace dodeca
