#pragma once

#include "node/map_archive.h"
#include "store/store.h"

namespace dodeca {

// Follows the feature version of the map: excludes older clients, and raises the disk's formats.
class NodeFeatureUpgrade {
 public:
  NodeFeatureUpgrade(RpcServer& server, ClusterConnection& connection, Store& store,
                     MapArchive& map_archive, Directory& log_directory,
                     std::uint64_t reserve_file_bytes);

 private:
  Task<> raise_disk_formats();

  ClusterConnection& connection_;
  Store& store_;
  MapArchive& map_archive_;
  Notifier version_raised_;
  TaskScope tasks_;
};

}  // namespace dodeca
