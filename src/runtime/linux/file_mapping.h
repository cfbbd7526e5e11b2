#pragma once

// The buffers of File::map_cached_range. The process never touches the mapped memory, because a
// disk error would raise SIGBUS: the mapping only gives a range an address, for Buffer and for
// mincore.

#include <sys/types.h>

#include <optional>

#include "common/buffer.h"
#include "runtime/linux/file_descriptor.h"

namespace dodeca {

class FileMapping {
 public:
  // Returns an empty buffer unless the whole range of `file` is in the page cache. Every call must
  // pass the same file, which the result keeps open.
  Buffer map_cached_range(const std::shared_ptr<const FileDescriptor>& file, std::uint64_t offset,
                          std::size_t size);
  bool is_range_cached(const std::shared_ptr<const FileDescriptor>& file, std::uint64_t offset,
                       std::size_t size);

 private:
  Buffer mapping_;  // From offset 0, possibly beyond the end of the file.
};

struct FilePosition {
  int descriptor = -1;
  off_t offset = 0;
};

// Returns where the bytes of `buffer` are, if it is a result of FileMapping.
std::optional<FilePosition> find_file_position(const Buffer& buffer);
// Returns a copy of the `size` bytes at `position`, with zeros for those that cannot be read.
Buffer read_or_zero_fill(FilePosition position, std::size_t size);

}  // namespace dodeca
