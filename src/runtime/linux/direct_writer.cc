#include "runtime/linux/direct_writer.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include "runtime/disk.h"
#include "runtime/linux/file_system.h"

namespace dodeca {
namespace {

struct alignas(kPageSize) Page {
  std::array<char, kPageSize> bytes;
};

// Returns the highest ancestor of the directory that is on the same file system.
FileDescriptor open_top_directory(int directory_descriptor) {
  constexpr int kFlags = O_RDONLY | O_DIRECTORY | O_CLOEXEC;
  FileDescriptor directory(openat(directory_descriptor, ".", kFlags));
  while (true) {
    FileDescriptor parent(openat(directory.get(), "..", kFlags));
    struct stat attributes{};
    struct stat parent_attributes{};
    if (fstat(directory.get(), &attributes) != 0 || fstat(parent.get(), &parent_attributes) != 0 ||
        attributes.st_dev != parent_attributes.st_dev ||
        attributes.st_ino == parent_attributes.st_ino) {
      return directory;
    }
    directory = std::move(parent);
  }
}

// A completed O_DIRECT overwrite of allocated blocks is durable after a flush of the device's
// cache. On ext4 without a journal, every fdatasync writes the file's inode if it has changed, and
// then flushes the cache. Each write changes the modification time, so a sync of the written file
// would double the device writes. This returns a descriptor whose inode rarely changes. It is
// invalid on other file systems, where the written file itself is synced. Older kernels omit the
// flush for either descriptor, so check_sync_durability rejects them.
FileDescriptor open_flush_descriptor(int file_descriptor, int directory_descriptor) {
  // ext4 accepts O_DIRECT even where it uses the page cache, but then reports no alignment.
  struct statx attributes{};
  if (statx(file_descriptor, "", AT_EMPTY_PATH, STATX_DIOALIGN, &attributes) != 0 ||
      (attributes.stx_mask & STATX_DIOALIGN) == 0 || attributes.stx_dio_offset_align == 0 ||
      !is_ext4_without_journal(makedev(attributes.stx_dev_major, attributes.stx_dev_minor))) {
    return FileDescriptor(-1);
  }
  FileDescriptor directory = open_top_directory(directory_descriptor);
  struct stat directory_attributes{};
  const bool has_same_device =
      fstat(directory.get(), &directory_attributes) == 0 &&
      directory_attributes.st_dev == makedev(attributes.stx_dev_major, attributes.stx_dev_minor);
  return has_same_device ? std::move(directory) : FileDescriptor(-1);
}

}  // namespace

int DirectWriter::write_pages(std::uint64_t offset, const BufferChain& data) {
  std::call_once(open_flag_, [this] { open_descriptors(); });
  const std::size_t size = round_up_to_page(get_total_size(data));
  const auto pages = std::make_unique_for_overwrite<Page[]>(size / kPageSize);
  char* const bytes = reinterpret_cast<char*>(pages.get());
  char* output = bytes;
  for (const Buffer& buffer : data) output = std::copy_n(buffer.data(), buffer.size(), output);
  std::fill(output, bytes + size, '\0');

  const int descriptor =
      direct_descriptor_.is_valid() ? direct_descriptor_.get() : file_descriptor_;
  for (std::size_t position = 0; position < size;) {
    const ssize_t count = pwrite(descriptor, bytes + position, size - position, offset + position);
    if (count < 0) return -1;
    position += count;
  }
  const bool needs_only_flush = flush_descriptor_.is_valid() && offset + size <= synced_size_;
  if (!needs_only_flush) return descriptor;
  // ext4 can fall back to the page cache, whose errors only this file's descriptor reports.
  if (sync_file_range(descriptor, offset, size, SYNC_FILE_RANGE_WAIT_AFTER) != 0) return -1;
  return flush_descriptor_.get();
}

void DirectWriter::record_sync(std::uint64_t offset, std::uint64_t size) {
  const std::uint64_t end_offset = offset + round_up_to_page(size);
  if (offset <= synced_size_ && end_offset > synced_size_) synced_size_ = end_offset;
}

void DirectWriter::forget_synced_range() { synced_size_ = 0; }

void DirectWriter::open_descriptors() {
  if (get_direct_io_alignment(file_descriptor_) > kPageSize) return;
  const std::string path = fmt::format("/proc/self/fd/{}", file_descriptor_);
  direct_descriptor_ = FileDescriptor(open(path.c_str(), O_WRONLY | O_DIRECT | O_CLOEXEC));
  if (!direct_descriptor_.is_valid()) return;
  // Otherwise each write would have to invalidate the pages that were read.
  posix_fadvise(file_descriptor_, 0, 0, POSIX_FADV_DONTNEED);
  flush_descriptor_ = open_flush_descriptor(file_descriptor_, directory_descriptor_);
}

}  // namespace dodeca
