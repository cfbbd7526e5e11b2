#include "runtime/linux/file_mapping.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <boost/container/small_vector.hpp>

#include "runtime/disk.h"

namespace dodeca {
namespace {

constexpr std::size_t kMinMappingSize = 64 << 20;

struct MappingDeleter {
  void operator()(char* /*address*/) const { munmap(address, size); }

  char* address = nullptr;
  std::size_t size = 0;
  std::shared_ptr<const FileDescriptor> file;
};

bool is_resident(char* mapping, std::uint64_t offset, std::size_t size) {
  static const std::size_t kSystemPageSize = sysconf(_SC_PAGESIZE);
  const std::size_t padding = offset % kSystemPageSize;
  boost::container::small_vector<unsigned char, 512> pages((padding + size + kSystemPageSize - 1) /
                                                           kSystemPageSize);
  return mincore(mapping + offset - padding, padding + size, pages.data()) == 0 &&
         std::ranges::all_of(pages, [](unsigned char flags) { return (flags & 1) != 0; });
}

}  // namespace

Buffer FileMapping::map_cached_range(const std::shared_ptr<const FileDescriptor>& file,
                                     std::uint64_t offset, std::size_t size) {
  if (size < kMinMappedSize || !is_range_cached(file, offset, size)) return {};
  return mapping_.get_slice(offset, size);
}

bool FileMapping::is_range_cached(const std::shared_ptr<const FileDescriptor>& file,
                                  std::uint64_t offset, std::size_t size) {
  if (offset + size > mapping_.size()) {
    const std::size_t mapping_size = std::max(std::bit_ceil(offset + size), kMinMappingSize);
    auto* address =
        static_cast<char*>(mmap(nullptr, mapping_size, PROT_READ, MAP_SHARED, file->get(), 0));
    if (address == MAP_FAILED) return false;
    mapping_ = Buffer({address, MappingDeleter{address, mapping_size, file}}, mapping_size);
  }
  return is_resident(mapping_.get_mutable_data(), offset, size);
}

std::optional<FilePosition> find_file_position(const Buffer& buffer) {
  if (buffer.size() < kMinMappedSize) return std::nullopt;
  const auto* deleter = buffer.find_deleter<MappingDeleter>();
  if (deleter == nullptr) return std::nullopt;
  return FilePosition{deleter->file->get(), buffer.data() - deleter->address};
}

Buffer read_or_zero_fill(FilePosition position, std::size_t size) {
  Buffer bytes = Buffer::allocate(size);
  char* data = bytes.get_mutable_data();
  const ssize_t read_size = pread(position.descriptor, data, size, position.offset);
  std::fill(data + std::max<ssize_t>(read_size, 0), data + size, 0);
  return bytes;
}

}  // namespace dodeca
