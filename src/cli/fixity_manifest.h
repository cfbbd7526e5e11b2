#pragma once

#include <cstdio>
#include <filesystem>

#include "cluster/cluster_connection.h"
#include "cluster/fixity_collector.h"

namespace dodeca {

// The file of `dodeca audit --manifest`: one JSON line per object. It replaces an earlier file only
// once it is complete and durable.
class FixityManifest {
 public:
  // `connection` must outlive the manifest.
  FixityManifest(ClusterConnection& connection, std::filesystem::path path);
  FixityManifest(const FixityManifest&) = delete;
  FixityManifest& operator=(const FixityManifest&) = delete;
  ~FixityManifest();

  Status open_file();
  FixityCollector& get_collector() { return collector_; }
  // Returns the number of objects.
  Result<std::uint64_t> finish_file();

 private:
  void write_object(const ObjectFixity& object);
  Failure make_file_error() const;

  ClusterConnection& connection_;
  std::filesystem::path path_;
  std::filesystem::path partial_path_;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> file_{nullptr, std::fclose};
  FixityCollector collector_;
  std::map<BucketId, std::string> bucket_names_;
  Epoch bucket_epoch_ = 0;
  std::uint64_t object_count_ = 0;
};

}  // namespace dodeca
