#include "node/feature_upgrade.h"

#include "cluster/process_survey.h"
#include "common/log.h"

namespace dodeca {
namespace {

constexpr Duration kRetryDelay = 5s;

Task<Result<FeatureSupport>> report_feature_support(const RpcServer& server,
                                                    Directory& log_directory,
                                                    std::uint64_t min_free_bytes) {
  const Result<std::uint64_t> free_bytes = co_await log_directory.get_free_bytes();
  FeatureSupport support = describe_feature_support(server);
  support.lacks_free_space = free_bytes && *free_bytes < min_free_bytes;
  co_return support;
}

}  // namespace

NodeFeatureUpgrade::NodeFeatureUpgrade(RpcServer& server, ClusterConnection& connection,
                                       Store& store, MapArchive& map_archive,
                                       Directory& log_directory, std::uint64_t reserve_file_bytes)
    : connection_(connection), store_(store), map_archive_(map_archive) {
  server.raise_min_wire_version(store.get_format_version());
  connection.get_map_history().set_feature_version_observer(
      [this, &server](FeatureVersion version) {
        server.raise_min_wire_version(version);
        version_raised_.notify_all();
      });
  // The store has then released its reserve file, and used up the share that records may take.
  const std::uint64_t min_free_bytes = reserve_file_bytes / 2;
  server.register_handler<GetFeatureSupportRequest>(
      tasks_, [&server, &log_directory, min_free_bytes](GetFeatureSupportRequest) {
        return report_feature_support(server, log_directory, min_free_bytes);
      });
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
