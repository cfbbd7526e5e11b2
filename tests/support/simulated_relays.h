#pragma once

#include "rpc/thread_relay.h"

namespace dodeca {

// The relays of all threads of a gateway, on one simulated process. A wake-up takes a random time.
class SimulatedRelays {
 public:
  static constexpr Duration kMaxWakeupDelay = 200us;

  SimulatedRelays(Runtime& runtime, const ClusterCredentials& credentials, std::size_t thread_count,
                  std::size_t sender_count, int max_message_rate)
      : runtime_(runtime), connections_(thread_count, sender_count) {
    ThreadRelayOptions options{.credentials = credentials, .max_message_rate = max_message_rate};
    options.post_callback = [this](std::function<void()> callback) {
      wakeups_.spawn(run_after_delay(std::move(callback)));
    };
    for (; options.thread_index < thread_count; ++options.thread_index) {
      relays_.emplace_back(runtime, connections_, options);
    }
  }

  CallRelay& get_relay(std::size_t thread_index) { return relays_.at(thread_index); }

 private:
  Task<> run_after_delay(std::function<void()> callback) {
    co_await runtime_.sleep_for(Duration(1 + runtime_.generate_random() % (kMaxWakeupDelay / 1ns)));
    callback();
  }

  Runtime& runtime_;
  SharedConnections connections_;
  std::deque<ThreadRelay> relays_;
  TaskScope wakeups_;
};

}  // namespace dodeca
