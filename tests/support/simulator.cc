#include "support/simulator.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <cstdlib>
#include <mutex>

#include "common/log.h"

namespace dodeca {
namespace {

constexpr WallTime kInitialWallTime{1'700'000'000s};

thread_local Simulator* current_simulator = nullptr;

Task<> run_and_set_flag(Task<> task, bool& is_complete) {
  co_await task;
  is_complete = true;
}

}  // namespace

Simulator::Simulator(std::uint64_t seed) : random_(seed) {
  static std::once_flag log_sink_flag;
  std::call_once(log_sink_flag, install_log_sink);
  if (current_simulator == nullptr) current_simulator = this;
}

Simulator::~Simulator() {
  events_.clear();
  DODECA_CHECK(processes_.empty() && "the Simulator must outlive each SimulatedProcess");
  if (current_simulator == this) current_simulator = nullptr;
}

void Simulator::install_log_sink() {
  const char* level_name = std::getenv("DODECA_SIMULATION_LOG");
  const bool is_enabled = level_name != nullptr;
  if (is_enabled && std::string_view(level_name) == "debug") set_log_level(LogLevel::kDebug);
  set_log_sink([is_enabled](LogLevel /*level*/, std::string_view message) {
    if (current_simulator == nullptr) {
      fmt::print(stderr, "{}\n", message);
    } else if (is_enabled) {
      const std::chrono::duration<double> time = current_simulator->time_.time_since_epoch();
      const SimulatedProcess* process = current_simulator->current_process_;
      fmt::print(stderr, "{:12.6f} {:10} {}\n", time.count(),
                 process != nullptr ? process->get_name() : "-", message);
    }
  });
}

void Simulator::add_to_trace(std::string_view bytes) {
  add_to_trace(XXH3_64bits(bytes.data(), bytes.size()));
}

void Simulator::schedule_event(Duration delay, std::function<void()> callback) {
  events_.emplace(time_ + delay, std::move(callback));
}

void Simulator::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool Simulator::run_until(const std::function<bool()>& predicate, Duration timeout) {
  const TimePoint end_time = time_ + timeout;
  run_ready_tasks();
  while (!predicate()) {
    if (!run_next_event(end_time)) return predicate();
  }
  return true;
}

void Simulator::run_until_complete(SimulatedProcess& process, Task<> task, Duration timeout) {
  bool is_complete = false;
  process.spawn(run_and_set_flag(std::move(task), is_complete));
  const bool task_completed_before_timeout = run_until([&] { return is_complete; }, timeout);
  DODECA_CHECK(task_completed_before_timeout);
}

bool Simulator::run_next_event(TimePoint end_time) {
  // Any code may start a timer of any process, so the earliest deadline cannot be cached.
  TimePoint next_time = events_.empty() ? kNoDeadline : events_.begin()->first;
  SimulatedProcess* next_process = nullptr;
  for (SimulatedProcess* process : processes_) {
    const TimePoint deadline = process->get_next_deadline();
    if (deadline == kNoDeadline || process->is_paused_) continue;
    const TimePoint time =
        std::max({deadline - process->clock_offset_, time_, process->block_end_time_});
    if (time >= next_time) continue;
    next_time = time;
    next_process = process;
  }
  time_ = std::max(time_, std::min(next_time, end_time));
  if (next_time > end_time) return false;

  ++event_count_;
  add_to_trace(time_.time_since_epoch().count());
  current_process_ = next_process;
  if (next_process != nullptr) {
    add_to_trace(next_process->host_);
    next_process->run_expired_timers(next_process->get_time());
  } else {
    events_.extract(events_.begin()).mapped()();
  }
  run_ready_tasks();
  current_process_ = nullptr;
  return true;
}

SimulatedProcess::SimulatedProcess(Simulator& simulator, std::string name, std::uint32_t host)
    : simulator_(simulator),
      clock_offset_(simulator.get_random().draw_duration(1s, 1000h)),
      host_(host),
      name_(std::move(name)),
      random_(simulator.get_random().draw_bits()) {
  simulator_.processes_.push_back(this);
  simulator_.network_.power_on_host(host_);
}

WallTime SimulatedProcess::get_wall_time() const {
  return kInitialWallTime + simulator_.get_time().time_since_epoch() + wall_clock_offset_;
}

void SimulatedProcess::fill_secure_random(std::span<char> output) {
  std::ranges::copy(random_.draw_bytes(output.size()), output.begin());
}

void SimulatedProcess::spawn(Task<> task) {
  DODECA_CHECK(!has_crashed_);
  SimulatedProcess* caller = std::exchange(simulator_.current_process_, this);
  scope_.spawn(std::move(task));
  simulator_.current_process_ = caller;
}

void SimulatedProcess::crash(CrashMode mode) {
  if (std::exchange(has_crashed_, true)) return;
  std::erase(simulator_.processes_, this);
  if (simulator_.current_process_ == this) simulator_.current_process_ = nullptr;
  simulator_.network_.detach_process(*this, mode);
  scope_.cancel_all();
  while (!objects_.empty()) objects_.pop_back();
}

Result<std::unique_ptr<Listener>> SimulatedProcess::listen(Address address, StreamOptions options) {
  return simulator_.network_.listen(*this, address, std::move(options));
}

Task<Result<std::unique_ptr<Stream>>> SimulatedProcess::connect(Address address,
                                                                std::uint32_t source_host,
                                                                StreamOptions options,
                                                                TimePoint deadline) {
  return simulator_.network_.connect(*this, address, source_host != 0 ? source_host : host_,
                                     std::move(options), deadline);
}

}  // namespace dodeca
