#include "monitor/feature_upgrade.h"

#include "cluster/process_survey.h"
#include "common/log.h"

namespace dodeca {
namespace {

constexpr Duration kRetryDelay = 5s;

}  // namespace

MonitorFeatureUpgrade::MonitorFeatureUpgrade(Runtime& runtime, RpcServer& server, RpcClient& client,
                                             MapHistory& history, Directory& directory,
                                             MonitorIdentity identity,
                                             FeatureVersion directory_version)
    : runtime_(runtime),
      server_(server),
      directory_(directory),
      identity_(identity),
      directory_version_(directory_version) {
  history.set_feature_version_observer([this, &client](FeatureVersion map_version) {
    // After a start, the map lags until the log is replayed.
    const FeatureVersion version = std::max(map_version, directory_version_);
    server_.raise_min_wire_version(version);
    // An older monitor on an empty directory would skip the entries that it cannot decode.
    client.raise_min_wire_version(version);
    tasks_.spawn(mark_directory_until_durable(version));
  });
  server.register_handler<GetFeatureSupportRequest>(
      tasks_, [this](GetFeatureSupportRequest request) { return report_support(request); });
}

Task<Result<GetFeatureSupportRequest::Response>> MonitorFeatureUpgrade::report_support(
    GetFeatureSupportRequest request) {
  DODECA_CO_RETURN_IF_ERROR(
      co_await mark_directory(std::min(request.directory_version, kLatestFeatureVersion)));
  co_return describe_feature_support(server_);
}

Task<Status> MonitorFeatureUpgrade::mark_directory(FeatureVersion version) {
  const Semaphore::Permit permit = co_await directory_mutex_.acquire();
  if (version <= directory_version_) co_return {};
  DODECA_CO_RETURN_IF_ERROR(
      co_await write_monitor_directory_version(directory_, identity_, version));
  directory_version_ = version;
  co_return {};
}

Task<> MonitorFeatureUpgrade::mark_directory_until_durable(FeatureVersion version) {
  while (true) {
    const Status status = co_await mark_directory(version);
    if (status) co_return;
    log_warning("cannot raise the directory to format_version={}: {}", version,
                status.error().message);
    co_await runtime_.sleep_for(kRetryDelay);
  }
}

}  // namespace dodeca
