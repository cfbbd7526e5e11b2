#pragma once

// The framing of an RPC connection; docs/wire-protocol.md specifies it.

#include "protocol/method_id.h"
#include "runtime/network.h"

namespace dodeca {

// The values are part of the wire format: append only.
enum class FrameType : std::uint16_t { kHandshake, kRequest, kResponse, kError, kPing, kPong };

struct FrameHeader {
  std::uint32_t payload_size = 0;
  FrameType type = FrameType::kHandshake;
  MethodId method{};
  std::uint64_t call_id = 0;
};
static_assert(sizeof(FrameHeader) == 16);

struct IncomingFrame {
  FrameHeader header;
  Buffer payload;
};

// An estimate of the memory that a frame occupies in a queue, besides its payload.
inline constexpr std::size_t kQueuedFrameOverhead = 256;

struct OutgoingFrame {
  // Requires: the size of `payload` fits in FrameHeader::payload_size.
  static OutgoingFrame create(FrameType type, std::uint64_t call_id = 0, BufferChain payload = {});

  std::size_t get_queued_size() const { return header.payload_size + kQueuedFrameOverhead; }

  FrameHeader header;
  BufferChain payload;
};

// At most one read and one write may be pending. After an error the object is unusable.
class FrameStream {
 public:
  explicit FrameStream(std::unique_ptr<Stream> stream) : stream_(std::move(stream)) {}

  // Returns kUnavailable at the end of the stream, and kCorruption for an oversized frame.
  Task<Result<IncomingFrame>> read_frame(std::size_t max_payload_size, TimePoint deadline);
  // Returns the next frame if an earlier read has received all of it. It has no size limit.
  std::optional<IncomingFrame> take_buffered_frame();
  // Sends `frames` with one write to the stream. Large payload buffers are not copied. The
  // task does not refer to `frames`.
  Task<Status> write_frames(std::span<const OutgoingFrame> frames, TimePoint deadline);
  // Requires: `bytes` consists of whole frames.
  Task<Status> write_bytes(BufferChain bytes, TimePoint deadline) {
    return stream_->write(std::move(bytes), deadline);
  }

  // Includes the bytes of an incomplete frame.
  std::uint64_t get_received_bytes() const { return received_bytes_; }
  int count_retransmission_timeouts() const { return stream_->count_retransmission_timeouts(); }
  // Four timeouts take 3 s or more, and TCP's next attempt would come after requests have given up.
  bool is_backing_off() const { return count_retransmission_timeouts() >= 4; }
  Duration get_min_round_trip_time() const { return stream_->get_min_round_trip_time(); }
  void reset_on_close() { stream_->reset_on_close(true); }
  // The version that the handshake has negotiated, or 0.
  std::uint32_t get_wire_version() const { return wire_version_; }
  void set_wire_version(std::uint32_t version) { wire_version_ = version; }

 private:
  // Copies only if the bytes span several reads. Requires: `size` is positive.
  Task<Result<Buffer>> receive_bytes(std::size_t size, TimePoint deadline);
  // Passes `destination`, unless it is empty, to Stream::read_into.
  Task<Result<Buffer>> read_input(TimePoint deadline, const Buffer& destination = {});
  // `bytes` is the result of read_input.
  Status refill_input(Result<Buffer> bytes);

  std::unique_ptr<Stream> stream_;
  Buffer input_;  // Received and not yet parsed. Holds no allocation when it is empty.
  std::uint64_t received_bytes_ = 0;
  std::uint32_t wire_version_ = 0;
  bool expects_large_frame_ = false;
};

}  // namespace dodeca
