#pragma once

#include "runtime/disk.h"

namespace dodeca::store {

// Holds file system space that no other program can take. Freeing space needs space (a tombstone,
// an index flush), so the store gives this up when the file system is full.
class ReserveFile {
 public:
  static constexpr const char* kFileName = "reserve";

  // A `size` of 0 disables the file.
  ReserveFile(Directory& directory, std::uint64_t size) : directory_(directory), size_(size) {}

  // Removes the file if less than its size is free, and allocates it if a multiple is free.
  Task<Status> adjust_allocation();

 private:
  Task<Status> allocate_file();

  Directory& directory_;
  const std::uint64_t size_;
  std::optional<bool> is_allocated_;  // Unknown until this process has allocated or removed it.
};

}  // namespace dodeca::store
