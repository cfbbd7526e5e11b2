#pragma once

#include <span>

#include "common/buffer.h"

namespace dodeca {

// Overwrites pages of one file through a shared mapping. Each write system call changes the file's
// modification time, which a sync on ext4 without a journal stores with a second device write. A
// mapping changes that time only when a clean page becomes dirty, so one step dirties the pages of
// many sequential writes. The calls block. journal/mapped-journal.md has the measurements.
class MappedWriter {
 public:
  // `file_descriptor` must outlive the object.
  explicit MappedWriter(int file_descriptor) : file_descriptor_(file_descriptor) {}
  MappedWriter(const MappedWriter&) = delete;
  MappedWriter& operator=(const MappedWriter&) = delete;
  ~MappedWriter();

  // Copies `data` to `offset`, a multiple of kPageSize, and pads it with zeros to such a multiple.
  // Returns false, possibly after a partial copy, if the range exceeds the file or is inaccessible.
  bool copy_pages(std::uint64_t offset, std::span<const Buffer> data);
  // Makes the last copy durable, and leaves the later pages dirty. A sync of the whole file
  // would write those too. Returns -1 and sets errno on failure, and otherwise 0.
  int sync_pages();

 private:
  bool map_file(std::uint64_t min_size);
  bool prepare_pages(std::uint64_t offset, std::uint64_t end_offset);

  const int file_descriptor_;
  bool has_failed_ = false;  // The cause, such as a refused system call, is likely to recur.
  std::span<char> mapping_;
  std::span<char> copied_pages_;
  // The range that prepare_pages has dirtied and that no copy has reached. The kernel may clean it
  // at any time, which costs only a page fault.
  std::uint64_t dirty_offset_ = 0;
  std::uint64_t dirty_end_offset_ = 0;
};

}  // namespace dodeca
