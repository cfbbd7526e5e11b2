#include "runtime/linux/direct_writer.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <filesystem>
#include <fstream>

#include "runtime/disk.h"
#include "runtime/linux/gather_list.h"

namespace dodeca {
namespace {

struct alignas(kPageSize) Page {
  std::array<char, kPageSize> bytes;
};

constexpr std::size_t kHugePageSize = 2 << 20;

struct alignas(kHugePageSize) HugePage {
  std::array<char, kHugePageSize> bytes;
};

// A device takes physically contiguous memory as one segment instead of one for each page.
std::unique_ptr<HugePage> allocate_huge_page() {
  auto page = std::make_unique_for_overwrite<HugePage>();
  madvise(page.get(), kHugePageSize, MADV_HUGEPAGE);
  return page;
}

// Fills `buffer` with the next bytes of `unwritten`, or with zeros after its end, and writes it.
bool copy_and_write(GatherList& unwritten, std::span<char> buffer, int descriptor,
                    std::uint64_t offset) {
  std::span<char> unfilled = buffer;
  while (!unfilled.empty() && !unwritten.empty()) {
    const iovec vector = unwritten.get_vectors().front();
    const std::size_t size = std::min(vector.iov_len, unfilled.size());
    std::memcpy(unfilled.data(), vector.iov_base, size);
    unfilled = unfilled.subspan(size);
    unwritten.consume_bytes(size);
  }
  std::ranges::fill(unfilled, '\0');
  while (!buffer.empty()) {
    const ssize_t size = pwrite(descriptor, buffer.data(), buffer.size(), offset);
    if (size < 0) return false;
    buffer = buffer.subspan(size);
    offset += size;
  }
  return true;
}

bool is_ext4_without_journal(const struct statx& attributes) {
  std::error_code error;
  const std::filesystem::path device = std::filesystem::read_symlink(
      fmt::format("/sys/dev/block/{}:{}", attributes.stx_dev_major, attributes.stx_dev_minor),
      error);
  std::string journal_task;
  std::ifstream("/sys/fs/ext4" / device.filename() / "journal_task") >> journal_task;
  return journal_task == "<none>";
}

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
// invalid on other file systems, where the written file itself is synced.
FileDescriptor open_flush_descriptor(int file_descriptor, int directory_descriptor) {
  // ext4 accepts O_DIRECT even where it uses the page cache, but then reports no alignment.
  struct statx attributes{};
  if (statx(file_descriptor, "", AT_EMPTY_PATH, STATX_DIOALIGN, &attributes) != 0 ||
      (attributes.stx_mask & STATX_DIOALIGN) == 0 || attributes.stx_dio_offset_align == 0 ||
      !is_ext4_without_journal(attributes)) {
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
  const int descriptor = get_write_descriptor();
  std::call_once(overwrite_flag_, [this] { prepare_overwrites(); });
  const std::size_t size = round_up_to_page(get_total_size(data));
  const auto pages = std::make_unique_for_overwrite<Page[]>(size / kPageSize);
  GatherList unwritten(data);
  if (!copy_and_write(unwritten, {pages[0].bytes.data(), size}, descriptor, offset)) return -1;
  const bool needs_only_flush = flush_descriptor_.is_valid() && offset + size <= synced_size_;
  return needs_only_flush ? flush_descriptor_.get() : descriptor;
}

int DirectWriter::write_uncached(std::uint64_t offset, const BufferChain& data) {
  thread_local const std::unique_ptr<HugePage> buffer = allocate_huge_page();
  const std::uint64_t end_offset = offset + get_total_size(data);
  for (GatherList unwritten(data); offset < end_offset;) {
    const std::uint64_t remainder = end_offset - offset;
    const bool is_partial_page = offset % kPageSize != 0 || remainder < kPageSize;
    const std::size_t size = is_partial_page
                                 ? std::min(remainder, kPageSize - offset % kPageSize)
                                 : std::min(remainder - remainder % kPageSize, kHugePageSize);
    const int descriptor = is_partial_page ? file_descriptor_ : get_write_descriptor();
    if (!copy_and_write(unwritten, {buffer->bytes.data(), size}, descriptor, offset)) return -1;
    offset += size;
  }
  return 0;
}

void DirectWriter::record_sync(std::uint64_t offset, std::uint64_t size) {
  const std::uint64_t end_offset = offset + round_up_to_page(size);
  if (offset <= synced_size_ && end_offset > synced_size_) synced_size_ = end_offset;
}

void DirectWriter::forget_synced_range() { synced_size_ = 0; }

int DirectWriter::get_write_descriptor() {
  std::call_once(direct_open_flag_, [this] {
    const std::string path = fmt::format("/proc/self/fd/{}", file_descriptor_);
    direct_descriptor_ = FileDescriptor(open(path.c_str(), O_WRONLY | O_DIRECT | O_CLOEXEC));
  });
  return direct_descriptor_.is_valid() ? direct_descriptor_.get() : file_descriptor_;
}

void DirectWriter::prepare_overwrites() {
  if (!direct_descriptor_.is_valid()) return;
  // Otherwise each write would have to invalidate the pages that were read.
  posix_fadvise(file_descriptor_, 0, 0, POSIX_FADV_DONTNEED);
  flush_descriptor_ = open_flush_descriptor(file_descriptor_, directory_descriptor_);
}

}  // namespace dodeca
