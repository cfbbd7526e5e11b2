#include "daemon/service_process.h"

#include "common/log.h"
#include "daemon/monitoring/dashboard.h"
#include "monitor/directory_marker.h"
#include "runtime/linux/linux_runtime.h"

namespace dodeca {
namespace {

// An index that is corrupt again within this time of its rebuild is on a failing disk.
constexpr Duration kMinIndexRebuildInterval = 1h;

Task<> forward_signal(Task<> signal, Future<Status> outcome) {
  co_await signal;
  if (!outcome.is_ready()) outcome.set_value({});
}

Task<> forward_failure(Task<Error> failure, Future<Status> outcome) {
  Error error = co_await failure;
  outcome.set_value(Failure(std::move(error)));
}

Task<Status> make_finished_task(Status status) { co_return status; }

Task<std::string> fetch_dashboard(Monitor& monitor, std::string name) {
  co_return render_dashboard(co_await monitor.fetch_overview(), name);
}

// `Service` is Monitor or StorageNode.
template <class Service>
MonitoringSources make_monitoring_sources(Service& service, const std::string& name) {
  MonitoringSources sources;
  sources.check_readiness = [&] { return make_finished_task(service.check_readiness()); };
  sources.write_metrics = [&](MetricsWriter& writer) {
    service.write_metrics(writer);
    return make_finished_task({});
  };
  if constexpr (std::is_same_v<Service, Monitor>) {
    sources.write_usage_metrics = std::bind_front(&Monitor::write_usage_metrics, &service);
    sources.render_dashboard = [&service, name] { return fetch_dashboard(service, name); };
  }
  return sources;
}

// An exit would count toward the limit of starts that keeps a node with a failing disk down.
Task<> wait_for_host(Runtime& runtime, std::uint32_t host) {
  for (int attempt_count = 0;; ++attempt_count) {
    const auto listener = runtime.get_network().listen({host}, {});
    if (listener) co_return;
    if (attempt_count % 60 == 0) {
      log_warning("waiting until this machine has host={}: {}", format_host({host}),
                  listener.error().message);
    }
    co_await runtime.sleep_for(1s);
  }
}

template <class Service, class Options>
Task<Status> serve_until_signal(LinuxRuntime& runtime, std::filesystem::path data_directory,
                                Options options, MonitoringOptions monitoring_options) {
  // Installs the handler, so that a signal during the start also leads to a clean stop.
  Task<> signal = runtime.wait_for_termination_signal();
  const Result<std::unique_ptr<Directory>> directory = runtime.open_directory(data_directory);
  DODECA_CO_RETURN_IF_ERROR(directory);
  auto monitoring = MonitoringServer::start(runtime, monitoring_options);
  DODECA_CO_RETURN_IF_ERROR(monitoring);
  options.get_certificates = make_certificate_source(runtime, monitoring_options);
  const auto service = co_await Service::start(runtime, **directory, options);
  if (!service) {
    co_return make_error(service.error().code, "cannot start on data_directory={}: {}",
                         data_directory.native(), service.error().message);
  }
  if (*monitoring)
    (*monitoring)->set_sources(make_monitoring_sources(**service, monitoring_options.name));
  log_info("{} {} listens on {}", monitoring_options.role, monitoring_options.name,
           format_address(options.listen_address));

  const Future<Status> outcome;
  TaskScope scope;
  scope.spawn(forward_failure((*service)->wait_for_failure(), outcome));
  scope.spawn(forward_signal(std::move(signal), outcome));
  const Status status = co_await outcome;
  scope.cancel_all();
  monitoring->reset();
  const Status stop_status = co_await (*service)->stop();
  co_return status ? stop_status : status;
}

}  // namespace

Status run_monitor_process(const std::filesystem::path& data_directory,
                           const MonitorOptions& options, const MonitoringOptions& monitoring) {
  const std::unique_ptr<LinuxRuntime> runtime = LinuxRuntime::create();
  runtime->set_priority(ThreadPriority::kService);
  MonitorOptions marked_options = options;
  marked_options.has_copied_directory = is_copied_directory(data_directory);
  if (marked_options.has_copied_directory)
    log_warning("data_directory={} is a copy, and may be outdated", data_directory.native());
  // A copy of a running monitor's marker must not match the inode over which it is restored.
  marked_options.acceptance_observer = [data_directory] {
    if (const Status status = write_directory_marker(data_directory); !status)
      log_warning("{}", status.error().message);
  };
  return runtime->run_task(
      serve_until_signal<Monitor>(*runtime, data_directory, marked_options, monitoring));
}

Status run_node_process(const std::filesystem::path& data_directory,
                        const std::filesystem::path& fast_directory, NodeOptions options,
                        const MonitoringOptions& monitoring) {
  const std::unique_ptr<LinuxRuntime> runtime = LinuxRuntime::create({.coalesces_polls = true});
  runtime->run_task(wait_for_host(*runtime, options.listen_address.host));
  if (monitoring.listen_address)
    runtime->run_task(wait_for_host(*runtime, monitoring.listen_address->host));
  for (TimePoint min_restart_time = runtime->get_time();;) {
    // Its destruction waits for its threads, so no write of a stopped store follows the next start.
    Result<std::unique_ptr<Directory>> opened_fast_directory;
    if (!fast_directory.empty()) opened_fast_directory = runtime->open_directory(fast_directory);
    DODECA_RETURN_IF_ERROR(opened_fast_directory);
    options.fast_directory = opened_fast_directory->get();
    Status status = runtime->run_task(
        serve_until_signal<StorageNode>(*runtime, data_directory, options, monitoring));
    if (!has_error_code(status, ErrorCode::kCorruption) || runtime->get_time() < min_restart_time) {
      return status;
    }
    log_warning("restarting to rebuild the index: {}", status.error().message);
    min_restart_time = runtime->get_time() + kMinIndexRebuildInterval;
  }
}

}  // namespace dodeca
