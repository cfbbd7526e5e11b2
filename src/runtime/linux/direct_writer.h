#pragma once

#include <atomic>
#include <mutex>

#include "common/buffer.h"
#include "runtime/linux/file_descriptor.h"

namespace dodeca {

// The system calls of Durability::kDirect for one file. They block; any thread may make them.
// journal/group-commit.md has the measurements.
class DirectWriter {
 public:
  // `file_descriptor` and `directory_descriptor`, which contains the file, must outlive the object.
  DirectWriter(int file_descriptor, int directory_descriptor)
      : file_descriptor_(file_descriptor), directory_descriptor_(directory_descriptor) {}

  // Writes `data`, padded with zeros to a multiple of kPageSize, without a sync. Returns -1 and
  // sets errno on failure, or else the descriptor whose fdatasync makes the data durable.
  int write_pages(std::uint64_t offset, const BufferChain& data);
  // Call after that fdatasync has succeeded.
  void record_sync(std::uint64_t offset, std::uint64_t size);
  // Call before the file is truncated.
  void forget_synced_range();

 private:
  void open_descriptors();

  const int file_descriptor_;
  const int directory_descriptor_;
  std::once_flag open_flag_;
  FileDescriptor direct_descriptor_{-1};  // Invalid without O_DIRECT for single pages.
  FileDescriptor flush_descriptor_{-1};   // See open_flush_descriptor.
  // The file's first bytes up to this size are allocated, and the allocation is durable.
  std::atomic<std::uint64_t> synced_size_ = 0;
};

}  // namespace dodeca
