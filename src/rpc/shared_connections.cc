#include "rpc/shared_connections.h"

namespace dodeca {
namespace {

template <class T>
void move_elements(std::vector<T>& source, std::vector<T>& destination) {
  std::ranges::move(source, std::back_inserter(destination));
  source.clear();
}

}  // namespace

RelayPeer& SharedConnections::get_peer(Address address) {
  const std::lock_guard lock(peers_mutex_);
  const RelayThreadIndex thread_index = get_thread_count() - 1 - peers_.size() % sender_count_;
  return peers_.try_emplace(address, address, thread_index).first->second;
}

void SharedConnections::set_wake_callback(RelayThreadIndex thread_index,
                                          std::function<void()> wake) {
  Mailbox& mailbox = mailboxes_[thread_index];
  const std::lock_guard lock(mailbox.wake_mutex);
  mailbox.wake = std::move(wake);
}

void SharedConnections::post_batch(RelayThreadIndex thread_index, RelayBatch& batch) {
  Mailbox& mailbox = mailboxes_[thread_index];
  {
    const std::lock_guard lock(mailbox.batch_mutex);
    move_elements(batch.calls, mailbox.batch.calls);
    move_elements(batch.replies, mailbox.batch.replies);
    move_elements(batch.watched_peers, mailbox.batch.watched_peers);
    if (!std::exchange(mailbox.needs_wakeup, false)) return;
  }
  const std::lock_guard lock(mailbox.wake_mutex);
  if (mailbox.wake) mailbox.wake();
}

void SharedConnections::take_batch(RelayThreadIndex thread_index, RelayBatch& batch,
                                   bool needs_wakeup) {
  Mailbox& mailbox = mailboxes_[thread_index];
  const std::lock_guard lock(mailbox.batch_mutex);
  std::swap(batch, mailbox.batch);
  mailbox.needs_wakeup = needs_wakeup;
}

}  // namespace dodeca
