#pragma once

#include "runtime/runtime.h"

namespace dodeca {

// Reports a periodic schedule to an RpcServer, but reads at once. Its timers run every millisecond.
class PeriodicRuntime final : public Runtime {
 public:
  explicit PeriodicRuntime(Runtime& runtime) : runtime_(runtime) { scope_.spawn(run_timers()); }

  TimePoint get_time() const override { return runtime_.get_time(); }
  WallTime get_wall_time() const override { return runtime_.get_wall_time(); }
  std::uint64_t generate_random() override { return runtime_.generate_random(); }
  void fill_secure_random(std::span<char> output) override { runtime_.fill_secure_random(output); }
  Network& get_network() override { return runtime_.get_network(); }
  Duration get_cpu_delay() const override { return {}; }
  PollSchedule get_poll_schedule() const override { return {TimePoint(5ms), 12ms}; }

 private:
  Task<> run_timers() {
    while (true) {
      co_await runtime_.sleep_for(1ms);
      run_expired_timers(get_time());
    }
  }

  Runtime& runtime_;
  TaskScope scope_;
};

}  // namespace dodeca
