#include "rpc/frame_stream.h"

#include "common/serialization.h"

namespace dodeca {
namespace {

// A remainder of this size is received straight into the buffer of its frame.
constexpr std::size_t kMinDirectReadSize = 8 << 10;
// After a frame of this size, only kLookaheadSize bytes of the next one are read before its size is
// known, so that a series of large frames is not copied.
constexpr std::size_t kMinLargeFrameSize = 32 << 10;
constexpr std::size_t kLookaheadSize = 256;

template <class Sink>
void put_frames(Sink& sink, std::span<const OutgoingFrame> frames) {
  for (const OutgoingFrame& frame : frames) {
    sink.put_bytes(&frame.header, sizeof(frame.header));
    for (const Buffer& buffer : frame.payload) sink.put_buffer(buffer);
  }
}

}  // namespace

OutgoingFrame OutgoingFrame::create(FrameType type, std::uint64_t call_id, BufferChain payload) {
  const auto payload_size = static_cast<std::uint32_t>(get_total_size(payload));
  return {{.payload_size = payload_size, .type = type, .call_id = call_id}, std::move(payload)};
}

Task<Result<IncomingFrame>> FrameStream::read_frame(std::size_t max_payload_size,
                                                    TimePoint deadline) {
  if (input_.empty()) DODECA_CO_RETURN_IF_ERROR(refill_input(co_await read_input(deadline)));
  FrameHeader header;
  if (input_.size() > sizeof(header)) {
    std::memcpy(&header, input_.data(), sizeof(header));
    input_.remove_prefix(sizeof(header));
  } else {
    const Result<Buffer> bytes = co_await receive_bytes(sizeof(header), deadline);
    DODECA_CO_RETURN_IF_ERROR(bytes);
    std::memcpy(&header, bytes->data(), sizeof(header));
  }
  if (header.payload_size > max_payload_size) {
    co_return make_error(ErrorCode::kCorruption, "frame payload_size={} exceeds the maximum of {}",
                         header.payload_size, max_payload_size);
  }
  Result<Buffer> bytes = input_.size() >= header.payload_size
                             ? input_.take_prefix(header.payload_size)
                             : co_await receive_bytes(header.payload_size, deadline);
  DODECA_CO_RETURN_IF_ERROR(bytes);
  co_return IncomingFrame{header, std::move(*bytes)};
}

std::optional<IncomingFrame> FrameStream::take_buffered_frame() {
  FrameHeader header;
  if (input_.size() < sizeof(header)) return std::nullopt;
  std::memcpy(&header, input_.data(), sizeof(header));
  if (input_.size() - sizeof(header) < header.payload_size) return std::nullopt;
  input_.remove_prefix(sizeof(header));
  return IncomingFrame{header, input_.take_prefix(header.payload_size)};
}

Task<Status> FrameStream::write_frames(std::span<const OutgoingFrame> frames, TimePoint deadline) {
  BufferChain chain;
  serialization::write_to_chain(chain, [&](auto& sink) { put_frames(sink, frames); });
  return write_bytes(std::move(chain), deadline);
}

Task<Result<Buffer>> FrameStream::receive_bytes(std::size_t size, TimePoint deadline) {
  if (input_.empty()) DODECA_CO_RETURN_IF_ERROR(refill_input(co_await read_input(deadline)));
  if (input_.size() >= size) co_return input_.take_prefix(size);
  Buffer bytes = Buffer::allocate(size + kLookaheadSize);
  for (std::size_t offset = 0; offset < size;) {
    if (input_.empty()) {
      const bool is_direct = size - offset >= kMinDirectReadSize;
      DODECA_CO_RETURN_IF_ERROR(refill_input(
          co_await read_input(deadline, is_direct ? bytes.get_suffix(offset) : Buffer())));
    }
    const Buffer part = input_.take_prefix(std::min(input_.size(), size - offset));
    if (part.data() != bytes.data() + offset) {
      std::memcpy(bytes.get_mutable_data() + offset, part.data(), part.size());
    } else if (!input_.empty()) {
      input_ = Buffer::copy_from(input_.get_view());  // A small frame must not retain `bytes`.
    }
    offset += part.size();
  }
  expects_large_frame_ = size >= kMinLargeFrameSize;
  co_return bytes.get_slice(0, size);
}

Task<Result<Buffer>> FrameStream::read_input(TimePoint deadline, const Buffer& destination) {
  const bool needs_lookahead = std::exchange(expects_large_frame_, false) && destination.empty();
  if (needs_lookahead) return stream_->read_into(Buffer::allocate(kLookaheadSize), deadline);
  return destination.empty() ? stream_->read(deadline) : stream_->read_into(destination, deadline);
}

Status FrameStream::refill_input(Result<Buffer> bytes) {
  DODECA_RETURN_IF_ERROR(bytes);
  if (bytes->empty()) return make_error(ErrorCode::kUnavailable, "closed by the peer");
  input_ = std::move(*bytes);
  received_bytes_ += input_.size();
  return {};
}

}  // namespace dodeca
