#pragma once

#include "runtime/synchronization.h"
#include "store/index/index_schema.h"

namespace dodeca::store {

// Records the last flush of the index outside of the index. RocksDB can take damage for a torn
// write and open an earlier state, but segments are deleted and marks are stored on the premise
// that no start finds a state from before a completed flush.
//
// The marker is the name of an empty file, so an update is atomic and needs no free block.
class FlushMarker {
 public:
  explicit FlushMarker(Directory& directory) : directory_(directory) {}

  // Call first. Returns kCorruption if `header` is older than the last recorded flush.
  Task<Status> check_header(IndexHeader header);
  // Requires: the index with `header` is durable. A cancelled call still takes effect.
  Task<Status> record_flush(IndexHeader header);

 private:
  Task<> run_update(std::string name);
  Task<Status> update_file(std::string name);

  Directory& directory_;
  std::string file_name_;  // Empty if there is no file.
  Status update_status_;
  TaskScope update_;
};

}  // namespace dodeca::store
