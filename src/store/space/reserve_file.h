#pragma once

#include "runtime/disk.h"

namespace dodeca::store {

// Holds file system space that no other program can take. Freeing space needs space (a tombstone,
// an index flush), so the store gives this up when the file system is full. The other program may
// then take it too, so a second file keeps the space that a start needs.
class ReserveFile {
 public:
  static constexpr const char* kFileName = "reserve";
  static constexpr const char* kStartFileName = "reserve-for-start";

  // Returns the space that the start of a log directory with this quota needs.
  static std::uint64_t get_start_size(std::uint64_t capacity_bytes);

  // A `size` of 0 disables both files.
  ReserveFile(Directory& directory, std::uint64_t size, std::uint64_t capacity_bytes)
      : directory_(directory),
        size_(size),
        start_size_(std::min(size, get_start_size(capacity_bytes))) {}

  // Removes the file if less than its size is free, and allocates it if a multiple is free.
  Task<Status> adjust_allocation();
  // Empties the second file if less than its size is free.
  Task<Status> begin_start();
  // Refills an empty second file with what the start has left.
  Task<Status> finish_start();

 private:
  Task<Status> allocate_file(const char* name, std::uint64_t size);

  Directory& directory_;
  const std::uint64_t size_;
  const std::uint64_t start_size_;
  std::optional<bool> is_allocated_;  // Unknown until this process has allocated or removed it.
};

}  // namespace dodeca::store
