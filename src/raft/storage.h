#pragma once

#include <memory>

#include "raft/persistent_state.h"
#include "runtime/disk.h"

namespace dodeca::raft {

inline constexpr const char* kStorageFileName = "raft.log";

// Like Storage::load_state, but writes nothing.
Task<Result<PersistentState>> read_persistent_state(Directory& directory);

// Keeps a PersistentState in one file; docs/consensus.md specifies the format.
class Storage {
 public:
  // `salt` must be random. It keeps the bytes of a command from passing for a record header.
  Storage(Directory& directory, std::uint32_t salt) : directory_(directory), salt_(salt) {}

  // Returns the stored state, which is empty if the file does not exist, and makes it durable.
  // Discards a torn last record. Returns kCorruption for other damage, and kFailedPrecondition for
  // an unknown format version; the file is then left as it is.
  Task<Result<PersistentState>> load_state();
  // Completes when `write` is durable. Requires: load_state and all earlier writes have succeeded.
  Task<Status> store_write(Write write);

 private:
  Task<Status> replace_state(Write write);

  Directory& directory_;
  std::uint32_t salt_;
  std::shared_ptr<File> file_;
  std::uint64_t file_size_ = 0;
};

}  // namespace dodeca::raft
