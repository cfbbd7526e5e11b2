#include "daemon/gateway_process.h"

#include <future>
#include <list>
#include <thread>

#include "cluster/common_metrics.h"
#include "cluster/map_confirmation.h"
#include "cluster/node_watcher.h"
#include "common/log.h"
#include "common/units.h"
#include "http/proxy_protocol.h"
#include "report/report.h"
#include "rpc/shared_connections.h"
#include "runtime/linux/linux_runtime.h"
#include "runtime/linux/thread_scheduling.h"
#include "runtime/linux/tls_stream.h"

namespace dodeca {
namespace {

// Runs a Gateway. Other threads reach it only through callbacks.
class GatewayThread {
 public:
  // `owner` is the runtime of the calling thread.
  GatewayThread(LinuxRuntime& owner, SharedSocket socket, const GatewayProcessOptions& options,
                SharedConnections& connections, std::optional<int> cpu, bool is_first)
      : owner_(owner), options_(options), connections_(connections), is_first_(is_first) {
    std::promise<LinuxRuntime*> promise;
    std::future<LinuxRuntime*> future = promise.get_future();
    thread_ =
        std::jthread(&GatewayThread::run_gateway, this, std::move(socket), cpu, std::move(promise));
    runtime_ = future.get();
  }

  // Runs `function`, of type Task<T>(Gateway&), on the thread, and completes on that of the owner.
  // It never completes after the gateway has stopped.
  template <class T>
  Future<T> call_gateway(Task<T> (*function)(Gateway&)) {
    Future<T> future;
    post_callback([this, function, future] { tasks_->spawn(run_call(function, future)); });
    return future;
  }

  void set_keep_alive(bool is_enabled) {
    post_callback([this, is_enabled] {
      is_enabled ? gateway_->enable_keep_alive() : gateway_->disable_keep_alive();
    });
  }
  // Must be called once. The result is set when the running requests have ended.
  Future<Status> request_stop(bool has_load_balancer) {
    post_callback([this, has_load_balancer] {
      has_load_balancer_ = has_load_balancer;
      stop_requested_.notify_all();
    });
    return stopped_;
  }

 private:
  void post_callback(std::function<void()> callback) {
    const std::lock_guard lock(runtime_mutex_);
    if (runtime_ != nullptr) runtime_->post_callback(std::move(callback));
  }

  template <class T>
  Task<> run_call(Task<T> (*function)(Gateway&), Future<T> future) {
    owner_.post_callback(
        [future, result = co_await function(*gateway_)] { future.set_value(result); });
  }

  void run_gateway(SharedSocket socket, std::optional<int> cpu,
                   std::promise<LinuxRuntime*> promise) {
    pin_thread(cpu);
    const std::unique_ptr<LinuxRuntime> runtime = LinuxRuntime::create();
    std::unique_ptr<Listener> listener = runtime->adopt_listener(std::move(socket));
    listener = create_proxy_listener(*runtime, std::move(listener), options_.protocol_proxies);
    if (options_.certificate) {
      listener = create_tls_listener(*runtime, std::move(listener), options_.certificate);
    }
    const std::unique_ptr<CallRelay> relay = connections_.create_relay(*runtime);
    GatewayOptions options = options_.gateway;
    options.connection.relay = relay.get();
    options.post_callback = std::bind_front(&LinuxRuntime::post_callback, runtime.get());
    options.expires_uploads = is_first_;
    options.access_log = options_.access_log;
    Gateway gateway(*runtime, std::move(listener), std::move(options));
    TaskScope tasks;
    gateway_ = &gateway;
    tasks_ = &tasks;
    promise.set_value(runtime.get());
    runtime->run_task(stop_on_request());
    const std::lock_guard lock(runtime_mutex_);
    runtime_ = nullptr;
  }

  Task<> stop_on_request() {
    co_await stop_requested_.wait();
    co_await gateway_->stop(options_.drain_timeout, has_load_balancer_);
    owner_.post_callback([this] { stopped_.set_value({}); });
  }

  LinuxRuntime& owner_;
  const GatewayProcessOptions& options_;
  SharedConnections& connections_;
  const bool is_first_;
  Future<Status> stopped_;
  std::mutex runtime_mutex_;
  LinuxRuntime* runtime_ = nullptr;
  // Only the thread uses these four.
  bool has_load_balancer_ = false;
  Gateway* gateway_ = nullptr;
  TaskScope* tasks_ = nullptr;
  Notifier stop_requested_;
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
        connections_(options.gateway.connection.credentials, options.listen_address.host,
                     options.threads.relays) {}

  Task<Status> serve_until_signal() {
    Task<> signal = runtime_.wait_for_termination_signal();
    const std::vector<std::optional<int>>& cpus = options_.threads.event_loops;
    const auto sockets = runtime_.open_shared_sockets(options_.listen_address, cpus.size());
    DODECA_CO_RETURN_IF_ERROR(sockets);
    const auto monitoring = MonitoringServer::start(runtime_, options_.monitoring);
    DODECA_CO_RETURN_IF_ERROR(monitoring);
    for (const auto& socket : *sockets) {
      threads_.emplace_back(runtime_, socket, options_, connections_, cpus[threads_.size()],
                            threads_.empty());
    }
    const std::unique_ptr<CallRelay> relay = connections_.create_relay(runtime_);
    ConnectionOptions connection_options = options_.gateway.connection;
    connection_options.relay = relay.get();
    ClusterConnection connection(runtime_, std::move(connection_options));
    MapConfirmation confirmation(connection);
    NodeWatcher watcher(connection, options_.gateway.name,
                        std::bind_front(&GatewayProcess::handle_isolation_change, this));
    if (*monitoring) {
      (*monitoring)
          ->set_sources(
              {.check_readiness = [&] { return check_readiness(watcher); },
               .check_writes = [&] { return check_writes(watcher); },
               .write_metrics = [this](MetricsWriter& writer) { return write_metrics(writer); }});
    }
    TaskScope reports;
    reports.spawn(send_health_reports(
        runtime_, "gateway " + options_.monitoring.name,
        make_certificate_source(runtime_, options_.monitoring, options_.certificate),
        std::bind_front(send_health_report, std::ref(connection))));
    log_info("gateway listens on {} with {}", format_address(options_.listen_address),
             format_count(cpus.size(), "thread"));
    co_await signal;
    co_await drain_connections();
    co_return Status{};
  }

 private:
  // A load balancer moves no open connection away from a gateway that is not ready.
  void handle_isolation_change(bool is_isolated) {
    if (is_draining_) return;
    for (GatewayThread& thread : threads_) thread.set_keep_alive(!is_isolated);
  }

  Task<> drain_connections() {
    is_draining_ = true;
    log_info("draining with drain_delay={} drain_timeout={}", format_duration(options_.drain_delay),
             format_duration(options_.drain_timeout));
    // Closing an idle connection races with its next request; "Connection: close" does not.
    for (GatewayThread& thread : threads_) thread.set_keep_alive(false);
    co_await runtime_.sleep_for(options_.drain_delay);
    is_stopping_ = true;
    std::vector<Future<Status>> stops;
    for (GatewayThread& thread : threads_)
      stops.push_back(thread.request_stop(has_reported_drain_));
    for (const Future<Status>& stop : stops) std::ignore = co_await stop;
  }

  // A blocked thread makes the check time out at its caller.
  Task<Status> check_readiness(const NodeWatcher& watcher) {
    for (GatewayThread& thread : threads_) {
      has_reported_drain_ = is_draining_;
      if (is_draining_) co_return make_error(ErrorCode::kUnavailable, "draining");
      DODECA_CO_RETURN_IF_ERROR(co_await thread.call_gateway(check_thread_readiness));
    }
    co_return watcher.check_readiness();
  }

  Task<Status> check_writes(const NodeWatcher& watcher) {
    DODECA_CO_RETURN_IF_ERROR(watcher.check_write_quorum());
    co_return co_await threads_.front().call_gateway(check_majority);
  }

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
  std::list<GatewayThread> threads_;
  bool is_draining_ = false;
  bool has_reported_drain_ = false;  // To a health check, which shows a load balancer.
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
