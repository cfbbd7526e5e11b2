#pragma once

#include <mutex>
#include <optional>

#include "common/buffer.h"
#include "runtime/linux/file_descriptor.h"
#include "runtime/linux/mapped_writer.h"

namespace dodeca {

// The writes of Durability::kDirect for one file. They block; any thread may make them.
// journal/group-commit.md has the measurements.
class DirectWriter {
 public:
  // `file_descriptor` must outlive the object.
  explicit DirectWriter(int file_descriptor) : file_descriptor_(file_descriptor) {}

  // Writes `data`, padded with zeros to a multiple of kPageSize, without a sync. Returns -1 and
  // sets errno on failure, and otherwise 0.
  int write_pages(std::uint64_t offset, const BufferChain& data);
  // Makes the pages of the last write durable, and reports a failure likewise.
  int sync_pages();

 private:
  void select_method();

  const int file_descriptor_;
  std::once_flag open_flag_;
  FileDescriptor direct_descriptor_{-1};       // Invalid without O_DIRECT for single pages.
  std::optional<MappedWriter> mapped_writer_;  // Only where it saves a write of the inode.
  bool is_last_write_mapped_ = false;
};

}  // namespace dodeca
