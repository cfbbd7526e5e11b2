#include "rpc/frame_output.h"

namespace dodeca {
namespace {

constexpr std::size_t kMinAllocationSize = 480;
constexpr std::size_t kMaxAllocationSize = 60 << 10;

}  // namespace

serialization::Writer& FrameOutput::begin_frame(FrameHeader header,
                                                const serialization::SizeCounter& size) {
  const std::size_t copied_size = sizeof(header) + size.size - size.referenced_size;
  const Buffer& space = writer_.unflushed;
  if (space.empty() || space.size() - (writer_.output - space.data()) < copied_size) {
    flush_writer();
    allocation_size_ = std::clamp(4 * allocation_size_, kMinAllocationSize, kMaxAllocationSize);
    writer_.unflushed = Buffer::allocate(std::max(allocation_size_, copied_size));
    writer_.output = writer_.unflushed.get_mutable_data();
  }
  if (empty()) first_header_ = writer_.output;
  header.payload_size = static_cast<std::uint32_t>(size.size);
  writer_.put_bytes(&header, sizeof(header));
  writer_.chain = size.referenced_size > 0 ? &chain_ : nullptr;
  return writer_;
}

void FrameOutput::set_first_method(MethodId method) {
  std::memcpy(first_header_ + offsetof(FrameHeader, method), &method, sizeof(method));
}

BufferChain FrameOutput::take_bytes() {
  flush_writer();
  writer_ = {};
  allocation_size_ = 0;
  first_header_ = nullptr;
  return std::exchange(chain_, {});
}

void FrameOutput::flush_writer() {
  writer_.chain = &chain_;
  writer_.flush_to_chain();
}

}  // namespace dodeca
