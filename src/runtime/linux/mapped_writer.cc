#include "runtime/linux/mapped_writer.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <boost/container/small_vector.hpp>
#include <utility>

#include "runtime/disk.h"

namespace dodeca {
namespace {

constexpr std::uint64_t kDirtyAheadSize = 256 << 10;
constexpr std::array<char, kPageSize> kZeroPage{};

// Unlike memcpy, this raises no SIGBUS for a page that is unreadable or truncated.
bool copy_to_mapping(std::span<char> destination, std::span<const iovec> sources) {
  const iovec vector{destination.data(), destination.size()};
  return std::cmp_equal(process_vm_readv(getpid(), &vector, 1, sources.data(), sources.size(), 0),
                        destination.size());
}

}  // namespace

MappedWriter::~MappedWriter() {
  if (!mapping_.empty()) munmap(mapping_.data(), mapping_.size());
}

bool MappedWriter::copy_pages(std::uint64_t offset, std::span<const Buffer> data) {
  const std::size_t size = round_up_to_page(get_total_size(data));
  if (has_failed_ || !map_file(offset + size)) return false;
  boost::container::small_vector<iovec, 4> sources;
  for (const Buffer& buffer : data) {
    sources.push_back({const_cast<char*>(buffer.data()), buffer.size()});
  }
  sources.push_back({const_cast<char*>(kZeroPage.data()), size - get_total_size(data)});
  copied_pages_ = mapping_.subspan(offset, size);
  has_failed_ = !prepare_pages(offset, offset + size) ||
                !copy_to_mapping(copied_pages_, {sources.data(), sources.size()});
  return !has_failed_;
}

int MappedWriter::sync_pages() {
  return msync(copied_pages_.data(), copied_pages_.size(), MS_SYNC);
}

bool MappedWriter::map_file(std::uint64_t min_size) {
  struct stat attributes{};
  // A mapping accepts bytes between the end of the file and the end of its page, and loses them.
  if (fstat(file_descriptor_, &attributes) != 0 || std::cmp_less(attributes.st_size, min_size)) {
    return false;
  }
  if (min_size <= mapping_.size()) return true;
  if (std::cmp_not_equal(sysconf(_SC_PAGESIZE), kPageSize)) return false;
  const std::size_t size = attributes.st_size / kPageSize * kPageSize;
  void* address = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file_descriptor_, 0);
  if (address == MAP_FAILED) return false;
  if (!mapping_.empty()) munmap(mapping_.data(), mapping_.size());
  mapping_ = {static_cast<char*>(address), size};
  dirty_offset_ = dirty_end_offset_ = 0;
  // A sync writes whole folios, and the kernel's read-ahead creates large ones.
  posix_fadvise(file_descriptor_, 0, 0, POSIX_FADV_DONTNEED);
  madvise(address, size, MADV_RANDOM);
  return true;
}

bool MappedWriter::prepare_pages(std::uint64_t offset, std::uint64_t end_offset) {
  if (offset < dirty_offset_ || offset > dirty_end_offset_) dirty_end_offset_ = offset;
  dirty_offset_ = end_offset;
  if (end_offset <= dirty_end_offset_) return true;
  const std::uint64_t first_offset = std::exchange(
      dirty_end_offset_, std::min<std::uint64_t>(end_offset + kDirtyAheadSize, mapping_.size()));
  const std::size_t size = dirty_end_offset_ - first_offset;
  // Reads the missing pages in a few requests, and starts to read those of the next step.
  posix_fadvise(file_descriptor_, first_offset, size + 2 * kDirtyAheadSize, POSIX_FADV_WILLNEED);
  return madvise(mapping_.data() + first_offset, size, MADV_POPULATE_WRITE) == 0;
}

}  // namespace dodeca
