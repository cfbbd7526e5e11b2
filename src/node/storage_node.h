#pragma once

#include <memory>

#include "cluster/cluster_connection.h"
#include "cluster/health_reporter.h"
#include "common/metrics_writer.h"
#include "runtime/disk.h"

namespace dodeca {

class Store;

struct NodeOptions {
  std::string name;
  std::string rack;
  Address listen_address;
  std::uint64_t capacity_bytes = 0;
  ClusterCredentials credentials;
  std::vector<Address> monitor_addresses;
  std::uint64_t reserve_file_bytes = 0;  // See StoreOptions.
  std::size_t index_cache_bytes = 0;     // Likewise.
  Directory* fast_directory = nullptr;   // Likewise.
  std::uint64_t fast_capacity_bytes = 0;
  CertificateSource get_certificates;  // May be empty.
  std::uint64_t file_system_id = 0;    // See NodeSpace.
  std::size_t copy_cache_bytes = 0;    // The memory for read copies.
};

// The storage node process. Destroying it without stop is a crash.
class StorageNode {
 public:
  // Opens the formatted `directory` and listens. The node registers with the monitors in the
  // background. The references must outlive it.
  static Task<Result<std::unique_ptr<StorageNode>>> start(Runtime& runtime, Directory& directory,
                                                          NodeOptions options);
  virtual ~StorageNode() = default;

  // Completes when the node cannot continue: its disk failed, or the monitors refused or replaced
  // its registration. After kCorruption, a new start rebuilds the index.
  virtual Task<Error> wait_for_failure() = 0;
  // Tells the leader, if one answers promptly, and closes the store. After a failure of the disk,
  // this is how the leader learns the cause.
  virtual Task<Status> stop() = 0;
  // Succeeds if the node is up and has caught up.
  virtual Status check_readiness() const = 0;
  virtual void write_metrics(MetricsWriter& writer) const = 0;
  // For inspection by tests.
  virtual Store& get_store() = 0;
};

}  // namespace dodeca
