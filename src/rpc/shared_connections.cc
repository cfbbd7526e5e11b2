#include "rpc/shared_connections.h"

#include <boost/unordered/unordered_flat_map.hpp>

namespace dodeca {

// The replies that wait for one calling thread. It outlives that thread's Relay.
class SharedConnections::Mailbox final : public ReplySink {
 public:
  explicit Mailbox(LinuxRuntime& runtime) : runtime_(&runtime) {}

  void post_replies(std::vector<RelayReply>& replies) override {
    const std::lock_guard lock(mutex_);
    if (runtime_ != nullptr) {
      if (replies_.empty()) runtime_->post_callback([this] { filled.notify_all(); });
      std::ranges::move(replies, std::back_inserter(replies_));
    }
    replies.clear();
  }
  // Requires: `replies` is empty.
  void take_replies(std::vector<RelayReply>& replies) {
    const std::lock_guard lock(mutex_);
    replies.swap(replies_);
  }
  void close_mailbox() {
    const std::lock_guard lock(mutex_);
    runtime_ = nullptr;
  }

  Notifier filled;  // Used on the calling thread only.

 private:
  std::mutex mutex_;  // Guards the members below.
  LinuxRuntime* runtime_;
  std::vector<RelayReply> replies_;
};

class SharedConnections::Relay final : public CallRelay {
 public:
  Relay(SharedConnections& owner, Runtime& runtime, Mailbox& mailbox)
      : owner_(owner), runtime_(runtime), mailbox_(mailbox), outboxes_(owner.threads_.size()) {
    scope_.spawn(post_calls());
    scope_.spawn(run_callbacks());
  }
  ~Relay() override { mailbox_.close_mailbox(); }

  void start_call(Address address, MethodId method, BufferChain payload, Duration timeout,
                  ReplyCallback callback) override {
    if (free_indexes_.empty()) {
      free_indexes_.push_back(callbacks_.size());
      callbacks_.emplace_back();
    }
    const std::uint32_t index = free_indexes_.back();
    free_indexes_.pop_back();
    callbacks_[index] = std::move(callback);
    RelayPeer& peer = get_peer(address);
    outboxes_[peer.thread_index].push_back({&peer, method, index, timeout, std::move(payload)});
    call_queued_.notify_all();
  }

  Duration get_unresponsive_duration(Address address) override {
    RelayPeer& peer = get_peer(address);
    const TimePoint unresponsive_since = peer.unresponsive_since.load();
    if (unresponsive_since == RelayPeer::kResponsive) return {};
    owner_.threads_[peer.thread_index].watch_peer(peer);
    return runtime_.get_time() - unresponsive_since;
  }

 private:
  RelayPeer& get_peer(Address address) {
    RelayPeer*& peer = peers_[address];
    if (peer == nullptr) peer = &owner_.get_peer(address);
    return *peer;
  }

  Task<> post_calls() {
    while (true) {
      co_await call_queued_.wait();
      co_await wait_for_ready_tasks();
      for (std::size_t index = 0; index < outboxes_.size(); ++index) {
        if (!outboxes_[index].empty())
          owner_.threads_[index].post_calls(mailbox_, outboxes_[index]);
      }
    }
  }

  Task<> run_callbacks() {
    for (std::vector<RelayReply> replies;; replies.clear()) {
      co_await mailbox_.filled.wait();
      mailbox_.take_replies(replies);
      for (RelayReply& reply : replies) {
        free_indexes_.push_back(reply.call_index);
        std::exchange(callbacks_[reply.call_index], nullptr)(std::move(reply.payload));
      }
    }
  }

  SharedConnections& owner_;
  Runtime& runtime_;
  Mailbox& mailbox_;
  boost::unordered_flat_map<Address, RelayPeer*> peers_;
  std::vector<std::vector<RelayCall>> outboxes_;  // By relay thread.
  std::vector<ReplyCallback> callbacks_;          // By call index.
  std::vector<std::uint32_t> free_indexes_;
  Notifier call_queued_;
  TaskScope scope_;
};

SharedConnections::SharedConnections(const ClusterCredentials& credentials,
                                     std::uint32_t source_host,
                                     std::span<const std::optional<int>> thread_cpus) {
  const Duration message_interval = Duration(1s) * std::ssize(thread_cpus) / kMaxMessageRate;
  for (const std::optional<int> cpu : thread_cpus) {
    threads_.emplace_back(RelayOptions{credentials, source_host, message_interval, cpu});
  }
}

SharedConnections::~SharedConnections() = default;

std::unique_ptr<CallRelay> SharedConnections::create_relay(LinuxRuntime& runtime) {
  const std::lock_guard lock(mutex_);
  return std::make_unique<Relay>(*this, runtime,
                                 *mailboxes_.emplace_back(std::make_unique<Mailbox>(runtime)));
}

RelayPeer& SharedConnections::get_peer(Address address) {
  const std::lock_guard lock(mutex_);
  std::unique_ptr<RelayPeer>& peer = peers_[address];
  if (!peer) {
    peer = std::make_unique<RelayPeer>(address, peers_.size() % threads_.size(),
                                       peers_.size() / threads_.size());
  }
  return *peer;
}

}  // namespace dodeca
