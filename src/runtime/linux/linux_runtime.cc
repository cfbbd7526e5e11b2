#include "runtime/linux/linux_runtime.h"

#include <openssl/rand.h>
#include <sys/eventfd.h>
#include <sys/resource.h>

#include <atomic>
#include <csignal>
#include <random>

#include "runtime/linux/callback_queue.h"
#include "runtime/linux/linux_directory.h"
#include "runtime/linux/linux_network.h"
#include "runtime/linux/loop_monitor.h"
#include "runtime/linux/poll_pacer.h"
#include "runtime/linux/thread_scheduling.h"
#include "runtime/linux/worker_pool.h"
#include "runtime/work_scheduler.h"

namespace dodeca {
namespace {

// Between periodic polls, nearby timers share a wake-up with each other and with the next poll.
constexpr Duration kTimerSlack = 500us;
constexpr Duration kMaxTimerDelay = 3ms;
constexpr Duration kSharedRequestTimeout = 50ms;

FileDescriptor create_required_event_descriptor() {
  FileDescriptor descriptor = create_event_descriptor();
  DODECA_CHECK(descriptor.is_valid());
  return descriptor;
}

// A handler works on any thread; signalfd would require every thread to block the signals.
class TerminationSignal {
 public:
  explicit TerminationSignal(Poller& poller) : event_(poller, create_required_event_descriptor()) {
    signaled_descriptor_ = event_.get();
    std::signal(SIGTERM, handle_signal);
    std::signal(SIGINT, handle_signal);
  }
  ~TerminationSignal() { signaled_descriptor_ = -1; }

  Task<> wait_for_signal() {
    while (!event_.input.is_ready) co_await event_.input.became_ready.wait();
  }

 private:
  static void handle_signal(int /*signal_number*/) {
    const int saved_errno = errno;
    eventfd_write(signaled_descriptor_, 1);  // NOLINT(bugprone-signal-handler): only calls write.
    errno = saved_errno;
  }

  static inline std::atomic<int> signaled_descriptor_ = -1;
  PolledDescriptor event_;
};

class EpollRuntime final : public LinuxRuntime {
 public:
  explicit EpollRuntime(LinuxRuntimeOptions options)
      : coalesces_polls_(options.coalesces_polls),
        network_(*this, poller_, options.encrypts_loopback),
        callbacks_(poller_, create_required_event_descriptor()) {
    std::array<std::uint32_t, 8> entropy;
    fill_secure_random({reinterpret_cast<char*>(entropy.data()), sizeof(entropy)});
    std::seed_seq seed(entropy.begin(), entropy.end());
    random_.seed(seed);
    // Different phases spread the wake-ups and the syncs of the processes of a machine.
    poll_schedule_.origin += Duration(random_() % PollPacer::kMaxInterval.count());
  }

  TimePoint get_time() const override { return std::chrono::steady_clock::now(); }
  WallTime get_wall_time() const override { return std::chrono::system_clock::now(); }
  std::uint64_t generate_random() override { return random_(); }
  void fill_secure_random(std::span<char> output) override {
    DODECA_CHECK(RAND_bytes(reinterpret_cast<std::uint8_t*>(output.data()), output.size()) == 1);
  }
  Network& get_network() override { return network_; }
  Duration get_cpu_delay() const override { return monitor_.get_cpu_delay(); }
  PollSchedule get_poll_schedule() const override { return poll_schedule_; }
  void set_priority(ThreadPriority priority) override {
    if (std::exchange(priority_, priority) != priority) set_thread_priority(priority);
  }
  Task<> run_computation(std::function<void()> function) override {
    co_await computation_pool_.run_function([function = std::move(function)] {
      function();
      return true;
    });
  }

  Result<std::unique_ptr<Directory>> open_directory(const std::filesystem::path& path) override {
    return open_linux_directory(*this, poller_, inline_executor_, path);
  }
  Task<> wait_for_termination_signal() override {
    if (!termination_signal_) termination_signal_.emplace(poller_);
    return termination_signal_->wait_for_signal();
  }
  void post_callback(std::function<void()> callback) override {
    callbacks_.post_callback(std::move(callback));
  }
  Result<std::vector<SharedSocket>> open_shared_sockets(Address address, int count) override {
    return LinuxNetwork::open_shared_sockets(address, count);
  }
  std::unique_ptr<Listener> adopt_listener(SharedSocket socket) override {
    return network_.adopt_listener(std::move(socket));
  }

 private:
  void run_until_complete(Task<> task) override {
    TaskScope scope;
    scope.spawn(std::move(task));
    run_ready_tasks();
    monitor_.record_loop_start();
    root_scope_ = &scope;
    poll_time_ = iteration_end_time_ = get_time();
    while (!scope.empty()) run_iteration(/*may_wait=*/!inline_executor_.run_jobs());
    root_scope_ = nullptr;
  }

  void run_iteration(bool may_wait) {
    if (coalesces_polls_) update_poll_schedule(iteration_end_time_);
    if (may_wait) {
      wait_for_events(poll_time_, iteration_end_time_);
    } else {
      poller_.poll_events(0s);
    }
    poll_time_ = get_time();
    // Input goes before timers, so that a reply that arrived in time beats its timeout.
    run_ready_tasks();
    run_expired_timers(poll_time_);
    run_ready_tasks();
    iteration_end_time_ = get_time();
    // The monitor reads the counters of the loop's own thread.
    if (!inline_executor_.is_on_standby_thread())
      monitor_.record_iteration(poll_time_, iteration_end_time_);
  }

  bool run_standby_iteration() {
    run_iteration(/*may_wait=*/true);
    return !root_scope_->empty();
  }

  // With shared requests, the schedule only aligns the other requests and the commits.
  bool is_polling_periodically(TimePoint now) {
    return poll_schedule_.is_periodic() &&
           get_scheduler().get_last_shared_request_time() < now - kSharedRequestTimeout;
  }

  void update_poll_schedule(TimePoint now) {
    const std::uint64_t request_count = get_scheduler().get_client_request_count();
    poll_pacer_.record_poll(request_count - std::exchange(polled_request_count_, request_count),
                            now);
    poll_pacer_.update_interval(get_cpu_delay(), monitor_.get_run_time(), now);
    poll_schedule_.interval = poll_pacer_.get_interval();
    // A write that begins after one poll must end well before the next.
    inline_executor_.set_max_duration(is_polling_periodically(now) ? poll_schedule_.interval * 2 / 3
                                                                   : 0ns);
  }

  void wait_for_events(TimePoint last_poll_time, TimePoint now) {
    const TimePoint deadline = get_next_deadline();
    if (deadline <= now) return poller_.poll_events(0s);
    if (is_polling_periodically(now)) {
      const TimePoint next_poll_time = poll_schedule_.get_next_poll_time(last_poll_time);
      const bool is_timer_first = deadline < next_poll_time - kMaxTimerDelay;
      poller_.wait_for_urgent_input((is_timer_first ? deadline + kTimerSlack : next_poll_time) -
                                    now);
      return poller_.poll_events(0s);
    }
    poller_.poll_events(deadline - now);
  }

  const bool coalesces_polls_;
  LoopMonitor monitor_;
  PollPacer poll_pacer_{is_thread_pinned()};
  PollSchedule poll_schedule_;
  std::uint64_t polled_request_count_ = 0;
  Poller poller_;
  LinuxNetwork network_;
  CallbackQueue callbacks_;
  WorkerPool computation_pool_{callbacks_, 1, ThreadPriority::kBackground};
  std::optional<TerminationSignal> termination_signal_;
  std::mt19937_64 random_;
  std::optional<ThreadPriority> priority_;
  const TaskScope* root_scope_ = nullptr;  // Of run_until_complete.
  TimePoint poll_time_;
  TimePoint iteration_end_time_;
  InlineExecutor inline_executor_{callbacks_, [this] { return run_standby_iteration(); }};
};

}  // namespace

std::unique_ptr<LinuxRuntime> LinuxRuntime::create(LinuxRuntimeOptions options) {
  if (rlimit limit{}; getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
  }
  return std::make_unique<EpollRuntime>(options);
}

}  // namespace dodeca
