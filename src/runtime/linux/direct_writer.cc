#include "runtime/linux/direct_writer.h"

#include <fcntl.h>

#include "runtime/disk.h"
#include "runtime/linux/file_system.h"

namespace dodeca {
namespace {

struct alignas(kPageSize) Page {
  std::array<char, kPageSize> bytes;
};

}  // namespace

int DirectWriter::write_pages(std::uint64_t offset, const BufferChain& data) {
  std::call_once(open_flag_, [this] { select_method(); });
  // After a failed copy, the system calls below repeat the write and report its error.
  is_last_write_mapped_ = mapped_writer_ && mapped_writer_->copy_pages(offset, data);
  if (is_last_write_mapped_) return 0;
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
  return 0;
}

int DirectWriter::sync_pages() {
  return is_last_write_mapped_ ? mapped_writer_->sync_pages() : fdatasync(file_descriptor_);
}

void DirectWriter::select_method() {
  if (syncs_modification_time(file_descriptor_)) mapped_writer_.emplace(file_descriptor_);
  if (get_direct_io_alignment(file_descriptor_) > kPageSize) return;
  const std::string path = fmt::format("/proc/self/fd/{}", file_descriptor_);
  direct_descriptor_ = FileDescriptor(open(path.c_str(), O_WRONLY | O_DIRECT | O_CLOEXEC));
  if (!direct_descriptor_.is_valid()) return;
  // Otherwise each write would have to invalidate the pages that were read.
  posix_fadvise(file_descriptor_, 0, 0, POSIX_FADV_DONTNEED);
}

}  // namespace dodeca
