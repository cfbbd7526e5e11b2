#include "node/feature_upgrade.h"

#include "cluster/process_survey.h"
#include "common/log.h"

namespace dodeca {
namespace {

constexpr Duration kRetryDelay = 5s;

Task<Result<FeatureSupport>> report_feature_support(const RpcServer& server) {
  co_return describe_feature_support(server);
}

}  // namespace

NodeFeatureUpgrade::NodeFeatureUpgrade(RpcServer& server, ClusterConnection& connection,
                                       Store& store, MapArchive& map_archive)
    : connection_(connection), store_(store), map_archive_(map_archive) {
  // Not the format of the store, which is 2 with a fast directory at any feature version.
  connection.get_map_history().set_feature_version_observer(
      [this, &server](FeatureVersion version) {
        server.raise_min_wire_version(version);
        version_raised_.notify_all();
      });
  server.register_handler<GetFeatureSupportRequest>(
      tasks_, [&server](GetFeatureSupportRequest) { return report_feature_support(server); });
  tasks_.spawn(raise_disk_formats());
}

Task<> NodeFeatureUpgrade::raise_disk_formats() {
  while (true) {
    const FeatureVersion version = connection_.get_map()->header.feature_version;
    if (version <= store_.get_format_version()) {
      co_await version_raised_.wait();
      continue;
    }
    const Epoch epoch = connection_.get_map()->epoch;
    Status status = co_await map_archive_.persist_epoch(epoch);
    if (status) status = co_await store_.raise_format_version(version);
    if (status) continue;
    log_warning("cannot raise the disk to format_version={}: {}", version, status.error().message);
    co_await connection_.get_runtime().sleep_for(kRetryDelay);
  }
}

}  // namespace dodeca
