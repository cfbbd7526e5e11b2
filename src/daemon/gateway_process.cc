#include "daemon/gateway_process.h"

#include <future>
#include <list>
#include <thread>

#include "cluster/common_metrics.h"
#include "common/log.h"
#include "common/units.h"
#include "report/report.h"
#include "rpc/thread_relay.h"
#include "runtime/linux/linux_runtime.h"
#include "runtime/linux/thread_scheduling.h"
#include "runtime/linux/tls_stream.h"

namespace dodeca {
namespace {

ThreadRelayOptions make_relay_options(LinuxRuntime& runtime, const GatewayProcessOptions& options,
                                      RelayThreadIndex thread_index) {
  const ConnectionOptions& connection = options.gateway.connection;
  return {thread_index, connection.credentials, connection.source_host,
          std::bind_front(&LinuxRuntime::post_callback, &runtime)};
}

Task<> wait_for_stop_request(LinuxRuntime& runtime, std::stop_token token) {
  Notifier requested;
  const std::stop_callback callback(
      token, [&] { runtime.post_callback([&] { requested.notify_all(); }); });
  co_await requested.wait();
}

// Runs a thread that only makes the calls of the other threads.
void run_relay_thread(const std::stop_token& token, const GatewayProcessOptions& options,
                      SharedConnections& connections, std::size_t relay_index) {
  pin_thread(options.threads.relays[relay_index]);
  const std::unique_ptr<LinuxRuntime> runtime = LinuxRuntime::create();
  ThreadRelayOptions relay_options =
      make_relay_options(*runtime, options, options.threads.event_loops.size() + relay_index);
  // The process has the same rate as if all its threads owned connections.
  relay_options.max_message_rate *= connections.get_thread_count() / options.threads.relays.size();
  relay_options.block_until = [](TimePoint time) { std::this_thread::sleep_until(time); };
  ThreadRelay relay(*runtime, connections, std::move(relay_options));
  runtime->run_task(wait_for_stop_request(*runtime, token));
}

SharedConnections make_shared_connections(const GatewayThreadPlan& plan) {
  const std::size_t thread_count = plan.event_loops.size() + plan.relays.size();
  return {thread_count, plan.relays.empty() ? thread_count : plan.relays.size()};
}

// Runs a Gateway. Other threads reach it only through callbacks. They may use its connections, so
// its event loop runs until its destruction.
class GatewayThread {
 public:
  // `owner` is the runtime of the calling thread.
  GatewayThread(LinuxRuntime& owner, SharedSocket socket, const GatewayProcessOptions& options,
                SharedConnections& connections, RelayThreadIndex index)
      : owner_(owner), options_(options), connections_(connections), index_(index) {
    std::promise<LinuxRuntime*> promise;
    std::future<LinuxRuntime*> future = promise.get_future();
    thread_ = std::jthread(
        std::bind_front(&GatewayThread::run_gateway, this, std::move(socket), std::move(promise)));
    runtime_ = future.get();
  }

  // Runs `function`, of type Task<T>(Gateway&), on the thread, and completes on that of the owner.
  template <class T>
  Future<T> call_gateway(Task<T> (*function)(Gateway&)) {
    Future<T> future;
    post_callback([this, function, future] { tasks_->spawn(run_call(function, future)); });
    return future;
  }

  void disable_keep_alive() {
    post_callback([this] { gateway_->disable_keep_alive(); });
  }
  // Must be called once. The result is set when the running requests have ended.
  Future<Status> request_stop() {
    post_callback([this] { tasks_->spawn(stop_gateway()); });
    return stopped_;
  }

 private:
  void post_callback(std::function<void()> callback) {
    runtime_->post_callback(std::move(callback));
  }

  template <class T>
  Task<> run_call(Task<T> (*function)(Gateway&), Future<T> future) {
    owner_.post_callback(
        [future, result = co_await function(*gateway_)] { future.set_value(result); });
  }

  void run_gateway(SharedSocket socket, std::promise<LinuxRuntime*> promise,
                   const std::stop_token& token) {
    pin_thread(options_.threads.event_loops[index_]);
    const std::unique_ptr<LinuxRuntime> runtime = LinuxRuntime::create();
    std::unique_ptr<Listener> listener = runtime->adopt_listener(std::move(socket));
    if (options_.certificate) {
      listener = create_tls_listener(*runtime, std::move(listener), options_.certificate);
    }
    ThreadRelay relay(*runtime, connections_, make_relay_options(*runtime, options_, index_));
    GatewayOptions options = options_.gateway;
    options.post_callback = std::bind_front(&LinuxRuntime::post_callback, runtime.get());
    options.connection.relay = &relay;
    options.expires_uploads = index_ == 0;
    options.access_log = options_.access_log;
    Gateway gateway(*runtime, std::move(listener), std::move(options));
    TaskScope tasks;
    gateway_ = &gateway;
    tasks_ = &tasks;
    promise.set_value(runtime.get());
    runtime->run_task(wait_for_stop_request(*runtime, token));
  }

  Task<> stop_gateway() {
    co_await gateway_->stop(options_.drain_timeout);
    owner_.post_callback([this] { stopped_.set_value({}); });
  }

  LinuxRuntime& owner_;
  const GatewayProcessOptions& options_;
  SharedConnections& connections_;
  const RelayThreadIndex index_;
  Future<Status> stopped_;
  LinuxRuntime* runtime_ = nullptr;
  // Only the thread uses these two.
  Gateway* gateway_ = nullptr;
  TaskScope* tasks_ = nullptr;
  std::jthread thread_;
};

Task<GatewayMetrics> read_metrics(Gateway& gateway) { co_return gateway.get_metrics(); }
Task<Status> check_thread_readiness(Gateway& gateway) { co_return gateway.check_readiness(); }
Task<Status> check_majority(Gateway& gateway) { return gateway.check_majority(); }

void write_traffic_metrics(const ClientTraffic& traffic, MetricsWriter& writer) {
  for (std::size_t index = 0; index < kRequestClassNames.size(); ++index) {
    const RequestStatistics& statistics = traffic.by_class[index];
    const MetricsWriter::Labels::value_type label("class", kRequestClassNames[index]);
    writer.add_histogram("dodeca_gateway_request_duration_seconds",
                         "From the last byte of an S3 request to the first of its response.",
                         statistics.latency, {label});
    writer.add_counter("dodeca_gateway_body_bytes_total", "Body bytes of successful requests.",
                       statistics.body_bytes, {label});
    for (const auto& [side, count] : {std::pair("client", statistics.client_error_count),
                                      {"server", statistics.server_error_count}}) {
      writer.add_counter("dodeca_gateway_errors_total", "Requests that got an error status.", count,
                         {label, {"side", side}});
    }
  }
}

class GatewayProcess {
 public:
  GatewayProcess(LinuxRuntime& runtime, const GatewayProcessOptions& options)
      : runtime_(runtime),
        options_(options),
        connections_(make_shared_connections(options.threads)) {
    for (std::size_t index = 0; index < options.threads.relays.size(); ++index) {
      relay_threads_.emplace_back(run_relay_thread, std::cref(options), std::ref(connections_),
                                  index);
    }
  }

  Task<Status> serve_until_signal() {
    Task<> signal = runtime_.wait_for_termination_signal();
    const std::size_t thread_count = options_.threads.event_loops.size();
    const auto sockets = runtime_.open_shared_sockets(options_.listen_address, thread_count);
    DODECA_CO_RETURN_IF_ERROR(sockets);
    const auto monitoring = MonitoringServer::start(runtime_, options_.monitoring);
    DODECA_CO_RETURN_IF_ERROR(monitoring);
    for (const auto& socket : *sockets) {
      threads_.emplace_back(runtime_, socket, options_, connections_, threads_.size());
    }
    if (*monitoring) {
      (*monitoring)
          ->set_sources(
              {.check_readiness = [this] { return check_readiness(); },
               .check_writes = [this] { return check_writes(); },
               .write_metrics = [this](MetricsWriter& writer) { return write_metrics(writer); }});
    }
    ClusterConnection connection(runtime_, options_.gateway.connection);
    TaskScope reports;
    reports.spawn(send_health_reports(
        runtime_, "gateway " + options_.monitoring.name,
        make_certificate_source(runtime_, options_.monitoring, options_.certificate),
        std::bind_front(send_health_report, std::ref(connection))));
    log_info("gateway listens on {} with {}", format_address(options_.listen_address),
             format_count(thread_count, "thread"));
    co_await signal;
    co_await drain_connections();
    co_return Status{};
  }

 private:
  Task<> drain_connections() {
    is_draining_ = true;
    log_info("draining with drain_delay={} drain_timeout={}", format_duration(options_.drain_delay),
             format_duration(options_.drain_timeout));
    // Closing an idle connection races with its next request; "Connection: close" does not.
    for (GatewayThread& thread : threads_) thread.disable_keep_alive();
    co_await runtime_.sleep_for(options_.drain_delay);
    is_stopping_ = true;
    std::vector<Future<Status>> stops;
    for (GatewayThread& thread : threads_) stops.push_back(thread.request_stop());
    for (const Future<Status>& stop : stops) std::ignore = co_await stop;
  }

  // A blocked thread makes the check time out at its caller.
  Task<Status> check_readiness() {
    for (GatewayThread& thread : threads_) {
      if (is_draining_) co_return make_error(ErrorCode::kUnavailable, "draining");
      DODECA_CO_RETURN_IF_ERROR(co_await thread.call_gateway(check_thread_readiness));
    }
    co_return Status{};
  }

  Task<Status> check_writes() { co_return co_await threads_.front().call_gateway(check_majority); }

  Task<Status> write_metrics(MetricsWriter& writer) {
    GatewayMetrics total{.map_epoch = UINT64_MAX};
    for (GatewayThread& thread : threads_) {
      if (is_stopping_) co_return make_error(ErrorCode::kUnavailable, "stopping");
      const GatewayMetrics metrics = co_await thread.call_gateway(read_metrics);
      total.traffic.add_traffic(metrics.traffic);
      total.connection_count += metrics.connection_count;
      total.map_epoch = std::min(total.map_epoch, metrics.map_epoch);
    }
    write_traffic_metrics(total.traffic, writer);
    write_map_epoch(total.map_epoch, writer);
    writer.add_gauge("dodeca_gateway_connections", "Open S3 connections.", total.connection_count);
    const std::shared_ptr<ObjectCache>& cache = options_.gateway.cache;
    writer.add_gauge("dodeca_gateway_cache_bytes", "Bytes in the object cache.",
                     cache ? cache->get_used_bytes() : 0);
    for (std::size_t index = 0; index < kCacheOutcomeNames.size(); ++index) {
      writer.add_counter("dodeca_gateway_cache_reads_total", "Reads that used the object cache.",
                         cache ? cache->get_read_count(CacheOutcome(index)) : 0,
                         {{"outcome", kCacheOutcomeNames[index]}});
    }
    writer.add_counter("dodeca_gateway_access_log_dropped_lines_total",
                       "Lines that the access log dropped because its file was too slow or failed.",
                       options_.access_log ? options_.access_log->get_dropped_line_count() : 0);
    co_return Status{};
  }

  LinuxRuntime& runtime_;
  const GatewayProcessOptions& options_;
  SharedConnections connections_;
  std::vector<std::jthread> relay_threads_;
  std::list<GatewayThread> threads_;
  bool is_draining_ = false;
  bool is_stopping_ = false;
};

}  // namespace

Status run_gateway_process(const GatewayProcessOptions& options) {
  set_thread_priority(ThreadPriority::kGateway);
  const std::unique_ptr<LinuxRuntime> runtime = LinuxRuntime::create();
  GatewayProcess process(*runtime, options);
  return runtime->run_task(process.serve_until_signal());
}

}  // namespace dodeca
