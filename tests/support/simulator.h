#pragma once

// A deterministic, single-threaded implementation of src/runtime with virtual time.
//
//   Simulator simulator(seed);  // Outlives everything else.
//   SimulatedDisk disk(simulator);
//   SimulatedProcess process(simulator, "node1", make_host(1));
//   Directory& directory = process.adopt_object(disk.open_directory(process));
//   Server& server = process.create_object<Server>(process, directory);
//   const Status status = simulator.run_task(process, server.start());
//   simulator.run_for(5s);
//   process.crash(CrashMode::kPowerLoss);  // Destroys `server`, then `directory`.
//   disk.lose_power();
//
// A restart is a new SimulatedProcess with the same host. If the test owns the objects of a
// process, the order is: crash, destroy the objects, destroy the process, and only then run the
// simulator again. Without the call of crash, peers see an orderly close.
//
// DODECA_SIMULATION_LOG=info or =debug prints the log, with virtual time and process names.

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "runtime/network.h"
#include "runtime/runtime.h"
#include "support/random.h"
#include "support/simulated_network.h"

namespace dodeca {

// Returns the IPv4 host 10.0.0.0 + `index`.
constexpr std::uint32_t make_host(std::uint32_t index) { return (10U << 24) + index; }

class Simulator {
 public:
  explicit Simulator(std::uint64_t seed);
  Simulator(const Simulator&) = delete;
  Simulator& operator=(const Simulator&) = delete;
  ~Simulator();

  // Virtual time, from 0. The clock of each process has its own offset from it.
  TimePoint get_time() const { return time_; }
  // The process whose event or task is running, if any.
  const SimulatedProcess* get_current_process() const { return current_process_; }
  Random& get_random() { return random_; }
  SimulatedNetwork& get_network() { return network_; }

  // Runs `callback` outside of any process, so that it may crash one.
  void schedule_event(Duration delay, std::function<void()> callback);

  // The run methods must not be called from a task or an event.
  void run_for(Duration duration);
  // Evaluates `predicate` after each event. Returns false if `timeout` expires first.
  bool run_until(const std::function<bool()>& predicate, Duration timeout);
  // Runs `task` on `process` and returns its result. Aborts if `timeout` expires first.
  template <class T>
  T run_task(SimulatedProcess& process, Task<T> task, Duration timeout = 1h) {
    if constexpr (std::is_void_v<T>) {
      run_until_complete(process, std::move(task), timeout);
    } else {
      std::optional<T> result;
      run_until_complete(process, capture_result(std::move(task), result), timeout);
      return std::move(*result);
    }
  }

  // Covers the time and process of each event, and the bytes written to streams and files. Two
  // runs of one seed have the same hash unless the hosted code is not deterministic.
  std::uint64_t get_trace_hash() const { return trace_hash_; }
  void add_to_trace(std::uint64_t value) { trace_hash_ = mix_bits(trace_hash_ + 1) ^ value; }
  void add_to_trace(std::string_view bytes);
  std::uint64_t get_event_count() const { return event_count_; }

 private:
  friend class SimulatedProcess;

  template <class T>
  static Task<> capture_result(Task<T> task, std::optional<T>& result) {
    result.emplace(co_await task);
  }

  static void install_log_sink();
  void run_until_complete(SimulatedProcess& process, Task<> task, Duration timeout);
  // Returns false, with the time at `end_time`, if no event is due by then.
  bool run_next_event(TimePoint end_time);

  TimePoint time_;
  Random random_;
  std::uint64_t trace_hash_ = 0;
  std::uint64_t event_count_ = 0;
  std::vector<SimulatedProcess*> processes_;  // Those that have not crashed.
  SimulatedProcess* current_process_ = nullptr;
  SimulatedNetwork network_{*this};
  std::multimap<TimePoint, std::function<void()>> events_;
};

enum class CrashMode {
  kKill,       // Peers see a reset, and connections are refused.
  kPowerLoss,  // Peers see silence until another process starts on the host, and then a reset.
};

// One run of a process. Each I/O completion is a timer of the process, so a pause holds them all.
class SimulatedProcess final : public Runtime, private Network {
 public:
  SimulatedProcess(Simulator& simulator, std::string name, std::uint32_t host);
  SimulatedProcess(const SimulatedProcess&) = delete;
  SimulatedProcess& operator=(const SimulatedProcess&) = delete;
  ~SimulatedProcess() override { crash(CrashMode::kKill); }

  TimePoint get_time() const override { return simulator_.get_time() + clock_offset_; }
  WallTime get_wall_time() const override;
  std::uint64_t generate_random() override { return random_.draw_bits(); }
  void fill_secure_random(std::span<char> output) override;
  Network& get_network() override { return *this; }
  Duration get_cpu_delay() const override { return cpu_delay_; }
  // Only reported: simulated code takes no time.
  void set_cpu_delay(Duration delay) { cpu_delay_ = delay; }

  const std::string& get_name() const { return name_; }
  std::uint32_t get_host() const { return host_; }
  Duration get_clock_offset() const { return clock_offset_; }

  // Runs `task` until it completes or the process crashes.
  void spawn(Task<> task);
  // The process owns the object. A crash destroys the objects in reverse order of adoption.
  template <class T>
  T& adopt_object(std::unique_ptr<T> object) {
    T& reference = *object;
    objects_.emplace_back(std::move(object));
    return reference;
  }
  template <class T, class... Args>
  T& create_object(Args&&... arguments) {
    return adopt_object(std::make_unique<T>(std::forward<Args>(arguments)...));
  }

  // Like SIGSTOP and SIGCONT: the clocks advance, and connections and data are still accepted.
  void pause() { is_paused_ = true; }
  void resume() { is_paused_ = false; }
  bool is_paused() const { return is_paused_; }
  // Models a blocking system call: no timer of the process runs before the virtual time `end_time`.
  void block_until(TimePoint end_time) { block_end_time_ = std::max(block_end_time_, end_time); }
  void shift_wall_clock(Duration change) { wall_clock_offset_ += change; }

  // Stops the timers, breaks the connections, cancels the spawned tasks and destroys the adopted
  // objects. It does not affect a disk. A task of this process must not call it.
  void crash(CrashMode mode);
  bool has_crashed() const { return has_crashed_; }

 private:
  friend class Simulator;

  Result<std::unique_ptr<Listener>> listen(Address address, StreamOptions options) override;
  Task<Result<std::unique_ptr<Stream>>> connect(Address address, std::uint32_t source_host,
                                                StreamOptions options, TimePoint deadline) override;

  Simulator& simulator_;
  Duration clock_offset_;
  TimePoint block_end_time_;
  bool is_paused_ = false;
  bool has_crashed_ = false;
  std::uint32_t host_;
  std::string name_;
  Random random_;
  Duration cpu_delay_{};
  Duration wall_clock_offset_{};
  std::vector<std::shared_ptr<void>> objects_;
  TaskScope scope_;
};

}  // namespace dodeca
