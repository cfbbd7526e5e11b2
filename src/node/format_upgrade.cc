#include "node/format_upgrade.h"

#include "common/log.h"

namespace dodeca {
namespace {

constexpr Duration kRetryDelay = 5s;

}  // namespace

Task<> upgrade_store_format(ClusterConnection& connection, Store& store) {
  MapHistory& history = connection.get_map_history();
  while (store.get_format_version() < kLatestFeatureVersion) {
    const FeatureVersion version =
        std::min(history.get_map()->header.feature_version, kLatestFeatureVersion);
    if (version <= store.get_format_version()) {
      const Epoch next_epoch = history.get_map()->epoch + 1;
      co_await history.wait_for_epoch(next_epoch, kNoDeadline);
    } else if (const Status status = co_await store.raise_format_version(version); !status) {
      log_warning("cannot raise the disk to format_version={}: {}", version,
                  status.error().message);
      co_await connection.get_runtime().sleep_for(kRetryDelay);
    }
  }
}

}  // namespace dodeca
